package dev.hawser.cli.admin;

import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.BundleMemory;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.ReplicaStatus;
import dev.hawser.admin.ShardStatus;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * What an accepted loss takes besides the vouches, if the best copy is not one that the members can simply elect.
 *
 * @param nodes those whose loss is accepted
 */
record Salvage(Admin admin, List<Integer> nodes, Terminal terminal) {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration REPEAT_PATIENCE = Duration.ofSeconds(15);
    /** A shard that has just been recalled, or whose member is slow to answer, looks for a moment as if it would stay down. */
    private static final Duration RETURN_PATIENCE = Duration.ofSeconds(10);

    /**
     * Takes the bundles back to the best copy of the directory, where they are ahead of it, and returns the status after that.
     * It refuses if they know of more than orders that can be given again at leisure.
     */
    ClusterStatus fallBack(ClusterStatus status) throws InterruptedException {
        ShardStatus directory = status.shard(Shards.DIRECTORY);
        if (!directory.hasLostAMajority() || !isNamed(directory)) {
            return status;
        }
        Map<Integer, BundleMemory> memories = Admin.await(admin.calls().memories(status.reports().keySet())).given();
        Optional<NodeStatus> best = status.reports().values().stream().filter(report -> {
            ReplicaStatus replica = directory.replicas().get(report.node());
            return report.directoryVersion() > 0 && (!report.backfilling() || (replica != null && replica.isCopy()));
        }).max(Comparator.comparingLong(NodeStatus::directoryVersion));
        // The directory's own log can make the deltas that a member has yet to apply.
        long held = Math.max(best.map(NodeStatus::directoryVersion).orElse(0L), directory.replicas().values().stream()
                .filter(ReplicaStatus::isCopy).mapToLong(ReplicaStatus::commit).max().orElse(0));
        List<Integer> ahead = memories.entrySet().stream().filter(each -> each.getValue().reach() > held)
                .map(Map.Entry::getKey).toList();
        if (ahead.isEmpty()) {
            return status;
        }
        int source = best.map(NodeStatus::node).filter(memories::containsKey)
                .orElseThrow(() -> refusal("no node of this release that answers has the directory's log"));
        Topology copy = Admin.await(admin.calls().directoryAt(source)).topology();
        requireNothingEnded(status, memories, copy, source);
        LogPosition end = Admin.await(admin.calls().position(source, best.get().directoryVersion()))
                .orElseThrow(() -> refusal("the best copy of the directory is from before `hawser cluster upgrade`"));
        List<Integer> restarting = ahead.stream().filter(copy::hasNode).toList();
        Admin.await(admin.calls().fallBack(restarting, end)).failed().forEach((node, why) -> {
            throw CliException.failed("node " + node + " did not go back to the best copy of the directory: " + why
                    + "; run this again");
        });
        terminal.note("No disk has the directory's entries after " + end.index() + ", so those orders are lost."
                + " Give them again, and delete the bundle of any node that they added. Restarting "
                + Names.nodes(restarting) + ".");
        return await(now -> restarting.stream().allMatch(node -> {
            NodeStatus report = now.reports().get(node);
            return report != null && report.boot() != Objects.requireNonNull(status.reports().get(node)).boot()
                    && report.directoryVersion() >= end.index();
        }), "not all of " + Names.nodes(restarting) + " are back; run this again when they are");
    }

    private static void requireNothingEnded(ClusterStatus status, Map<Integer, BundleMemory> memories, Topology copy,
            int source) {
        String lacks = "the best copy of the directory, on node " + source + ", lacks ";
        BundleMemory ofCopy = Objects.requireNonNull(memories.get(source));
        memories.forEach((node, memory) -> memory.endedSince(copy, ofCopy).ifPresent(what -> {
            throw refusal(lacks + what + ", of which node " + node + " knows");
        }));
        status.reports().forEach((node, report) -> report.replicas().stream()
                .filter(replica -> replica.configuration().target() > copy.placement(replica.shard()).ordered())
                .findFirst().ifPresent(replica -> {
                    throw refusal(lacks + "a move of shard " + replica.shard() + ", which node " + node + " has made");
                }));
    }

    private static CliException refusal(String why) {
        return CliException.failed(why + ", so no loss was accepted. Start a node that has more of it, put a disk back,"
                + " or restore the cluster from its archive; \"Recover a shard\" in the manual has a last resort");
    }

    /** The shards that must not go on from what their members have, since another node has more. */
    static List<Integer> stranded(ClusterStatus status) {
        return status.shards().stream().filter(shard -> !status.holdersToRecall(shard).isEmpty()).map(ShardStatus::id)
                .toList();
    }

    /** Those that a node's emptied replica would found a second time, since it cannot know that they have moved on. */
    static Stream<Integer> movedOn(ClusterStatus status, int node) {
        return status.shards().stream().filter(shard -> shard.placement().hosts(node) && shard.hasLeft(node))
                .map(ShardStatus::id);
    }

    /**
     * Vouches again while a shard waits for it. A node passes over each shard that it takes to have a leader, and for a moment
     * after it starts, it takes the winner of the last term for one.
     */
    void repeat(List<NodeStatus> reports, List<Integer> spared, ToIntFunction<NodeStatus> vouch)
            throws InterruptedException {
        Deadline deadline = new Deadline(REPEAT_PATIENCE);
        while (true) {
            List<ShardStatus> shards = admin.survey().allShards().stream().filter(shard -> !spared.contains(shard.id()))
                    .toList();
            List<NodeStatus> awaited = reports.stream()
                    .filter(report -> shards.stream().anyMatch(shard -> shard.awaitsLossOn(report.node()))).toList();
            if (awaited.isEmpty()) {
                return;
            }
            if (!deadline.pause()) {
                terminal.note("hawser: the loss is not accepted for shards that still have a leader, as seen from "
                        + Names.nodes(awaited.stream().map(NodeStatus::node).toList()) + "; see `hawser status`");
                return;
            }
            for (NodeStatus report : awaited) {
                int more = vouch.applyAsInt(report);
                if (more > 0) {
                    terminal.note("Accepted the loss on node " + report.node() + ", for "
                            + Names.count(more, "more replica") + ".");
                }
            }
        }
    }

    /** Gives the stranded shards back to the nodes that have them. */
    void recall(ClusterStatus first) throws InterruptedException {
        List<Integer> shards = recalls(first).stream().map(Change.Recall::shard).toList();
        if (!shards.isEmpty()) {
            await(now -> now.shard(Shards.DIRECTORY).serving(),
                    "the directory takes no orders, so nothing was done for "
                            + Names.shards(shards) + "; mend it as `hawser status` says, and run this again");
            Judgement.order(admin, this::recalls).changes()
                    .forEach(recall -> terminal.note("Shard " + recall.shard() + " goes on from the best copy on "
                            + Names.nodes(recall.holders()) + ", and then moves to its members."));
        }
    }

    private List<Change.Recall> recalls(ClusterStatus status) {
        return stranded(status).stream().map(status::shard).filter(this::isNamed)
                .map(shard -> new Change.Recall(shard.id(), shard.placement().ordered(), status.holdersToRecall(shard)))
                .limit(Mover.PLACES_PER_ORDER).toList();
    }

    /**
     * Returns once the archive shows where the shards went on, since until then a restore would bring back what they gave up. It
     * leaves those that stay down to the vouch that brings them back.
     *
     * @param before the status before the vouches
     */
    void awaitArchived(ClusterStatus before, Predicate<ShardStatus> concerned, int seconds)
            throws InterruptedException {
        Flush flush = new Flush(admin,
                before.allShards().stream().filter(this::isNamed).filter(concerned).map(ShardStatus::id).toList());
        if (flush.left().isEmpty() || ArchiveSummary.of(before).location() == null) {
            return;
        }
        terminal.note("Waiting until the archive shows where the shards go on. They do not wait for that.");
        Deadline deadline = new Deadline(Duration.ofSeconds(seconds));
        Deadline grace = new Deadline(RETURN_PATIENCE);
        while (true) {
            ClusterStatus status = Waiting.outlast(deadline, admin::survey);
            flush.ask(status);
            if (flush.left().isEmpty()) {
                return;
            }
            terminal.progress(flush.progress());
            if (!flush.left().stream().allMatch(status::needsAnOperator)) {
                grace = new Deadline(RETURN_PATIENCE);
            } else if (!grace.pause()) {
                terminal.note("Still down: " + Names.shards(flush.left())
                        + ". Go on as `hawser status` says, and end with `hawser archive flush`.");
                return;
            }
            if (!deadline.pause()) {
                throw CliException.failed("the vouch stands, but until `hawser archive flush` succeeds, a restore may"
                        + " bring back what was given up. After " + seconds + " s, " + flush.whyNotDone(status));
            }
        }
    }

    private boolean isNamed(ShardStatus shard) {
        return !Collections.disjoint(shard.placement().current(), nodes);
    }

    private ClusterStatus await(Predicate<ClusterStatus> done, String otherwise) throws InterruptedException {
        Deadline deadline = new Deadline(PATIENCE);
        do {
            ClusterStatus status = admin.survey();
            if (done.test(status)) {
                return status;
            }
        } while (deadline.pause());
        throw CliException.failed(otherwise);
    }
}
