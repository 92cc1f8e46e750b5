package dev.hawser.consensus;

/**
 * Commits a tail of which the store has spilled some runs, a few runs at a time. The store must read each back to index
 * it, which the loop cannot wait for, so the commit follows its proof at the disk's pace.
 */
final class SpilledTail {
    private final Replica replica;
    private final Host host;
    private final RaftLog log;
    /** What is known to be committed, of the log as it was after so many cuts. */
    private long proven;
    private int cuts;
    private boolean reading;

    SpilledTail(Replica replica) {
        this.replica = replica;
        host = replica.host;
        log = replica.log;
    }

    /** Returns how much of a proven commit can take effect now, and sees to the rest. */
    long limit(long index) {
        long ready = host.committableNow(replica.shard, index);
        if (ready < index) {
            proven = cuts == log.cuts() ? Math.max(proven, index) : index;
            cuts = log.cuts();
            readBack();
        }
        return ready;
    }

    private void readBack() {
        if (!reading && !host.isSwamped()) {
            reading = true;
            host.readBack(replica.shard, succeeded -> {
                reading = false;
                if (succeeded) {
                    resume();
                }
            });
        }
    }

    void resume() {
        if (proven > log.committedIndex() && cuts == log.cuts() && !replica.isClosed()) {
            replica.commit(proven);
        }
    }
}
