package dev.hawser.restore;

/** The archive has two histories of a shard or of the directory, and nothing says which to follow. */
public final class ForkException extends RestoreException {
    private final String fork;

    ForkException(String fork) {
        super("the archive has two histories, as after `node vouch --accept-loss`, a put-back or a copy of the cluster: "
                + fork + ". Name the one that the cluster went on with, with --history NAME; --history "
                + HistoryChoice.NEWEST
                + " takes the one written to last at every fork, if each branch has a time and no retired keys signed that one");
        this.fork = fork;
    }

    /** Names the branches. */
    public String fork() {
        return fork;
    }
}
