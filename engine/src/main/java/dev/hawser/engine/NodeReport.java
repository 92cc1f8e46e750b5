package dev.hawser.engine;

import dev.hawser.engine.liveness.NodeHealth;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.List;

/**
 * One node's own view of itself, for status and metrics.
 *
 * @param boot what a {@code Vouch} for this run of the node must name
 * @param ready whether every replica here is recovered, or is still joining its shard
 * @param unreachable shard peers that this node and they do not both hear
 * @param diskTrouble empty if the disk is well
 * @param damaged whether some of its log is damaged, and not yet mended
 * @param backfilling whether it has yet to find some of the directory's deltas from before its base
 * @param clientPortUnreachable whether most of those who probe this node's client port get no answer
 * @param alarms the most recent, oldest first
 * @param room its cores' idle share, less their stolen share
 * @param copiedPerSecond by how many entries a second the members that it copies to have lately come nearer
 * @param formerReplicas what it still keeps of shards that have moved away
 * @param lossAccepted whether an operator has accepted the loss of its disk, and it has yet to catch up
 * @param cutOffFromDirectory whether it has long had no way to the directory's leader
 * @param scanningDeltas whether it is backfilling from its own disk, and so may well have all of that history
 */
public record NodeReport(int node, long boot, long keyRank, long directoryVersion, boolean ready,
        List<Integer> unreachable, String diskTrouble, boolean damaged, boolean backfilling,
        boolean clientPortUnreachable, List<ReplicaReport> replicas,
        List<Rejected> rejected,
        List<String> alarms, long electionsWon, NodeHealth health, double room, long copiedPerSecond,
        List<ReplicaReport> formerReplicas, boolean lossAccepted, boolean cutOffFromDirectory, boolean scanningDeltas) {
    /**
     * One replica, the directory's included.
     *
     * @param leader the leader that this replica believes to be at work, or 0
     * @param writable whether this replica leads, and an append to it can commit
     * @param configuration the committed one, but joint if it has no leader and must elect one in that way
     * @param appended entries committed here since this node started: a measure of load
     * @param trouble what stops this replica from serving, and what to do about it; empty if nothing does
     * @param outdated whether the shard cannot go on from its log without a recovery
     * @param awaitsArchive whether it has restarted, and waits for an answer from the archive's store
     */
    public record ReplicaReport(int shard, int leader, long term, RecoveryStatus recoveryStatus, boolean writable,
            Configuration configuration,
            LogPosition committed, long last, long appended, String trouble, Id128 history, boolean outdated,
            boolean awaitsArchive) {}

    /** How many of one peer's messages were refused for one reason. */
    public record Rejected(int sender, Rejection reason, long count) {}
}
