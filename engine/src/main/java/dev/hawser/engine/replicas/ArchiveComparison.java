package dev.hawser.engine.replicas;

import dev.hawser.consensus.Replica;

/** What the archive shows of a replica that has restarted, and so may be an old copy. On the loop. */
public interface ArchiveComparison {
    /** Asking starts the search, so ask again. */
    boolean mayStand(Replica replica);

    /** Whether it lacks what the archive has. */
    boolean isOutdated(Replica replica);

    /** Whether it does not stand because the store gives no answer. */
    boolean awaitsStore(Replica replica);

    /** Whether it does not stand because its node's copy of the directory lacks a revocation, a hold, a freeze or a deletion that the archive has. */
    boolean awaitsOrders(Replica replica);

    /** A peer stands only if the archive has nothing that its log lacks. So a longer log lacks nothing either. */
    void takePeersAnswer(Replica replica);
}
