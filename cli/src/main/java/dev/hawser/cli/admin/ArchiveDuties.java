package dev.hawser.cli.admin;

import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.admin.pki.LastArchiveFile;
import dev.hawser.archive.catalog.LaterOrders;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.Build;
import dev.hawser.engine.recovery.LogCopy;
import dev.hawser.engine.recovery.RecoveryPlan;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** What a recovery must learn from the archive and leave in it, and how much of that {@code --without-archive} waives. */
final class ArchiveDuties {
    private static final int SEARCHES_AT_ONCE = 16;
    private static final String NO_ANSWER = "the store does not answer, or the archive has left it";

    private final Supplier<Admin> admin;
    private final Supplier<ClusterStatus> status;
    private final Terminal terminal;
    private final boolean withoutArchive;
    private boolean storeIsSilent;
    private boolean isReadable = true;

    /** The recovery may reconnect, and looks at the cluster again and again. */
    ArchiveDuties(Supplier<Admin> admin, Supplier<ClusterStatus> status, Terminal terminal, boolean withoutArchive) {
        this.admin = admin;
        this.status = status;
        this.terminal = terminal;
        this.withoutArchive = withoutArchive;
    }

    private RecoveryArchive archive() {
        return new RecoveryArchive(admin.get(), status.get());
    }

    private @Nullable ArchiveLocation place() {
        return ArchiveSummary.of(status.get()).location();
    }

    /** What a store that answers shows is heeded, whatever the operator would do without it. */
    private boolean isSkipped() {
        if (!storeIsSilent && withoutArchive && !archive().answers()) {
            storeIsSilent = true;
            isReadable = archive().canBeRead();
        }
        return storeIsSilent;
    }

    /** A place that the archive has left is no answer, but its purges, erasures and holds are heeded. */
    private boolean showsNothing() {
        return isSkipped() && !isReadable;
    }

    private <T> T require(Function<RecoveryArchive, T> step) {
        try {
            return step.apply(archive());
        } catch (CliException failure) {
            throw storeIsDown(failure.getMessage());
        }
    }

    /** A place that the archive has left may be half deleted, and must not stop what {@code --without-archive} allows. */
    private <T> T heed(Function<RecoveryArchive, T> step, T nothing) {
        try {
            return require(step);
        } catch (CliException failure) {
            if (!storeIsSilent) {
                throw failure;
            }
            return nothing;
        }
    }

    private static CliException storeIsDown(@Nullable String why) {
        return CliException.failed("the recovery must reach the archive first, and " + why
                + ". Mend the store and run this again. Or add --without-archive: until `hawser archive flush` then succeeds,"
                + " a restore may bring back what was given up");
    }

    Map<Integer, List<RecoveryRecord>> recoveries(List<Integer> shards) {
        return isSkipped() || shards.isEmpty() ? Map.of() : require(archive -> archive.known(shards));
    }

    Map<Integer, Predicate<LogCopy>> purges(List<Integer> shards) {
        return showsNothing() ? Map.of() : heed(archive -> archive.purges(shards), Map.of());
    }

    Map<Integer, Long> ends(List<Integer> shards) {
        return isSkipped() ? Map.of() : archive().ends(shards);
    }

    void put(List<RecoveryRecord> records) {
        if (!withoutArchive) {
            var _ = require(archive -> {
                archive.put(records);
                return records;
            });
        }
    }

    LaterOrders laterOrders() {
        return whyUnread() == null ? heed(RecoveryArchive::laterOrders, LaterOrders.NONE) : LaterOrders.NONE;
    }

    private boolean hasEarlierRelease() {
        return status.get().reports().values().stream()
                .anyMatch(node -> node.version().newestLevel() < Build.FIFTH_LEVEL);
    }

    private @Nullable String whyUnread() {
        if (hasEarlierRelease()) {
            return "some nodes run an earlier release";
        }
        return place() == null || showsNothing() ? "no archive is used" : null;
    }

    /** A place that the archive has left may look whole, and would pass every check that follows. */
    void requireLastPlace(LaterOrders later) throws IOException {
        LastArchiveFile file = admin.get().secrets().lastArchive(admin.get().cluster());
        ArchiveLocation last = file.load();
        ArchiveLocation known = place();
        if (last == null || last.isSamePlaceAs(known)
                || (!isSkipped() && later.places().stream().anyMatch(last::isSamePlaceAs))) {
            return;
        }
        String lacks = "the archive was last set to " + last + ", and the nodes' directory "
                + (known == null ? "knows of none" : "has it at " + known + ", which lacks that order");
        if (!withoutArchive) {
            throw CliException.failed("nothing was recovered, since " + lacks + ". Later holds, revocations and purges"
                    + " would be missed. "
                    + (known == null ? "Restore the cluster from it" : "Make the old place a copy of the new one")
                    + ", or add --without-archive. If that `archive set` never took effect, delete " + file.path());
        }
        terminal.note(
                "hawser: " + lacks + ". Repeat `hawser archive set`, and every later hold, revocation and removal.");
    }

    /** The archive gets each order within seconds, so with it hardly any move or revocation is given up. */
    void takeOrders() {
        String trouble = isSkipped() || place() == null ? "no archive is used" : archive().takeOrders();
        if (!trouble.isEmpty()) {
            terminal.note("Orders that no running node has are lost, since " + trouble
                    + ". Check with `hawser audit` that your last revocations are in force.");
        }
    }

    KeptProtections keepProtections() {
        String unread = whyUnread();
        LaterOrders later = laterOrders();
        if (!later.damage().isEmpty() && !withoutArchive) {
            throw storeIsDown(later.damage());
        } else if (unread != null || storeIsSilent || !later.damage().isEmpty()) {
            terminal.note("hawser: holds and revocations from after the copies may be lost, since "
                    + Objects.requireNonNullElse(unread, storeIsSilent ? NO_ANSWER : later.damage())
                    + ". Repeat them first.");
        }
        return KeptProtections.handOver(admin.get(), status.get(), later.protections(), terminal);
    }

    /** By shard, for each plan. Only an earlier release is judged by the archive's {@link #ends}. */
    Map<Integer, KeptErasures> erasures(List<RecoveryPlan> plans, Map<Integer, Long> ends) {
        if (isSkipped() && place() != null && plans.stream().anyMatch(plan -> plan.shard() != Shards.DIRECTORY)) {
            mayLoseErasures(NO_ANSWER);
        }
        Queue<String> doubts = new ConcurrentLinkedQueue<>();
        Map<Integer, KeptErasures> found = plans.stream()
                .gather(Gatherers.mapConcurrent(SEARCHES_AT_ONCE,
                        plan -> erasures(plan, ends.getOrDefault(plan.shard(), 0L), doubts::add)))
                .collect(Collectors.toMap(kept -> kept.plan().shard(), kept -> kept));
        doubts.forEach(this::mayLoseErasures);
        return found;
    }

    private void mayLoseErasures(String why) {
        if (!withoutArchive) {
            throw storeIsDown(why);
        }
        terminal.note("hawser: erasures may be lost, since " + why + ". Repeat those from after the copies.");
    }

    private KeptErasures erasures(RecoveryPlan plan, long archivedEnd, Consumer<String> doubts) {
        KeptErasures none = new KeptErasures(plan, List.of());
        if (plan.shard() == Shards.DIRECTORY || place() == null || !isReadable) {
            return none;
        } else if (!hasEarlierRelease()) {
            try {
                return KeptErasures.find(admin.get(), status.get(), plan, doubts);
            } catch (CliException failure) {
                doubts.accept(String.valueOf(failure.getMessage()));
            }
        } else if (archivedEnd > plan.chosen().commit() && status.get().level() >= Build.FOURTH_LEVEL) {
            doubts.accept("some nodes run an earlier release, which cannot keep the later erasures of "
                    + Names.shards(List.of(plan.shard())) + " (start this release on them)");
        }
        return none;
    }
}
