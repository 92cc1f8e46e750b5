package dev.hawser.engine.replicas;

import dev.hawser.consensus.Replica;
import dev.hawser.engine.liveness.Liveness;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.Standing;
import java.util.stream.Collectors;

/** Says in words why a replica is not serving, and what an operator can do. */
public final class Diagnosis {
    private Diagnosis() {}

    public static String name(int shard) {
        return shard == Shards.DIRECTORY ? "the directory" : "shard " + shard;
    }

    /** Empty if the replica is sure and led. */
    public static String of(Replica replica, Liveness liveness) {
        Standing standing = replica.voice().standing();
        String name = name(replica.shard());
        if (replica.isLed() && (standing == Standing.SURE || !replica.leads())) {
            return standing == Standing.SURE ? "" : "this node is still catching up on " + name;
        }
        Roster roster = replica.chain().roster();
        String missing = roster.members().stream().map(Roster.Member::node)
                .filter(node -> roster.isVoter(node) && !liveness.reachable(node)).map(node -> "node " + node)
                .collect(Collectors.joining(", "));
        if (!replica.reachesMajority()) {
            return name + " has no majority here: cannot reach " + missing;
        }
        if (!missing.isEmpty() && standing != Standing.SURE) {
            return name + " waits for " + missing + ", because members that restarted cannot tell whether their "
                    + "disks are current. Start it; or, if no disk was restored from a copy, run `hawser node vouch N`"
                    + " for each running member";
        }
        if (standing == Standing.BLANK) {
            return name + " has no leader, and this node has lost its copy. If a majority has, the shard stays down "
                    + "until you accept the loss with `hawser node vouch N --accept-loss`";
        }
        return name + " is electing a leader" + (missing.isEmpty() ? "" : " without " + missing);
    }
}
