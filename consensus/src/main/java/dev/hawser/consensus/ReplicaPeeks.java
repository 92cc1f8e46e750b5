package dev.hawser.consensus;

import dev.hawser.protocol.ReadAhead;

/** For {@link ReadAhead}: what each step of the hot path will read of a replica. */
public final class ReplicaPeeks {
    /** Of the deepest. */
    static final int DEPTHS = 4;

    private ReplicaPeeks() {}

    static long toAppend(Replica replica, int depth) {
        if (depth == 0) {
            return replica.peek();
        }
        return replica.log.peekToAppend(depth - 1) + replica.role().peek(depth - 1) + replica.ackTracker().peek(0);
    }

    static long toCountAck(Replica replica, int depth) {
        if (depth == 0) {
            return replica.peek();
        }
        return replica.log.peekToCommit(depth - 1)
                + (replica.leads() ? replica.ackTracker().peek(depth - 1) + replica.role().peek(depth - 1) : 0);
    }

    static long toNoteSync(Replica replica, int depth) {
        return depth == 0 ? replica.peek() : replica.log.peekToCommit(0);
    }

    public static long toPropose(Replica replica, int depth) {
        if (depth == 0) {
            return replica.peek();
        }
        return replica.role() instanceof Leader leading ? leading.peekToPropose(depth - 1) : 0;
    }
}
