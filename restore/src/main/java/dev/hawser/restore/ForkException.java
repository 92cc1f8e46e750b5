package dev.hawser.restore;

/** The archive has two histories of a shard or of the directory, and nothing says which to follow. */
public final class ForkException extends RestoreException {
    private final String fork;

    ForkException(String fork) {
        super("the archive has two histories, and nothing in it proves which one the cluster went on with: "
                + fork + ". Name one with --history NAME; --history "
                + HistoryChoice.NEWEST
                + " takes the last recovery at every fork, or else the branch written to last,"
                + " if each has a time and no retired keys signed that one");
        this.fork = fork;
    }

    /** Names the branches. */
    public String fork() {
        return fork;
    }
}
