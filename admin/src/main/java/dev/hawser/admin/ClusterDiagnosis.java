package dev.hawser.admin;

import dev.hawser.admin.Finding.Level;
import dev.hawser.api.KeyRank;
import dev.hawser.directory.placement.Planner;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Topology;
import dev.hawser.directory.topology.ZoneRule;
import dev.hawser.protocol.Shards;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Turns a cluster's status into findings. Like things share one finding, so the list stays short at any size. */
final class ClusterDiagnosis {
    private static final int MOST_OF_A_KIND = 5;
    /** Twice as long as a quiet shard waits. */
    private static final long LATE_ARCHIVE_SECONDS = 7200;

    private final ClusterStatus status;
    private final Topology topology;
    private final List<Finding> findings = new ArrayList<>();

    ClusterDiagnosis(ClusterStatus status) {
        this.status = status;
        this.topology = status.topology();
    }

    List<Finding> findings() {
        outages();
        nodes();
        links();
        cutOffFromDirectory();
        alarms();
        archive();
        placement();
        moves();
        copies();
        keys();
        PositionLag.findings(status.reports().values()).forEach(findings::add);
        return findings.stream().sorted(Comparator.comparing(Finding::level)).toList();
    }

    private void outages() {
        Map<Outage, List<Integer>> outages = status.allShards().stream().filter(shard -> !shard.serving())
                .collect(Collectors.groupingBy(shard -> Outage.of(status, shard), LinkedHashMap::new,
                        Collectors.mapping(ShardStatus::id, Collectors.toList())));
        outages.entrySet().stream().limit(MOST_OF_A_KIND).forEach(each -> add(Level.DOWN,
                "No writes to " + Names.shards(each.getValue()) + ": " + each.getKey().cause() + ".",
                each.getKey().advice(ArchiveSummary.of(status).location() != null)));
        List<Integer> rest = outages.values().stream().skip(MOST_OF_A_KIND).flatMap(List::stream).toList();
        if (!rest.isEmpty()) {
            add(Level.DOWN, "No writes to " + Names.shards(rest) + " either.", "Mend the above, then look again.");
        }
    }

    private void nodes() {
        List<Integer> silent = nodes(node -> !isReplaced(node) && !answered(node.id())
                && !isVacated(node) && !hasNoValidKey(node));
        Map<Boolean, List<Integer>> byHeard = silent.stream()
                .collect(Collectors.partitioningBy(status::isHeardByPeers));
        List<Integer> running = byHeard.getOrDefault(true, List.of());
        if (!running.isEmpty()) {
            add(Level.WARNING,
                    "Running and heard by peers, but no answer at the client port: " + Names.nodes(running) + " ("
                            + status.silent().get(running.getFirst()) + ").",
                    "Check that `listen-client` in node.conf and any firewall let clients in at "
                            + topology.node(running.getFirst()).spec().client() + ".");
        }
        List<Integer> down = byHeard.getOrDefault(false, List.of());
        if (!down.isEmpty()) {
            add(Level.WARNING,
                    "No answer from " + Names.nodes(down) + " (" + status.silent().get(down.getFirst()) + ").",
                    "Start " + (down.size() == 1 ? "it" : "them") + ". For a node that is gone for good, run"
                            + " `hawser node remove " + one(down) + goneOption(down) + "`.");
        }
        about(nodes(node -> node.state() == NodeState.ABSENT && answered(node.id())), Level.WARNING,
                "Back after it was given up as absent: %s.", "Run `hawser node restore %s`.");
        List<Integer> replaced = nodes(node -> isReplaced(node) && !answered(node.id()));
        about(replaced, Level.WARNING,
                "Away for so long that its shards were ordered elsewhere: %s.",
                "Start it, or run `hawser node remove %s" + goneOption(replaced) + "` if it is gone for good.");
        about(nodes(node -> node.state() == NodeState.ABSENT && !isReplaced(node) && !answered(node.id())),
                Level.WARNING, "Not repaired, since any spare would crowd a zone: %s.",
                "Start it, or run `hawser node add` in its zone and then `hawser shards rebalance`.");
        drains();
        about(nodes(node -> status.isStuck(node.id())), Level.WARNING, "The disk or the engine has stopped on %s.",
                "If that lasts, check the disk and restart the node.");
        about(status.damaged(), Level.WARNING, "Mending a damaged log, and not counted as a copy until then: %s.",
                "Keep the other members running, and check the disk.");
        about(nodes(node -> status.state(node.id()).equals("catching_up")), Level.NOTE, "Catching up: %s.", "");
    }

    private void drains() {
        List<Integer> vacated = nodes(this::isVacated);
        List<Integer> unknown = vacated.stream()
                .filter(node -> !answered(node) && !status.lastCopies(node).isEmpty()).toList();
        List<Integer> reading = vacated.stream().filter(node -> answered(node) && status.state(node).equals("draining"))
                .toList();
        about(unknown, Level.NOTE, "Drained and down, so it may keep the last copies outside the archive: %s.",
                "Start it, or run `hawser node remove %s --gone` if it is gone for good.");
        about(reading, Level.NOTE, "Draining until it has read back what only it and the archive keep: %s.",
                "Keep it running. If that lasts, see `hawser archive status`.");
        about(vacated.stream().filter(node -> !unknown.contains(node) && !reading.contains(node)).toList(), Level.NOTE,
                "Drained: %s.", "Run `hawser node remove %1$s`, or `hawser node restore %1$s` to use it again.");
    }

    private boolean isVacated(NodeEntry node) {
        return node.state() == NodeState.DRAINING && topology.hostedShards(node.id()).isEmpty();
    }

    private String goneOption(List<Integer> down) {
        return down.stream().allMatch(node -> status.lastCopies(node).isEmpty()) ? "" : " --gone";
    }

    /** An absent node keeps the seats that no other may take. */
    private boolean isReplaced(NodeEntry node) {
        return node.state() == NodeState.ABSENT
                && topology.placements().stream().noneMatch(each -> each.target().contains(node.id()));
    }

    /** Nodes that answer here and not each other are partitioned. */
    private void links() {
        Map<Integer, List<Integer>> unheard = new TreeMap<>();
        status.reports().forEach((node, report) -> unheard.put(node,
                report.unreachable().stream().filter(this::answered).toList()));
        unheard.entrySet().stream().filter(each -> !each.getValue().isEmpty())
                .max(Comparator.comparingInt(each -> each.getValue().size())).ifPresent(worst -> {
                    List<Integer> affected = nodes(node -> !unheard.getOrDefault(node.id(), List.of()).isEmpty());
                    add(Level.WARNING, "Links are down at " + Names.nodes(affected) + ", though all answer here: node "
                            + worst.getKey() + " cannot reach " + Names.nodes(worst.getValue()) + ".",
                            "Unless a node has just started, check the network between their peer ports.");
                });
    }

    /** A partition between nodes that share no shard breaks no link that {@link #links} knows of. */
    private void cutOffFromDirectory() {
        ShardStatus directory = status.shard(Shards.DIRECTORY);
        if (directory.serving()) {
            about(reporting(report -> report.cutOffFromDirectory() && !directory.members().contains(report.node())),
                    Level.WARNING,
                    "Cut off from the directory, so that no order takes effect and nothing expires there: %s.",
                    "Check the network between their peer ports and those of " + Names.nodes(directory.members())
                            + ".");
        }
    }

    private List<Integer> reporting(Predicate<NodeStatus> wanted) {
        return status.reports().values().stream().filter(wanted).map(NodeStatus::node).sorted().toList();
    }

    private void alarms() {
        Map<String, Set<Integer>> raisedBy = new LinkedHashMap<>();
        status.reports().forEach((node, report) -> report.alarms()
                .forEach(text -> raisedBy.computeIfAbsent(text, _ -> new TreeSet<>()).add(node)));
        raisedBy.entrySet().stream().limit(MOST_OF_A_KIND)
                .forEach(each -> add(Level.WARNING, "From " + Names.nodes(each.getValue()) + ": " + each.getKey(), ""));
        about(raisedBy.values().stream().skip(MOST_OF_A_KIND).flatMap(Set::stream).distinct().toList(), Level.WARNING,
                "More alarms on %s.", "`hawser status --json` lists them.");
    }

    private void archive() {
        ArchiveSummary archive = ArchiveSummary.of(status);
        Map<Integer, String> troubles = new TreeMap<>();
        archive.nodes().forEach((node, report) -> troubles.put(node, report.trouble()));
        troubles.values().removeIf(String::isEmpty);
        if (!troubles.isEmpty()) {
            add(Level.WARNING, "The archive fails at " + Names.nodes(troubles.keySet()) + ": "
                    + troubles.values().iterator().next() + ".",
                    "Mend the store. Until then disks may fill, and old events may not read.");
        } else if (archive.location() != null && archive.lagSeconds() > LATE_ARCHIVE_SECONDS) {
            add(Level.NOTE, "The archive lags by " + archive.lagSeconds() / 3600 + " hours.",
                    "Unless it is new, see `hawser archive status --shards`.");
        }
    }

    private void placement() {
        int size = Math.min(topology.replicas(), topology.active().size());
        List<Integer> misplaced = Planner.mendable(topology);
        if (!misplaced.isEmpty()) {
            add(Level.WARNING, "Too few members, or too many in one zone: " + Names.shards(misplaced) + ".",
                    "Run `hawser shards rebalance`.");
        } else {
            unevenZones(size);
        }
        if (size < topology.replicas() && topology.placements().stream().flatMap(each -> each.generations().stream())
                .anyMatch(earlier -> isWeaker(size, earlier.voters().size()))) {
            add(Level.WARNING, "Shards have " + Names.count(size, "member") + " instead of " + topology.replicas()
                    + ", for want of active nodes.", "Run `hawser node add`.");
        }
        Set<Integer> used = topology.placements().stream().flatMap(each -> each.target().stream())
                .collect(Collectors.toSet());
        if (topology.shardCount() * size >= 2 * topology.active().size()) {
            about(nodes(node -> node.state() == NodeState.ACTIVE && answered(node.id()) && !used.contains(node.id())),
                    Level.NOTE, "No shards yet on %s.", "Run `hawser shards rebalance`.");
        }
    }

    private void unevenZones(int size) {
        String advice = "Run `hawser node add` in a smaller zone, then `hawser shards rebalance`.";
        List<Integer> few = shards(shard -> shard.placement().target().size() < size);
        if (!few.isEmpty()) {
            add(Level.WARNING, "Too few members, since another would give one zone a majority: " + Names.shards(few)
                    + ".", advice);
        }
        int fairShare = new ZoneRule(topology.active(), topology.replicas()).fairShare();
        List<Integer> crowded = shards(shard -> shard.placement().target().stream()
                .collect(Collectors.groupingBy(node -> topology.node(node).spec().zone(), Collectors.counting()))
                .values().stream()
                .anyMatch(held -> held > Math.max(fairShare, shard.placement().target().size() / 2)));
        if (!crowded.isEmpty()) {
            add(Level.NOTE, "One zone holds a majority of " + Names.shards(crowded) + ".", advice);
        }
    }

    /** Three members bear as many failures as four, which a cluster of three has while a node is being replaced. */
    private static boolean isWeaker(int members, int before) {
        return members < before && (members == 1 || (members - 1) / 2 < (before - 1) / 2);
    }

    private void moves() {
        List<Integer> moving = shards(shard -> shard.placement().moving());
        if (moving.isEmpty()) {
            return;
        }
        Set<Integer> awaited = new TreeSet<>();
        List<Integer> blocked = new ArrayList<>();
        for (int id : moving) {
            ShardStatus shard = status.shard(id);
            List<Integer> members = shard.members();
            for (int node : shard.placement().target()) {
                if (!members.contains(node) && !answered(node)) {
                    awaited.add(node);
                    blocked.add(id);
                }
            }
        }
        add(Level.NOTE, "Moving " + Names.shards(moving) + ".", "");
        if (!blocked.isEmpty()) {
            add(Level.WARNING, "The move of " + Names.shards(blocked) + " waits for " + Names.nodes(awaited) + ".",
                    "Start it, or run `hawser node drain " + one(awaited) + "` to choose other members.");
        }
        if (!status.shard(Shards.DIRECTORY).serving()) {
            add(Level.WARNING, "No move can be recorded as finished while the directory is down.", "");
        }
    }

    private void copies() {
        CopyProgress progress = CopyProgress.of(status);
        if (progress.entries() > 0) {
            add(Level.NOTE, progress.describe(), "");
        }
    }

    private void keys() {
        about(nodes(node -> node.newestRank() > node.keyFloor()), Level.NOTE,
                "A new key is issued, and not yet in use, on %s.", "A node takes it up as soon as it is running.");
        int newest = topology.authorities().size() - 1;
        about(nodes(node -> KeyRank.authority(node.newestRank()) < newest), Level.WARNING,
                "The old authority cannot retire, because the new one has issued no key to %s.",
                "Run `hawser keys rotate --authority` again once every node is up.");
        about(nodes(this::hasNoValidKey), Level.WARNING,
                "Only a retired key is left on %s.", "With the node running, run `hawser keys enrol --node %s`.");
        List<Integer> behind = status.shardsHonouringOldKeys(_ -> true).stream()
                .filter(shard -> status.shard(shard).serving()).toList();
        if (!behind.isEmpty()) {
            add(Level.NOTE, "The retirement of old keys is yet to commit in " + Names.shards(behind) + ".", "");
        }
    }

    /** Adds a finding if there are any such nodes. {@code what} takes their names, and {@code advice} an id. */
    private void about(List<Integer> nodes, Level level, String what, String advice) {
        if (!nodes.isEmpty()) {
            add(level, String.format(what, Names.nodes(nodes)), String.format(advice, one(nodes)));
        }
    }

    private void add(Level level, String what, String advice) {
        findings.add(new Finding(level, what, advice));
    }

    private static String one(Collection<Integer> nodes) {
        return nodes.size() == 1 ? Names.arguments(nodes) : "N";
    }

    /** It shows a key that is retired, or its floor is one that only a forced retirement sets. */
    private boolean hasNoValidKey(NodeEntry node) {
        return !answered(node.id()) && (KeyRank.epoch(node.newestRank()) == 0
                || status.silent().getOrDefault(node.id(), "").contains("retired key"));
    }

    private boolean answered(int node) {
        return status.reports().containsKey(node);
    }

    private List<Integer> nodes(Predicate<NodeEntry> wanted) {
        return topology.members().stream().filter(wanted).map(NodeEntry::id).toList();
    }

    private List<Integer> shards(Predicate<ShardStatus> wanted) {
        return status.allShards().stream().filter(wanted).map(ShardStatus::id).toList();
    }
}
