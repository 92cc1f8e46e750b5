package dev.hawser.admin;

import dev.hawser.protocol.quorum.RecoveryStatus;

/**
 * Whether a node has all that a shard had acknowledged when the cluster was asked. Whatever stops or gives up a copy counts only on
 * nodes that have it, and passes over one that is unknown only on the operator's word.
 */
public enum Verdict {
    HAS, LACKS, UNKNOWN;

    public static Verdict of(ClusterStatus status, ShardStatus shard, int node) {
        return of(status, shard, node, 0);
    }

    /** As of the {@link ClusterStatus#after first of several looks}, for a check that waits for members which trail. */
    static Verdict asOfFirstLook(ClusterStatus status, ShardStatus shard, int node) {
        return of(status, shard, node, status.committedSinceFirstLook(shard));
    }

    private static Verdict of(ClusterStatus status, ShardStatus shard, int node, long laterEntries) {
        if (!status.reports().containsKey(node)) {
            // A removed node is not asked, and can give its copy to nobody.
            return status.silent().containsKey(node) ? UNKNOWN : LACKS;
        }
        ReplicaStatus replica = status.latest(shard, node);
        if (replica == null || shard.hasLostData(node) || shard.entriesLackedBy(replica) > laterEntries) {
            return LACKS;
        }
        // Only a committed seat ties a log, by its hashes, to the shard's. A vouch does not, and a recovery's founders count while empty.
        boolean isSeated = replica.recoveryStatus() == RecoveryStatus.RECOVERED && (shard.leader() == 0
                || !status.reports().containsKey(shard.leader())
                || status.histories(node).of(shard.id()).equals(status.histories(shard.leader()).of(shard.id())));
        return isSeated ? HAS : UNKNOWN;
    }
}
