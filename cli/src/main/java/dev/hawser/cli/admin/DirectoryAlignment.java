package dev.hawser.cli.admin;

import dev.hawser.admin.BundleMemory;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.ShardStatus;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.recovery.DirectoryChoice;
import dev.hawser.engine.recovery.DirectoryCopy;
import dev.hawser.engine.recovery.RecoveryPlan;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The first step of a recovery: brings the nodes to one copy of the directory. A bundle or a data folder may know of entries that
 * the best copy lacks, and its node could then never follow the directory again.
 *
 * @param despiteRevocations whether to go on even if that brings back a key or a credential
 */
record DirectoryAlignment(Admin admin, Terminal terminal, List<Integer> preferred, boolean despiteRevocations,
        boolean dryRun) {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Restarts those of the nodes that must give something up, and returns the status once all of them have the best copy. */
    ClusterStatus align(ClusterStatus status, Collection<Integer> nodes) throws InterruptedException {
        RecoveryCalls calls = new RecoveryCalls(admin);
        ShardStatus directory = status.shard(Shards.DIRECTORY);
        Set<Integer> asked = new TreeSet<>(nodes);
        if (directory.serving()) {
            asked.add(directory.leader());
        }
        Map<Integer, DirectoryCopy> copies = calls.directoryCopies(asked);
        Map<Integer, BundleMemory> memories = Admin.await(admin.calls().memories(asked)).given();
        int source = directory.serving() && preferred.isEmpty() ? directory.leader() : best(copies);
        LogPosition end = Objects.requireNonNull(copies.get(source)).position();
        Topology topology = Admin.await(admin.calls().directoryAt(source)).topology();
        List<LogPosition> lost = calls.lackedBy(source,
                copies.values().stream().flatMap(copy -> Stream.of(copy.position(), copy.pin())).distinct().toList());
        List<Integer> forked = keys(copies, copy -> lost.contains(copy.position()));
        Set<Integer> ahead = new TreeSet<>(forked);
        ahead.addAll(keys(copies, copy -> lost.contains(copy.pin())));
        ahead.addAll(keys(memories,
                memory -> memory.directoryGeneration() > topology.placement(Shards.DIRECTORY).settled()));
        if (!ahead.isEmpty()) {
            requireNothingEnded(status, memories, topology, source);
            if (end.index() == 0) {
                throw refusal("no node that answers has the directory's log");
            }
            terminal.note("The directory goes on from entry " + end.index() + ". "
                    + Names.nodes(ahead).replaceFirst("n", "N")
                    + " knew of later entries, and those orders are lost. Give them again, and delete the bundle of any"
                    + " node that they added.");
        }
        if (dryRun) {
            return status;
        }
        fallBack(forked, end, true);
        fallBack(ahead.stream().filter(node -> !forked.contains(node)).toList(), end, false);
        return await(status, nodes.stream().filter(topology::hasNode).toList(), ahead, end.index());
    }

    private int best(Map<Integer, DirectoryCopy> copies) {
        try {
            return Optional.ofNullable(DirectoryChoice.best(copies, preferred))
                    .orElseThrow(() -> refusal("no node that answers has the directory's log"));
        } catch (RecoveryPlan.RefusedException refusal) {
            throw CliException.failed(String.valueOf(refusal.getMessage()));
        }
    }

    /** A directory that serves has given these up already. */
    private void requireNothingEnded(ClusterStatus status, Map<Integer, BundleMemory> memories, Topology copy,
            int source) {
        String lacks = "the best copy of the directory, on node " + source + ", lacks ";
        boolean goesOn = despiteRevocations || status.shard(Shards.DIRECTORY).serving();
        BundleMemory ofCopy = memories.get(source);
        if (ofCopy == null) {
            throw CliException.failed("node " + source + " stopped answering; run this again");
        }
        Set<String> ended = new TreeSet<>();
        memories.forEach((node, memory) -> memory.endedSince(copy, ofCopy).ifPresent(what -> {
            if (!goesOn || memory.authorityFloor() > copy.authorityFloor()) {
                throw refusal(lacks + what + ", of which node " + node + " knows");
            }
            ended.add(what);
        }));
        ended.forEach(what -> terminal.note("hawser: " + lacks + what + ". Order that again first."));
        status.reports().forEach((node, report) -> report.replicas().stream()
                .filter(replica -> !goesOn
                        && replica.configuration().target() > copy.placement(replica.shard()).ordered())
                .findFirst().ifPresent(replica -> {
                    throw refusal(lacks + "a move of shard " + replica.shard() + ", which node " + node + " has made");
                }));
    }

    private static CliException refusal(String why) {
        return CliException.failed(why + ", so no loss was accepted. Start a node that has more of it, put a disk back,"
                + " or restore the cluster from its archive; \"Recover from a loss\" in the manual has a last resort");
    }

    private void fallBack(List<Integer> nodes, LogPosition end, boolean withCopy) {
        Admin.await(admin.calls().fallBack(nodes, end, withCopy)).failed().forEach((node, why) -> {
            throw CliException.failed(
                    "node " + node + " did not go back to the best copy of the directory: " + why + "; run this again");
        });
    }

    private ClusterStatus await(ClusterStatus before, List<Integer> nodes, Set<Integer> restarting, long version)
            throws InterruptedException {
        Deadline deadline = new Deadline(PATIENCE);
        while (true) {
            ClusterStatus now = Waiting.outlast(deadline, admin::survey);
            List<Integer> behind = nodes.stream().filter(node -> {
                NodeStatus report = now.reports().get(node);
                return report == null || report.directoryVersion() < version || report.backfilling()
                        || (restarting.contains(node)
                                && report.boot() == Objects.requireNonNull(before.reports().get(node)).boot());
            }).toList();
            if (behind.isEmpty()) {
                return now;
            }
            if (!deadline.pause()) {
                throw CliException.failed("the best copy of the directory has not reached " + Names.nodes(behind)
                        + "; mend the network there, or stop what cannot be reached, and run this again");
            }
        }
    }

    private static <T> List<Integer> keys(Map<Integer, T> map, Predicate<T> wanted) {
        return map.entrySet().stream().filter(each -> wanted.test(each.getValue())).map(Map.Entry::getKey).toList();
    }
}
