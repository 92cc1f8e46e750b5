package dev.hawser.cli.admin;

import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.LossConsent;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.ShardStatus;
import dev.hawser.admin.pki.Authority;
import dev.hawser.archive.catalog.LaterOrders;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.Roster;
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
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
    private static final SecureRandom RANDOM = new SecureRandom();

    /**
     * What the operator has asked for.
     *
     * @param from the nodes whose copies are chosen, where they have one
     * @param withoutRoster no node runs that the directory and the roster both lack
     */
    record Consent(LossConsent loss, List<Integer> from, boolean withoutRoster, boolean withoutArchive,
            boolean dryRun) {}

    /**
     * Where a shard goes on.
     *
     * @param archivedEntry the last that a restore would keep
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
    private final LossConsent loss;
    private final ArchiveDuties archive;
    private final Deadline deadline;
    /** One name serves every shard, which keeps short a cursor that spans them. */
    private final Id128 history = Id128.random(RANDOM);
    /** Why each shard is left down. */
    private final Map<Integer, String> left = new TreeMap<>();
    /** The shards whose lost moves this run has ordered again. */
    private final Set<Integer> reordered = new TreeSet<>();
    private final List<RecoveryRecord> made = new ArrayList<>();
    private List<Integer> archivedNodes = List.of();
    /** Whether {@code --from} answers a question about some shards, and so is not meant for the others. */
    private boolean choiceWasAsked;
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
        loss = consent.loss;
        this.profile = profile;
        archive = new ArchiveDuties(() -> this.admin, () -> this.status, terminal, consent.withoutArchive);
        deadline = new Deadline(patience);
    }

    /** Returns the records, once every shard of the named nodes serves. It fails if any is left down. */
    List<RecoveryRecord> run() throws IOException, InterruptedException {
        var _ = requireEveryNode();
        boolean directoryIsDue = isDue(status.shard(Shards.DIRECTORY));
        List<Integer> nodes = status.reports().keySet().stream()
                .filter(node -> directoryIsDue || loss.lost().contains(node)).toList();
        RosterCheck.requireThisRelease(status, nodes);
        choiceWasAsked = !consent.from.isEmpty() && anyNeedsAChoice();
        if (directoryIsDue || status.shard(Shards.DIRECTORY).serving()) {
            // Before any bundle is changed.
            var _ = archive.recoveries(directoryIsDue ? List.of(Shards.DIRECTORY) : List.of());
            if (directoryIsDue) {
                LaterOrders later = archive.laterOrders();
                archivedNodes = later.nodes();
                var _ = requireEveryNode();
                archive.requireLastPlace(later);
            }
            if (loss.putBack()) {
                requireCopiesFromAfterPurges();
            } else if (directoryIsDue && !consent.dryRun) {
                archive.takeOrders();
            }
            status = new DirectoryAlignment(admin, terminal, directoryIsDue ? consent.from : List.of(), loss.putBack(),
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

    private boolean anyNeedsAChoice() {
        return status.allShards().stream().filter(shard -> loss.asksToRecover(status, shard)).map(ShardStatus::id)
                .gather(Gatherers.windowFixed(SHARDS_AT_ONCE))
                .flatMap(some -> new RecoveryCalls(admin).copies(holders(some), some).entrySet().stream())
                .anyMatch(copies -> isRefusedUnchosen(copies.getKey(), copies.getValue()));
    }

    private boolean isRefusedUnchosen(int shard, Map<Integer, LogCopy> copies) {
        try {
            var _ = RecoveryPlan.of(status.topology(), status.eraTerm(), shard, copies, List.of());
            return false;
        } catch (RecoveryPlan.RefusedException refusal) {
            return true;
        }
    }

    private Roster requireEveryNode() throws IOException {
        return new RosterCheck(admin, status, loss, consent.withoutRoster).require(archivedNodes);
    }

    /** Before the directory is recovered, since a restore needs its later orders. */
    private void requireCopiesFromAfterPurges() {
        Map<Integer, Predicate<LogCopy>> purges = archive
                .purges(status.shards().stream().map(ShardStatus::id).toList());
        List<Integer> purged = List.copyOf(purges.keySet());
        Map<Integer, Map<Integer, LogCopy>> copies = new RecoveryCalls(admin).copies(holders(purged), purged);
        List<Integer> early = purged.stream()
                .filter(shard -> copies.containsKey(shard) && copies.get(shard).values().stream()
                        .allMatch(purges.get(shard)))
                .toList();
        if (!early.isEmpty()) {
            throw CliException.failed(
                    "nothing was recovered, since the copies of " + Names.shards(early) + " are "
                            + RecoveryPlan.BEFORE_A_PURGE);
        }
    }

    private List<RecoveryRecord> recoverAll() throws IOException, InterruptedException {
        // The best copy of the directory may have brought more nodes, or smaller replica sets.
        Roster afterwards = requireEveryNode();
        if (!consent.dryRun) {
            new RecoveryCalls(admin)
                    .acceptLoss(status.reports().keySet().stream().filter(loss.lost()::contains).toList());
        }
        if (isDue(status.shard(Shards.DIRECTORY))) {
            admin.secrets().addToRoster(admin.cluster(), consent.dryRun ? Roster.EMPTY : afterwards);
            KeptProtections kept = loss.putBack() && !consent.dryRun ? archive.keepProtections() : KeptProtections.NONE;
            recover(List.of(Shards.DIRECTORY));
            if (!made.isEmpty()) {
                // Any later move has been given up.
                admin.secrets().noteArchive(admin.cluster(), ArchiveSummary.of(status).location());
            }
            awaitServing(_ -> false);
            if (!made.isEmpty()) {
                kept.confirm(admin, terminal);
            }
        }
        recoverDue(status.shards().stream().map(ShardStatus::id).toList());
        if (!reordered.isEmpty()) {
            List<Integer> again = List.copyOf(reordered);
            for (Deadline moving = new Deadline(SETTLING); moving.pause()
                    && !again.stream().allMatch(shard -> status.shard(shard).serving());) {
                status = Waiting.outlast(deadline, admin::survey);
            }
            left.keySet().removeAll(reordered);
            recoverDue(again);
        }
        awaitServing(loss::concerns);
        if (!consent.dryRun) {
            KeptErasures.await(admin, status, left.keySet(), deadline, terminal);
        }
        if (!consent.dryRun && !(status.shard(Shards.DIRECTORY).serving()
                && admin.record(new Change.Remark("accept the loss on " + Names.nodes(loss.lost()))))) {
            terminal.note(AdminCommand.UNLISTED);
        }
        awaitArchived();
        requireNoneLeft();
        if (made.isEmpty() && status.allShards().stream().noneMatch(this::isDue)) {
            terminal.note("No shard of " + Names.nodes(loss.lost()) + " needs a recovery.");
        }
        return made;
    }

    private void recoverDue(List<Integer> shards) throws InterruptedException {
        for (List<Integer> some : shards.stream().filter(shard -> isDue(status.shard(shard)))
                .gather(Gatherers.windowFixed(SHARDS_AT_ONCE)).toList()) {
            recover(some);
        }
    }

    private void requireNoneLeft() {
        Map<String, List<Integer>> byReason = new TreeMap<>();
        left.forEach((shard, why) -> byReason.computeIfAbsent(why, _ -> new ArrayList<>()).add(shard));
        byReason.forEach(
                (why, shards) -> terminal.note("Still down: " + Names.shards(shards) + ", since " + why + "."));
        if (!left.isEmpty()) {
            throw CliException.failed("there is no recovery of " + Names.shards(left.keySet())
                    + (made.isEmpty() ? "" : "; that of the others stands"));
        }
    }

    /** Whether the shard needs a recovery, and the operator has agreed to all that it could lose. */
    private boolean isDue(ShardStatus shard) {
        return loss.asksToRecover(status, shard) && isAgreed(shard.id());
    }

    private boolean isAgreed(int shard) {
        String objection = loss.objection(status, status.shard(shard));
        if (objection != null) {
            left.put(shard, objection);
        }
        return objection == null;
    }

    private void recover(List<Integer> due) throws InterruptedException {
        RecoveryCalls calls = new RecoveryCalls(admin);
        RosterCheck.requireThisRelease(status, holders(due));
        Map<Integer, Predicate<LogCopy>> purges = archive.purges(due);
        List<RecoveryPlan> plans = withoutLostMoves(plan(due, calls.copies(holders(due), due), purges));
        List<Integer> shards = plans.stream().map(RecoveryPlan::shard).toList();
        if (!warned && !shards.isEmpty()
                && status.reports().values().stream().allMatch(node -> node.version().level() < Build.FOURTH_LEVEL)) {
            warned = true;
            terminal.note(
                    "The cluster is below level 4, but a recovery ends the way back: the release before refuses the"
                            + " data folders of the nodes that take part.");
        }
        Map<Integer, List<RecoveryRecord>> archived = archive.recoveries(shards);
        Map<Integer, Long> ends = archive.ends(shards);
        if (consent.dryRun || shards.isEmpty()) {
            report(plans, ends, null);
            return;
        }
        Map<Integer, KeptErasures> erasures = archive.erasures(plans, ends);
        // A node that falls silent meanwhile must fail the halt, and not drop out of the choice.
        Set<Integer> nodes = new TreeSet<>(holders(shards));
        reseat(plans.stream().filter(plan -> !plan.canElect()).map(RecoveryPlan::reseating).toList());
        long command = RANDOM.nextLong();
        nodes.addAll(holders(shards));
        Authority authority = admin.authority();
        Map<RecoveryRecord, RecoveryPlan> records = new LinkedHashMap<>();
        try {
            for (RecoveryPlan plan : plan(shards, calls.halt(command, nodes, shards), purges)) {
                KeptErasures kept = Objects.requireNonNull(erasures.get(plan.shard()));
                if (!plan.lostMoves().isEmpty() || !kept.covers(plan)) {
                    left.put(plan.shard(), "its best copy has changed meanwhile; run this again");
                } else if (plan.canElect()) {
                    calls.requireErasures(plan.founders(), plan.shard(), kept.erasures());
                    records.put(plan
                            .record(history, !loss.putBack(),
                                    archived.getOrDefault(plan.shard(), List.of()))
                            .signed(admin.cluster(), authority.epoch(), authority.signingKey()), plan);
                } else {
                    left.put(plan.shard(), "its best copy is not a member's; run this again once the directory serves");
                }
            }
            archive.put(List.copyOf(records.keySet()));
        } catch (CliException failure) {
            calls.found(command, nodes, List.of());
            throw failure;
        }
        calls.found(command, nodes, List.copyOf(records.keySet()));
        made.addAll(records.keySet());
        report(records.values(), ends, RecoveryRecord.name(history));
        records.keySet().forEach(record -> Objects.requireNonNull(erasures.get(record.shard())).report(terminal));
    }

    private void report(Collection<RecoveryPlan> plans, Map<Integer, Long> archivedEnds, @Nullable String name) {
        plans.forEach(plan -> report.accept(Step.of(plan, archivedEnds, name)));
        List<Integer> doubted = plans.stream()
                .filter(plan -> plan.shard() != Shards.DIRECTORY
                        && plan.chosen().commit() < plan.chosen().last().index())
                .map(RecoveryPlan::shard).toList();
        if (!doubted.isEmpty()) {
            terminal.note("The last entries of " + Names.shards(doubted) + " are not known to have committed. They are"
                    + " kept, and may hold appends whose retries were refused.");
        }
    }

    /** A log with a move that the directory has lost is of no use until that is ordered again, and may then need no recovery. */
    private List<RecoveryPlan> withoutLostMoves(List<RecoveryPlan> plans) throws InterruptedException {
        List<Change.Place> moves = plans.stream().flatMap(plan -> plan.lostMoves().stream()).toList();
        boolean orders = !moves.isEmpty() && !consent.dryRun && status.shard(Shards.DIRECTORY).serving();
        if (orders) {
            admin.awaitSpread(admin.order(moves));
            moves.forEach(move -> reordered.add(move.shard()));
            status = admin.survey();
        }
        moves.forEach(move -> left.put(move.shard(), "the directory had lost a move, which "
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

    /** Every plan is made here, so the one that is signed has passed the same checks as the one that was shown. */
    private List<RecoveryPlan> plan(List<Integer> shards, Map<Integer, Map<Integer, LogCopy>> copies,
            Map<Integer, Predicate<LogCopy>> purges) {
        List<RecoveryPlan> plans = new ArrayList<>();
        for (int shard : shards.stream().filter(this::isAgreed).toList()) {
            try {
                Map<Integer, LogCopy> own = copies.getOrDefault(shard, Map.of());
                // The other copies of the directory have been brought to the chosen one already.
                boolean isChosen = !choiceWasAsked || shard == Shards.DIRECTORY || isRefusedUnchosen(shard, own);
                RecoveryPlan plan = RecoveryPlan.of(status.topology(), status.eraTerm(), shard, own,
                        isChosen ? consent.from : List.of());
                plan.requireAfter(purges.getOrDefault(shard, _ -> false));
                plans.add(plan);
            } catch (RecoveryPlan.RefusedException refusal) {
                left.put(shard, String.valueOf(refusal.getMessage()));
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

    /** Also for the shards that an earlier run recovered, or that come back by themselves. */
    private void awaitServing(Predicate<ShardStatus> wanted) throws InterruptedException {
        Set<Integer> recovered = made.stream().map(RecoveryRecord::shard).collect(Collectors.toSet());
        Deadline stuck = new Deadline(SETTLING);
        while (!consent.dryRun) {
            status = Waiting.outlast(deadline, admin::survey);
            List<Integer> down = status.allShards().stream()
                    .filter(shard -> !shard.serving() && (recovered.contains(shard.id()) || wanted.test(shard)))
                    .map(ShardStatus::id).filter(shard -> !left.containsKey(shard)).toList();
            boolean needsOperator = down.stream().allMatch(status::needsAnOperator);
            stuck = needsOperator ? stuck : new Deadline(SETTLING);
            if (needsOperator && (Collections.disjoint(down, recovered) || !stuck.pause())) {
                down.forEach(shard -> left.put(shard,
                        "more is needed; see `hawser status`, and run this again if it says so"));
                return;
            }
            terminal.progress("Waiting for the members of " + Names.shards(down) + " to copy the log");
            if (!deadline.pause()) {
                throw CliException.failed("there are still no writes to " + Names.shards(down)
                        + "; see `hawser status`, and run this again if it says so");
            }
        }
    }

    /** A volume of the new history shows a restore that the recovery took effect. Until then it asks which history to take. */
    private void awaitArchived() throws InterruptedException {
        if (consent.dryRun || consent.withoutArchive || ArchiveSummary.of(status).location() == null) {
            return;
        }
        Flush flush = new Flush(admin, Stream.concat(made.stream().map(RecoveryRecord::shard),
                status.allShards().stream().filter(shard -> loss.concerns(shard)
                        && !status.histories(shard.leader()).of(shard.id()).equals(Id128.ZERO)).map(ShardStatus::id))
                .filter(shard -> !left.containsKey(shard)).toList());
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
