package dev.hawser.admin;

import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.Placement;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Why a shard takes no writes, and what brings it back. Shards that are down for the same reason have equal outages.
 *
 * @param missing members that did not answer
 * @param unverified members that have restarted, and cannot tell whether their disks are old copies
 * @param lostData members that know they have lost data
 * @param lacking how many more recovered members a majority takes
 * @param full members whose disks are full, if no majority is lacking and yet too few have room
 * @param silentLeader a leader that its members hear and that did not answer here, or 0
 * @param holders see {@link ClusterStatus#holdersToRecall}
 * @param silentFormer nodes that did not answer, and may have kept the copy that a majority has lost
 * @param needsARestore the cluster was restored, and no member in reach has any of the shard, which then does not go on
 */
record Outage(List<Integer> missing, List<Integer> removed, List<Integer> unverified, List<Integer> lostData,
        int lacking,
        List<Integer> full, int silentLeader, List<Integer> holders, List<Integer> silentFormer,
        boolean needsARestore) {
    static Outage of(ClusterStatus status, ShardStatus shard) {
        Outage worst = despiteAMajority(status, shard);
        for (List<Integer> voters : shard.electorates()) {
            Outage outage = new Outage(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>(),
                    Shards.majority(voters.size()) - (int) voters.stream().filter(shard::isRecovered).count(),
                    List.of(), 0, status.holdersToRecall(shard).stream().sorted().toList(),
                    silentFormer(status, shard), needsARestore(status, shard));
            for (int node : voters.stream().sorted().toList()) {
                ReplicaStatus replica = shard.replicas().get(node);
                if (replica == null) {
                    boolean gone = status.topology().hasNode(node) && status.topology().node(node).removed();
                    (gone ? outage.removed : outage.missing).add(node);
                } else if (!replica.isRecovered()) {
                    (replica.recoveryStatus() == RecoveryStatus.EMPTY ? outage.lostData : outage.unverified).add(node);
                }
            }
            // Vouched members may be a majority, and still have nothing without those that are missing.
            worst = outage.lacking > worst.lacking || outage.needsARestore ? outage : worst;
        }
        if (worst.lacking > 0 && shard.configuration().hasFewVoters(status.topology().replicas())) {
            // So few also wait for the nodes that the shard is moving to.
            shard.placement().hosts().stream().filter(status.silent()::containsKey)
                    .filter(Predicate.not(worst.missing::contains)).forEach(worst.missing::add);
        }
        return worst;
    }

    private static List<Integer> silentFormer(ClusterStatus status, ShardStatus shard) {
        Placement placement = shard.placement();
        boolean moveIsLost = shard.id() != Shards.DIRECTORY && shard.hasLostAMajority()
                && shard.replicas().values().stream()
                        .allMatch(replica -> replica.configuration().generation() < placement.settled());
        return placement.generations().stream().filter(_ -> moveIsLost).flatMap(each -> each.voters().stream())
                .filter(node -> !placement.hosts(node) && status.silent().containsKey(node)).distinct().sorted()
                .toList();
    }

    private static boolean needsARestore(ClusterStatus status, ShardStatus shard) {
        return shard.id() != Shards.DIRECTORY && status.shard(Shards.DIRECTORY).term() >>> Era.TERM_BITS > 0
                && shard.hasLostAMajority()
                && shard.replicas().values().stream().allMatch(replica -> replica.last() == 0);
    }

    private static Outage despiteAMajority(ClusterStatus status, ShardStatus shard) {
        List<Integer> full = shard.replicas().keySet().stream().filter(status::hasFullDisk).toList();
        boolean tooFull = !shard.survivesWithout(Set.copyOf(full));
        return new Outage(List.of(), List.of(), List.of(), List.of(), 0, tooFull ? full : List.of(),
                tooFull || shard.replicas().containsKey(shard.leader()) ? 0 : shard.leader(), List.of(), List.of(),
                false);
    }

    String cause() {
        if (!full.isEmpty()) {
            return "the disk is full on " + Names.nodes(full);
        }
        if (silentLeader != 0) {
            return "led by node " + silentLeader + ", which does not answer clients";
        }
        if (lacking == 0) {
            return "a majority is up, but has no leader that can commit";
        }
        List<String> causes = new ArrayList<>();
        describe(causes, "no answer from ", missing, "");
        describe(causes, "", removed, " removed");
        describe(causes, "", unverified, " restarted and unverified");
        describe(causes, "data lost on ", lostData, "");
        return String.join("; ", causes);
    }

    String advice(boolean hasArchive) {
        if (!full.isEmpty()) {
            return "Make room there, and writes resume by themselves.";
        }
        if (silentLeader != 0) {
            return "If its peers cannot reach its client port either, another member takes over in seconds."
                    + " Otherwise check the network from here.";
        }
        String former = silentFormer.isEmpty()
                ? ""
                : "First start " + Names.nodes(silentFormer) + ", which may have a copy from before a move. ";
        String start = missing.isEmpty() ? "" : "Start " + Names.nodes(missing) + ". ";
        String putBack = lostData.isEmpty() ? "" : "Put back the disks of " + Names.nodes(lostData) + " if you can. ";
        if (!holders.isEmpty()) {
            return former + start + putBack + "A copy from either side of a move is left on " + Names.nodes(holders)
                    + ". To go on from it, without any later events, run `hawser node vouch --accept-loss "
                    + Names.arguments(lostData.isEmpty() ? unverified : lostData) + "`.";
        }
        if (needsARestore) {
            return former + start + putBack + "With no copy left, restore the cluster from its archive again:"
                    + " a restored shard does not go on from empty disks.";
        }
        if (endsWithAnElection()) {
            return hasArchive
                    ? "Unless an election ends this in seconds, check the network between the members, and `hawser archive status`:"
                            + " one that is far behind may have to read its log back from the archive first."
                    : "An election should end this in seconds. If it does not, check the network between the members.";
        }
        String otherwise = missing.isEmpty() ? "If" : "Failing that, and if";
        if (unverified.size() >= lacking) {
            return start + otherwise + " no disk of " + Names.nodes(unverified)
                    + " was restored from a copy, run `hawser node vouch " + Names.arguments(unverified) + "`.";
        }
        if (unverified.size() + lostData.size() >= lacking) {
            return former + start + putBack + "To go on without what they held,"
                    + " which may include acknowledged events, run `hawser node vouch --accept-loss "
                    + Names.arguments(lostData) + "`.";
        }
        return missing.isEmpty() ? "Too many members were removed by force for it to recover." : start.strip();
    }

    boolean endsWithAnElection() {
        return !needsARestore
                && (lacking == 0 || (missing.isEmpty() && removed.isEmpty() && unverified.size() >= lacking));
    }

    private static void describe(List<String> into, String before, List<Integer> nodes, String after) {
        if (!nodes.isEmpty()) {
            into.add(before + Names.nodes(nodes) + after);
        }
    }
}
