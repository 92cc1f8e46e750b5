package dev.hawser.directory;

/** The cluster's level has risen past this build's. The directory has applied nothing after that record, and cannot. */
public final class UnknownLevelException extends RuntimeException {
    UnknownLevelException(int level, Build build) {
        super("the cluster is at level " + level + ", and this build of Hawser (" + build.version()
                + ") knows levels up to " + build.newestLevel() + "; run a newer release");
    }
}
