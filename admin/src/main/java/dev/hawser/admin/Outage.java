package dev.hawser.admin;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Why a shard takes no writes, and what brings it back. Shards that are down for the same reason have equal outages.
 *
 * @param missing members that did not answer
 * @param unverified members that have restarted, and cannot tell whether their disks are old copies
 * @param lostData members that know they have lost data
 * @param lacking how many more recovered members a majority takes
 * @param full members whose disks are full, if no majority is lacking and yet too few have room
 * @param silentLeader a leader that its members hear and that did not answer here, or 0
 * @param silentFormer nodes that did not answer, and may have kept the copy that a majority has lost
 * @param toName the nodes whose loss a recovery must be told to accept
 * @param dispensable the nodes for which {@code node lost} would be enough
 * @param unseen the nodes that may hold it by a move that only they know of
 * @param heard the nodes that did not answer and may have more of it, though their peers hear them
 * @param awaitingArchive members that have restarted, and get no answer from the archive's store
 */
record Outage(List<Integer> missing, List<Integer> removed, List<Integer> unverified, List<Integer> lostData,
        int lacking, List<Integer> full, int silentLeader, List<Integer> silentFormer, Copies copies,
        List<Integer> toName, List<Integer> dispensable, List<Integer> unseen, List<Integer> heard,
        List<Integer> awaitingArchive) {
    /** What the logs of the members that answered are worth. */
    enum Copies {
        USABLE(""),
        /** Some have yet to join the history that the others are in, or cannot tell which to give up. */
        SPLIT("its members are in different histories"), OUTDATED(
                "every copy in reach is older than what the directory or the archive shows"),
        /** The members that count have yet to copy the log that a recovery chose, and its holder has restarted. */
        INTERRUPTED("its recovery was interrupted"),
        /** No later restore could take a history that lacks the last one's first entry. */
        LOST_SINCE_RESTORE("no member in reach has a copy");

        final String cause;

        Copies(String cause) {
            this.cause = cause;
        }

        static Copies of(ClusterStatus status, ShardStatus shard) {
            if (shard.id() != Shards.DIRECTORY && status.eraTerm() > 0 && shard.hasLostAMajority()
                    && shard.replicas().values().stream().allMatch(replica -> replica.last() == 0)
                    && status.bestCopyElsewhere(shard) == 0) {
                return LOST_SINCE_RESTORE;
            }
            List<NodeHistories> intact = shard.replicas().keySet().stream().filter(node -> !shard.hasLostData(node))
                    .map(status::histories).toList();
            // Without a majority that counts, an election needs the emptied members too.
            boolean needsAll = !shard.survivesWithout(Set.of())
                    && intact.size() >= Shards.majority(shard.members().size())
                    && shard.replicas().keySet().containsAll(shard.voters());
            if ((needsAll ? shard.voters().stream().map(status::histories) : intact.stream())
                    .map(each -> each.of(shard.id())).distinct().count() > 1) {
                return SPLIT;
            }
            if (areOutdated(intact, shard)) {
                return OUTDATED;
            }
            return shard.survivesWithout(Set.of())
                    && shard.replicas().values().stream().allMatch(each -> each.leader() == 0)
                    && areOutdated(shard.voters().stream().filter(shard::isRecovered).map(status::histories).toList(),
                            shard)
                                    ? INTERRUPTED
                                    : USABLE;
        }

        private static boolean areOutdated(List<NodeHistories> nodes, ShardStatus shard) {
            return !nodes.isEmpty() && nodes.stream().allMatch(each -> each.outdated().contains(shard.id()));
        }
    }

    static Outage of(ClusterStatus status, ShardStatus shard) {
        Outage worst = despiteAMajority(status, shard);
        Copies copies = Copies.of(status, shard);
        for (List<Integer> voters : shard.electorates()) {
            Outage outage = new Outage(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>(),
                    Shards.majority(voters.size()) - (int) voters.stream().filter(shard::isRecovered).count(),
                    List.of(), 0, status.silentFormer(shard), copies,
                    toName(status, shard, copies), status.couldGoOnWithout(shard), status.mayHoldUnknownShards(),
                    status.runningOutOfReach(shard),
                    awaitingArchive(status, shard));
            for (int node : voters.stream().sorted().toList()) {
                ReplicaStatus replica = shard.replicas().get(node);
                if (replica == null) {
                    boolean gone = status.topology().hasNode(node) && status.topology().node(node).removed();
                    (gone ? outage.removed : outage.missing).add(node);
                } else if (!replica.isRecovered()) {
                    (shard.hasLostData(node) ? outage.lostData : outage.unverified).add(node);
                }
            }
            // Vouched members may be a majority, and still have no log to go on from.
            worst = outage.lacking > worst.lacking || copies != Copies.USABLE ? outage : worst;
        }
        if (worst.lacking > 0 && shard.configuration().hasFewVoters(status.topology().replicas())) {
            // So few also wait for the nodes that the shard is moving to.
            shard.placement().hosts().stream().filter(status.silent()::containsKey)
                    .filter(Predicate.not(worst.missing::contains)).forEach(worst.missing::add);
        }
        return worst;
    }

    /** Any of those that have restarted may have the only log that can win, though just one has yet tried to stand. */
    private static List<Integer> awaitingArchive(ClusterStatus status, ShardStatus shard) {
        return status.reports().values().stream().noneMatch(report -> report.awaitingArchive().contains(shard.id()))
                ? List.of()
                : shard.replicas().entrySet().stream()
                        .filter(each -> each.getValue().recoveryStatus() == RecoveryStatus.UNVERIFIED
                                || each.getValue().recoveryStatus() == RecoveryStatus.VOUCHED)
                        .map(Map.Entry::getKey).sorted().toList();
    }

    private static List<Integer> toName(ClusterStatus status, ShardStatus shard, Copies copies) {
        boolean anyLost = shard.voters().stream().anyMatch(shard::hasLostData);
        List<Integer> useless = shard.voters().stream().filter(shard.replicas()::containsKey)
                .filter(node -> anyLost ? shard.hasLostData(node) : copies != Copies.USABLE).toList();
        return useless.isEmpty()
                ? useless
                : Stream.concat(useless.stream(), status.mayHaveMore(shard).stream()).sorted().toList();
    }

    private static Outage despiteAMajority(ClusterStatus status, ShardStatus shard) {
        List<Integer> full = shard.replicas().keySet().stream().filter(status::hasFullDisk).toList();
        boolean tooFull = !shard.survivesWithout(Set.copyOf(full));
        return new Outage(List.of(), List.of(), List.of(), List.of(), 0, tooFull ? full : List.of(),
                tooFull || shard.replicas().containsKey(shard.leader()) ? 0 : shard.leader(), List.of(), Copies.USABLE,
                List.of(), List.of(), List.of(), List.of(), awaitingArchive(status, shard));
    }

    String cause() {
        if (!full.isEmpty()) {
            return "the disk is full on " + Names.nodes(full);
        }
        if (silentLeader != 0) {
            return "led by node " + silentLeader + ", which does not answer clients";
        }
        if (lacking == 0 && copies == Copies.USABLE && awaitingArchive.isEmpty()) {
            return "a majority is up, but has no leader that can commit";
        }
        List<String> causes = new ArrayList<>();
        describe(causes, "no answer from ", missing, "");
        describe(causes, "", removed, " removed");
        describe(causes, "", unverified, " restarted and unverified");
        describe(causes, "data lost on ", lostData, "");
        if (copies != Copies.USABLE) {
            causes.add(copies.cause);
        }
        if (!awaitingArchive.isEmpty()) {
            causes.add("no answer from the archive, which may have more than these disks");
        }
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
        if (!heard.isEmpty() && needsRecovery()) {
            return "A recovery must wait: " + RecoveryAdvice.forRunning(heard) + ".";
        }
        String start = missing.isEmpty() ? "" : "Start " + Names.nodes(missing) + ". ";
        String first = beforeARecovery(start);
        String putBack = lostData.isEmpty() ? "" : "Put back the disks of " + Names.nodes(lostData) + " if you can. ";
        String recover = "run `hawser node vouch --accept-loss "
                + Names.arguments(toName) + "`.";
        if (copies == Copies.SPLIT) {
            return first + "They agree on one within seconds if they can. If they do not, " + recover;
        }
        if (copies == Copies.INTERRUPTED) {
            return first + "Unless an election ends this in seconds, " + recover;
        }
        if (copies == Copies.OUTDATED) {
            return first + (lostData.isEmpty()
                    ? "If you have put back every data folder, run `hawser node vouch --accept-loss --put-back`. Otherwise put"
                    : "Put") + " back newer disks if you can. To go on without what they held,"
                    + " which may include acknowledged events, " + recover;
        }
        if (copies == Copies.LOST_SINCE_RESTORE) {
            return first + putBack + "With no copy left, restore the cluster from its archive again:"
                    + " a restored shard does not go on from empty disks.";
        }
        if (!awaitingArchive.isEmpty() && !needsRecovery()) {
            return start
                    + "Mend the archive's store, and writes resume by themselves: `hawser archive status` says what fails."
                    + " Failing that, and if no disk of " + Names.nodes(awaitingArchive)
                    + " was restored from a copy or given up in"
                    + " a recovery or a restore, run `hawser node vouch --without-archive "
                    + Names.arguments(awaitingArchive)
                    + "`.";
        }
        if (endsWithAnElection()) {
            return hasArchive
                    ? "Unless an election ends this in seconds, check the network between the members, and `hawser archive status`:"
                            + " one that is far behind may have to read its log back from the archive first."
                    : "An election should end this in seconds. If it does not, check the network between the members.";
        }
        String declare = dispensable.isEmpty()
                ? ""
                : "If the data on " + Names.nodes(dispensable) + " is gone for good, run `hawser node lost "
                        + Names.arguments(dispensable) + "`. ";
        String otherwise = missing.isEmpty() && dispensable.isEmpty() ? "If" : "Failing that, and if";
        if (unverified.size() >= lacking) {
            return start + declare + otherwise + " no disk of " + Names.nodes(unverified)
                    + " was restored from a copy, run `hawser node vouch " + Names.arguments(unverified) + "`.";
        }
        if (unverified.size() + lostData.size() >= lacking) {
            return first + putBack + "To go on without what they held,"
                    + " which may include acknowledged events, " + recover;
        }
        return missing.isEmpty() ? "Too many members were removed by force for it to recover." : start.strip();
    }

    private String beforeARecovery(String startMembers) {
        if (!unseen.isEmpty()) {
            return "A recovery must wait, since " + RecoveryAdvice.of(unseen) + ". ";
        }
        return silentFormer.isEmpty()
                ? startMembers
                : "First start " + Names.nodes(silentFormer) + ", which may have a copy from the other side of a move. "
                        + startMembers;
    }

    private boolean endsWithAnElection() {
        return lacking == 0 || (missing.isEmpty() && removed.isEmpty() && unverified.size() >= lacking);
    }

    boolean needsAnOperator() {
        return needsRecovery() || !endsWithAnElection() || !awaitingArchive.isEmpty();
    }

    boolean needsRecovery() {
        return copies != Copies.USABLE || (unverified.size() < lacking && !lostData.isEmpty());
    }

    private static void describe(List<String> into, String before, List<Integer> nodes, String after) {
        if (!nodes.isEmpty()) {
            into.add(before + Names.nodes(nodes) + after);
        }
    }
}
