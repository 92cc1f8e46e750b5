package dev.hawser.cli.admin;

import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.RecoveryAdvice;
import dev.hawser.admin.ShardStatus;
import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.RosterFile;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeOrders;
import dev.hawser.directory.topology.Roster;
import dev.hawser.directory.topology.SilentNodes;
import dev.hawser.engine.recovery.LogCopy;
import dev.hawser.engine.recovery.RecoveryPlan;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recovers shards: it halts their replicas, signs a record of where each goes on, archives that, and hands it over. The directory
 * comes first. Running it again after any failure is safe. See {@code journal/named-recoveries.md}.
 */
final class Salvage {
    /** So many are halted at a time. */
    private static final int SHARDS_AT_ONCE = 256;
    /** While its members join the new history, a shard looks as if it needed an operator. */
    private static final Duration SETTLING = Duration.ofSeconds(20);
    /** Such a copy would bring removed events back, and the purge has deleted the heads that its next volume needs. */
    private static final String BEFORE_A_PURGE = "from before the last `hawser archive purge`. The archive has more, so restore the"
            + " cluster from it with `hawser cluster restore`";
    private static final SecureRandom RANDOM = new SecureRandom();

    /**
     * What the operator has agreed to.
     *
     * @param lost the nodes without whose data the shards may go on
     * @param withoutSilent those nodes' shards may also go on without any member that does not answer
     * @param putBack every shard gets a new history, even one that serves
     * @param from the nodes whose copies are chosen, where they have one
     * @param gone the silent nodes that will never run again from their disks
     * @param withoutRoster no node runs that the directory and the roster both lack
     */
    record Consent(Set<Integer> lost, boolean withoutSilent, boolean putBack, List<Integer> from,
            List<Integer> gone, boolean withoutRoster, boolean withoutArchive, boolean dryRun) {
        static Consent withoutTheSilent(Set<Integer> lost) {
            return new Consent(lost, true, false, List.of(), List.of(), false, false, false);
        }
    }

    /**
     * Where a shard goes on.
     *
     * @param archivedEntry the last that the archive has, of any history
     * @param history null in a dry run
     */
    record Step(int shard, int node, long lastEntry, long archivedEntry, @Nullable String history) {
        static Step of(RecoveryPlan plan, Map<Integer, Long> archived, @Nullable String history) {
            return new Step(plan.shard(), plan.source(), plan.chosen().last().index(),
                    archived.getOrDefault(plan.shard(), 0L),
                    history);
        }

        String describe() {
            return (history == null ? "Would recover " : "Recovered ") + Names.shards(List.of(shard))
                    + (lastEntry == 0
                            ? " with no entries, since no copy is left"
                            : " from entry " + lastEntry + " on node " + node)
                    + (history == null ? "." : ", as history " + history + ".")
                    + (archivedEntry > lastEntry
                            ? " The archive has entries through " + archivedEntry + ", which only a restore keeps."
                            : "");
        }
    }

    private final Path profile;
    private final Consumer<Step> report;
    private final Terminal terminal;
    private final Consent consent;
    private final Deadline deadline;
    /** One name serves every shard, which keeps short a cursor that spans them. */
    private final Id128 history = Id128.random(RANDOM);
    /** The shards that are left down, by reason. */
    private final Map<String, Set<Integer>> left = new TreeMap<>();
    private final List<RecoveryRecord> made = new ArrayList<>();
    private boolean warned;
    private Admin admin;
    private ClusterStatus status;

    Salvage(Admin admin, Path profile, Terminal terminal, ClusterStatus status, Consent consent, Duration patience,
            Consumer<Step> report) {
        this.report = report;
        this.admin = admin;
        this.terminal = terminal;
        this.status = status;
        this.consent = consent;
        this.profile = profile;
        deadline = new Deadline(patience);
    }

    /** Returns the records, once their shards serve. */
    List<RecoveryRecord> run() throws IOException, InterruptedException {
        var _ = requireFewSilent();
        boolean directoryIsDue = isDue(status.shard(Shards.DIRECTORY));
        List<Integer> nodes = status.reports().keySet().stream()
                .filter(node -> directoryIsDue || consent.lost.contains(node)).toList();
        requireThisRelease(nodes);
        if (directoryIsDue || status.shard(Shards.DIRECTORY).serving()) {
            // Before any bundle is changed.
            var _ = archived(directoryIsDue ? List.of(Shards.DIRECTORY) : List.of());
            if (consent.putBack) {
                requireCopiesFromAfterPurges();
            } else if (directoryIsDue && !consent.dryRun) {
                keepArchivedOrders();
            }
            status = new DirectoryAlignment(admin, terminal, directoryIsDue ? consent.from : List.of(), consent.putBack,
                    consent.dryRun).align(status, nodes);
        }
        if (directoryIsDue && !consent.dryRun && ProfileFile.rewind(profile, status.directory())) {
            terminal.note(profile
                    + " knew of those orders, and has been rewritten. Run `hawser trust refresh` on other profiles.");
            try (Admin rewound = admin.reconnect()) {
                admin = rewound;
                status = admin.survey();
                return recoverAll();
            }
        }
        return recoverAll();
    }

    /**
     * The archive cannot show that no order was lost, since a move can finish before its order is there. Returns what a recovery of the
     * directory would add to the roster.
     */
    private Roster requireFewSilent() throws IOException {
        if (!consent.putBack && status.shard(Shards.DIRECTORY).serving()) {
            return Roster.EMPTY;
        }
        RosterFile file = admin.secrets().roster(admin.cluster());
        Roster roster = file.load();
        List<Integer> unlisted = roster.lacks(status.topology());
        if (!unlisted.isEmpty() && !consent.withoutRoster) {
            throw CliException.failed("nothing was recovered, since " + file.path()
                    + (roster.equals(Roster.EMPTY) ? " is missing" : " lacks " + Names.nodes(unlisted))
                    + ", so lost orders may have added nodes that still serve shards. Use the roster of the authority file"
                    + " that last changed the nodes. Failing that, stop every node that `hawser status` does not list, and"
                    + " add --without-roster to `hawser node vouch --accept-loss`");
        }
        NodeOrders applied = roster.orders().equals(NodeOrders.NONE) ? NodeOrders.NONE : appliedOrders();
        if (roster.hasGivenUp(applied) && !consent.withoutRoster) {
            throw CliException.failed("nothing was recovered, since the directory has changes of nodes that an earlier"
                    + " recovery gave up, so nodes that it does not list may still serve shards. Stop every node that"
                    + " `hawser status` does not list at its address, and add --without-roster to"
                    + " `hawser node vouch --accept-loss`");
        }
        SilentNodes silent = SilentNodes.of(status.topology(), applied, roster, status.reports().keySet(),
                consent.gone);
        if (silent.couldServeAShard()) {
            int last = silent.nodes().getLast();
            throw CliException.failed("nothing was recovered, since " + RecoveryAdvice.of(silent)
                    + ". Then see `hawser status`. Node "
                    + last + ": " + status.silent().getOrDefault(last,
                            "only the roster lists it, so reconnect it to the others, or stop it and name it with --gone"));
        }
        Roster afterwards = roster.recoveringFrom(applied);
        return afterwards.equals(roster) ? Roster.EMPTY : afterwards;
    }

    /** Before the directory is recovered, since a restore needs its later orders. */
    private void requireCopiesFromAfterPurges() {
        Map<Integer, Long> purges = purges(status.shards().stream().map(ShardStatus::id).toList());
        List<Integer> purged = purges.keySet().stream().filter(shard -> purges.getOrDefault(shard, 0L) > 0).sorted()
                .toList();
        Map<Integer, Map<Integer, LogCopy>> copies = new RecoveryCalls(admin).copies(holders(purged), purged);
        List<Integer> early = purged.stream()
                .filter(shard -> copies.containsKey(shard) && copies.get(shard).values().stream()
                        .allMatch(copy -> copy.commit() < purges.getOrDefault(shard, 0L)))
                .toList();
        if (!early.isEmpty()) {
            throw CliException.failed(
                    "nothing was recovered, since the copies of " + Names.shards(early) + " are " + BEFORE_A_PURGE);
        }
    }

    private Map<Integer, Long> purges(List<Integer> shards) {
        try {
            return consent.withoutArchive ? Map.of() : new RecoveryArchive(admin, status).purges(shards);
        } catch (CliException failure) {
            throw storeIsDown(failure);
        }
    }

    private NodeOrders appliedOrders() {
        List<Integer> holders = admin.evidence().holdersOfLastSeen();
        if (holders.isEmpty()) {
            throw CliException.failed("no node gives the directory, or it is changing; run this again");
        }
        requireThisRelease(holders);
        return new RecoveryCalls(admin).nodeOrders(holders.getFirst());
    }

    /** The archive gets each order within seconds, so with it hardly any move or revocation is given up. */
    private void keepArchivedOrders() {
        String trouble = consent.withoutArchive || ArchiveSummary.of(status).location() == null
                ? "no archive is used"
                : new RecoveryArchive(admin, status).takeOrders();
        if (!trouble.isEmpty()) {
            terminal.note("Orders that no running node has are lost, since " + trouble
                    + ". Check with `hawser audit` that your last revocations are in force.");
        }
    }

    private List<RecoveryRecord> recoverAll() throws IOException, InterruptedException {
        // The best copy of the directory may have brought more nodes, or smaller replica sets.
        Roster afterwards = requireFewSilent();
        if (!consent.dryRun) {
            new RecoveryCalls(admin)
                    .acceptLoss(status.reports().keySet().stream().filter(consent.lost::contains).toList());
        }
        if (isDue(status.shard(Shards.DIRECTORY))) {
            admin.secrets().addToRoster(admin.cluster(), consent.dryRun ? Roster.EMPTY : afterwards);
            recover(List.of(Shards.DIRECTORY));
            awaitServing();
        }
        for (List<Integer> some : status.shards().stream().filter(this::isDue).map(ShardStatus::id)
                .gather(Gatherers.windowFixed(SHARDS_AT_ONCE)).toList()) {
            recover(some);
        }
        awaitServing();
        if (made.isEmpty() && left.isEmpty() && status.allShards().stream().noneMatch(this::isDue)) {
            terminal.note("No shard of " + Names.nodes(consent.lost) + " needs a recovery.");
        }
        left.forEach((why, shards) -> terminal.note("Still down: " + Names.shards(shards) + ", since " + why + "."));
        if (!consent.dryRun && !(status.shard(Shards.DIRECTORY).serving()
                && admin.record(new Change.Remark("accept the loss on " + Names.nodes(consent.lost))))) {
            terminal.note(AdminCommand.UNLISTED);
        }
        awaitArchived();
        return made;
    }

    /** Whether the shard needs a recovery, and the operator has agreed to all that it could lose. */
    private boolean isDue(ShardStatus shard) {
        if (consent.putBack) {
            return true;
        }
        if (!status.needsRecovery(shard) || Collections.disjoint(shard.placement().hosts(), consent.lost)) {
            return false;
        }
        List<Integer> emptied = shard.voters().stream().filter(node -> shard.hasLostData(node) && !isAccepted(node))
                .toList();
        List<Integer> unnamed = emptied.size() >= Shards.majority(shard.voters().size())
                ? emptied
                : status.couldStillSave(shard).stream().filter(node -> !isAccepted(node)).toList();
        if (!unnamed.isEmpty()) {
            leave(shard.id(), "the disks of " + Names.nodes(unnamed)
                    + " may have more; start them, or name them too");
        }
        return unnamed.isEmpty();
    }

    private boolean isAccepted(int node) {
        return consent.lost.contains(node) || status.histories(node).lossAccepted()
                || (consent.withoutSilent && status.silent().containsKey(node));
    }

    private void leave(int shard, String why) {
        left.computeIfAbsent(why, _ -> new TreeSet<>()).add(shard);
    }

    private void recover(List<Integer> due) throws InterruptedException {
        RecoveryCalls calls = new RecoveryCalls(admin);
        requireThisRelease(holders(due));
        List<RecoveryPlan> plans = withoutLostMoves(afterPurges(plan(due, calls.copies(holders(due), due))));
        List<Integer> shards = plans.stream().map(RecoveryPlan::shard).toList();
        if (!warned && !shards.isEmpty()
                && status.reports().values().stream().allMatch(node -> node.version().level() < Build.FOURTH_LEVEL)) {
            warned = true;
            terminal.note(
                    "The cluster is below level 4, but a recovery ends the way back: the release before refuses the"
                            + " data folders of the nodes that take part.");
        }
        Map<Integer, List<RecoveryRecord>> archived = archived(shards);
        Map<Integer, Long> ends = consent.withoutArchive ? Map.of() : new RecoveryArchive(admin, status).ends(shards);
        if (consent.dryRun || shards.isEmpty()) {
            plans.forEach(plan -> report.accept(Step.of(plan, ends, null)));
            return;
        }
        reseat(plans.stream().filter(plan -> !plan.canElect()).map(RecoveryPlan::reseating).toList());
        long command = RANDOM.nextLong();
        List<Integer> nodes = holders(shards);
        Authority authority = admin.authority();
        Map<RecoveryRecord, RecoveryPlan> records = new LinkedHashMap<>();
        try {
            for (RecoveryPlan plan : plan(shards, calls.halt(command, nodes, shards))) {
                if (plan.canElect()) {
                    records.put(plan
                            .record(history, !consent.putBack,
                                    archived.getOrDefault(plan.shard(), List.of()))
                            .signed(admin.cluster(), authority.epoch(), authority.signingKey()), plan);
                } else {
                    leave(plan.shard(), "its best copy is not a member's; run this again once the directory serves");
                }
            }
            archive(List.copyOf(records.keySet()));
        } catch (CliException failure) {
            calls.found(command, nodes, List.of());
            throw failure;
        }
        calls.found(command, nodes, List.copyOf(records.keySet()));
        made.addAll(records.keySet());
        records.values().forEach(plan -> report.accept(Step.of(plan, ends, RecoveryRecord.name(history))));
    }

    private List<RecoveryPlan> afterPurges(List<RecoveryPlan> plans) {
        Map<Integer, Long> purges = purges(plans.stream().map(RecoveryPlan::shard).toList());
        Predicate<RecoveryPlan> isEarly = plan -> plan.chosen().commit() < purges.getOrDefault(plan.shard(), 0L);
        plans.stream().filter(isEarly).forEach(plan -> leave(plan.shard(), "its best copy is " + BEFORE_A_PURGE));
        return plans.stream().filter(isEarly.negate()).toList();
    }

    /** A log with a move that the directory has lost is of no use until that is ordered again, and may then need no recovery. */
    private List<RecoveryPlan> withoutLostMoves(List<RecoveryPlan> plans) throws InterruptedException {
        List<Change.Place> moves = plans.stream().flatMap(plan -> plan.lostMoves().stream()).toList();
        boolean orders = !moves.isEmpty() && !consent.dryRun && status.shard(Shards.DIRECTORY).serving();
        if (orders) {
            admin.awaitSpread(admin.order(moves));
        }
        moves.forEach(move -> leave(move.shard(), "the directory had lost a move, which "
                + (orders
                        ? "is now ordered again; see `hawser status` in a few seconds"
                        : "this command orders again once that serves")));
        return plans.stream().filter(plan -> plan.lostMoves().isEmpty()).toList();
    }

    /** The nodes that answer, and have or should have any of these shards. */
    private List<Integer> holders(List<Integer> shards) {
        return status.reports().values().stream()
                .filter(report -> Stream.concat(report.replicas().stream(), report.formerReplicas().stream())
                        .anyMatch(replica -> shards.contains(replica.shard())))
                .map(NodeStatus::node).toList();
    }

    /** A cluster that has lost a node or its directory cannot raise its level, so a recovery does not ask for that. */
    private void requireThisRelease(List<Integer> nodes) {
        List<Integer> older = status.reports().values().stream()
                .filter(report -> nodes.contains(report.node()) && report.version().newestLevel() < Build.FOURTH_LEVEL)
                .map(NodeStatus::node).toList();
        if (!older.isEmpty()) {
            throw CliException.failed("an earlier release runs on " + Names.nodes(older) + ", and cannot take part in a"
                    + " recovery; start this release there, and run this again. The level need not be raised");
        }
    }

    private List<RecoveryPlan> plan(List<Integer> shards, Map<Integer, Map<Integer, LogCopy>> copies) {
        List<RecoveryPlan> plans = new ArrayList<>();
        for (int shard : shards) {
            try {
                plans.add(RecoveryPlan.of(status.topology(), status.eraTerm(), shard,
                        copies.getOrDefault(shard, Map.of()), consent.from));
            } catch (RecoveryPlan.RefusedException refusal) {
                leave(shard, String.valueOf(refusal.getMessage()));
            }
        }
        return plans;
    }

    private void reseat(List<Change.Recall> changes) throws InterruptedException {
        if (!changes.isEmpty() && status.shard(Shards.DIRECTORY).serving()) {
            admin.awaitSpread(admin.order(changes));
            status = admin.survey();
        }
    }

    private Map<Integer, List<RecoveryRecord>> archived(List<Integer> shards) {
        try {
            return consent.withoutArchive || shards.isEmpty()
                    ? Map.of()
                    : new RecoveryArchive(admin, status).known(shards);
        } catch (CliException failure) {
            throw storeIsDown(failure);
        }
    }

    private void archive(List<RecoveryRecord> records) {
        try {
            if (!consent.withoutArchive) {
                new RecoveryArchive(admin, status).put(records);
            }
        } catch (CliException failure) {
            throw storeIsDown(failure);
        }
    }

    private static CliException storeIsDown(CliException failure) {
        return CliException.failed("the recovery must reach the archive first, and " + failure.getMessage()
                + ". Mend the store and run this again. Or add --without-archive: until `hawser archive flush` then succeeds,"
                + " a restore may bring back what was given up");
    }

    private void awaitServing() throws InterruptedException {
        Deadline stuck = new Deadline(SETTLING);
        while (!made.isEmpty()) {
            status = Waiting.outlast(deadline, admin::survey);
            List<Integer> down = made.stream().map(RecoveryRecord::shard).filter(id -> !status.shard(id).serving())
                    .toList();
            if (down.isEmpty()) {
                return;
            }
            terminal.progress("Waiting for the members of " + Names.shards(down) + " to copy the log");
            stuck = down.stream().allMatch(status::needsAnOperator) ? stuck : new Deadline(SETTLING);
            if (!deadline.pause() || !stuck.pause()) {
                throw CliException.failed("there are still no writes to " + Names.shards(down)
                        + "; see `hawser status`, and run this again if it says so");
            }
        }
    }

    /** A volume of the new history shows a restore that the recovery took effect. Until then it asks which history to take. */
    private void awaitArchived() throws InterruptedException {
        if (consent.withoutArchive || ArchiveSummary.of(status).location() == null) {
            return;
        }
        Flush flush = new Flush(admin, made.stream().map(RecoveryRecord::shard).toList());
        for (flush.ask(status); !flush.left().isEmpty(); flush.ask(status)) {
            terminal.progress(flush.progress());
            if (!deadline.pause()) {
                throw CliException.failed("the recovery stands, but " + flush.whyNotDone(status)
                        + "; run `hawser archive flush` until it succeeds");
            }
            status = Waiting.outlast(deadline, admin::survey);
        }
    }
}
