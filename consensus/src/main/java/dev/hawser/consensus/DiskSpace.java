package dev.hawser.consensus;

import dev.hawser.protocol.Shards;

/** What full disks mean for one shard. The directory writes into the room that a full disk keeps, so never to it. */
public final class DiskSpace {
    private DiskSpace() {}

    /** Whether so many members' disks are full that the others are no majority. */
    public static boolean isExhausted(Replica replica) {
        return !replica.quorum().isMajority(node -> hasRoom(replica, node));
    }

    /** Whether a majority is healthy and has room, so that a new entry can commit. */
    public static boolean allowsCommits(Replica replica) {
        return replica.quorum().isMajority(node -> replica.host.peers().healthy(node) && hasRoom(replica, node));
    }

    public static boolean hasRoom(Replica replica, int node) {
        return replica.shard == Shards.DIRECTORY || !replica.host.peers().diskFull(node);
    }

    /** With no room to spare, a member's base would wait behind them. It is offered those that the others commit. */
    static boolean leavesCertificates(Replica replica) {
        return !replica.host.canAppend() && !replica.host.hasSpareRoom() && allowsCommits(replica);
    }

    /**
     * A full member leaves entries to the others. If they are too few, the leader proposes no more, and it takes what is
     * already under way: otherwise those appends would stay unknown, and the next leader could not commit its first entry.
     */
    static boolean takesEntries(Replica replica) {
        return replica.host.canAppend() || replica.shard == Shards.DIRECTORY
                || (replica.host.hasSpareRoom() && !allowsCommits(replica));
    }
}
