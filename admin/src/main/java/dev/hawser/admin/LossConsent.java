package dev.hawser.admin;

import dev.hawser.protocol.Shards;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator has agreed to lose, and so which shards a recovery may touch. The command and the simulator both ask it.
 *
 * @param lost the nodes without whose data the shards may go on
 * @param gone the silent nodes that will never run again from their disks
 * @param putBack every shard gets a new history, even one that serves
 */
public record LossConsent(Set<Integer> lost, Set<Integer> gone, boolean putBack) {
    /** Whether the command is to leave this shard taking writes. */
    public boolean concerns(ShardStatus shard) {
        return putBack || !Collections.disjoint(shard.placement().hosts(), lost);
    }

    public boolean asksToRecover(ClusterStatus status, ShardStatus shard) {
        return putBack || (concerns(shard) && status.needsRecovery(shard));
    }

    /** Why this shard must not be recovered from the nodes that answered, or null if it may. */
    public @Nullable String objection(ClusterStatus status, ShardStatus shard) {
        List<Integer> running = status.runningOutOfReach(shard);
        List<Integer> nodes = running.isEmpty() ? unnamed(status, shard) : running;
        return nodes.isEmpty()
                ? null
                : "the disks of " + Names.nodes(nodes) + " may have more; "
                        + (running.isEmpty() ? "start them, or name them too" : RecoveryAdvice.forRunning(running));
    }

    private List<Integer> unnamed(ClusterStatus status, ShardStatus shard) {
        List<Integer> emptied = shard.voters().stream().filter(node -> !putBack && shard.hasLostData(node)
                && !lost.contains(node) && !status.histories(node).lossAccepted()).toList();
        return Stream.concat(emptied.stream().filter(_ -> emptied.size() >= Shards.majority(shard.voters().size())),
                status.mayHaveMore(shard).stream().filter(node -> !lost.contains(node) && !gone.contains(node)))
                .sorted().toList();
    }
}
