package dev.hawser.engine.replicas;

import dev.hawser.consensus.Eligibility;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says in words why a replica is not serving, and what an operator can do. */
public final class ReplicaDiagnosis {
    private ReplicaDiagnosis() {}

    public static String name(int shard) {
        return shard == Shards.DIRECTORY ? "the directory" : "shard " + shard;
    }

    /** Empty if the replica is recovered and led. */
    public static String of(Replica replica, boolean outdated, ArchiveComparison archive,
            FailureDetector failureDetector) {
        RecoveryStatus recoveryStatus = replica.incarnation().recoveryStatus();
        String name = name(replica.shard());
        if (replica.isLed() && (recoveryStatus == RecoveryStatus.RECOVERED || !replica.leads())) {
            return recoveryStatus == RecoveryStatus.RECOVERED ? "" : "this node is still catching up on " + name;
        }
        if (Eligibility.isListening(replica)) {
            return name + " waits to hear whether this node's disk is an old copy";
        }
        Configuration configuration = replica.electors();
        String missing = Stream.concat(configuration.members().stream().map(Configuration.Member::node)
                .filter(configuration::isVoter), Eligibility.witnesses(replica).stream())
                .filter(node -> !failureDetector.reachable(node))
                .map(node -> "node " + node)
                .collect(Collectors.joining(", "));
        if (!replica.isSuperseded() && !replica.reachesMajority()) {
            return name + " has no majority here: cannot reach " + missing;
        }
        if (!missing.isEmpty() && !outdated && recoveryStatus != RecoveryStatus.RECOVERED
                && !(recoveryStatus == RecoveryStatus.VOUCHED
                        && (archive.awaitsStore(replica) || archive.awaitsOrders(replica)))) {
            return name + " waits for " + missing + ", because members that restarted cannot tell whether their "
                    + "disks are current. Start it; or, if no disk was restored from a copy, run `hawser node vouch N`"
                    + " for each running member. `hawser status` says if `hawser node lost` would do";
        }
        if (recoveryStatus == RecoveryStatus.EMPTY) {
            return name + " has no leader, and this node has lost its copy. If a majority has, the shard stays down "
                    + "until you accept the loss with `hawser node vouch N --accept-loss`";
        }
        if (outdated) {
            return name + " has no leader, and cannot go on from this node's copy; `hawser status` says what it needs";
        }
        if (archive.awaitsOrders(replica)) {
            return name + " waits, since the archive has orders that this node's directory lacks; see `hawser status`";
        }
        if (archive.awaitsStore(replica)) {
            return name
                    + " waits for the archive's store, which alone can show whether the disks of its restarted members are"
                    + " current; see `hawser status`";
        }
        return name + " is electing a leader" + (missing.isEmpty() ? "" : " without " + missing);
    }
}
