package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
import dev.hawser.archive.purge.LaterErasures;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.Build;
import dev.hawser.engine.recovery.RecoveryPlan;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.KeptRemoval;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The erasures and expiries that the archive has past a plan's copy. The founders store them before they get the recovery, and answer nobody until
 * the shard has made them again. So no erased stream can be read in between, even if the command is interrupted.
 */
record KeptErasures(RecoveryPlan plan, List<KeptRemoval> erasures) {
    /** One node's word will do for finding none. An erasure cannot be undone, so it takes as many as a majority of the shard. */
    static KeptErasures find(Admin admin, ClusterStatus status, RecoveryPlan plan, Consumer<String> damage) {
        RecoveryArchive archive = new RecoveryArchive(admin, status);
        long served = archive.served(plan);
        LaterErasures.Found first = archive.laterErasures(plan.chosen(), served);
        if (!first.damage().isEmpty()) {
            damage.accept("a later certificate of " + Names.shards(List.of(plan.shard())) + " fails its check: "
                    + first.damage());
        }
        String unkept = archive.unkeptErasures(plan);
        if (!unkept.isEmpty()) {
            damage.accept("in " + Names.shards(List.of(plan.shard())) + " " + Terminal.printable(unkept));
        }
        if (first.removals().isEmpty()) {
            return new KeptErasures(plan, List.of());
        }
        int needed = Shards.majority(plan.placement().current().size());
        Collection<Set<KeptRemoval>> readings = archive.laterErasures(plan.chosen(), served, plan.founders());
        if (readings.size() < needed) {
            throw CliException.failed("fewer than " + needed + " nodes can read the later erasures of "
                    + Names.shards(List.of(plan.shard())));
        }
        return new KeptErasures(plan, readings.stream().flatMap(Set::stream).distinct()
                .filter(erasure -> readings.stream().filter(each -> each.contains(erasure)).count() >= needed)
                .toList());
    }

    /** Whether a later plan's copy has all that was not searched. */
    boolean covers(RecoveryPlan later) {
        return later.chosen().madeIn().equals(plan.chosen().madeIn())
                && later.chosen().last().index() >= plan.chosen().commit();
    }

    void report(Terminal terminal) {
        report(plan.shard(), erasures, terminal);
    }

    static void report(int shard, List<KeptRemoval> erasures, Terminal terminal) {
        int streams = (int) erasures.stream().filter(KeptRemoval::isErasure).count();
        List<String> kept = new ArrayList<>();
        if (streams > 0) {
            kept.add(Names.count(streams, "erasure"));
        }
        if (streams < erasures.size()) {
            kept.add("the expiries");
        }
        if (!kept.isEmpty()) {
            terminal.note("Kept from the archive: " + String.join(" and ", kept) + " in "
                    + Names.shards(List.of(shard)) + ".");
        }
    }

    /** Also for those that an earlier run handed over, but not for the shards that are left down. */
    static void await(Admin admin, ClusterStatus status, Set<Integer> down, Deadline deadline, Terminal terminal)
            throws InterruptedException {
        List<Integer> nodes = status.reports().values().stream()
                .filter(node -> node.version().newestLevel() >= Build.FIFTH_LEVEL).map(NodeStatus::node).toList();
        while (true) {
            List<Integer> lacking = new RecoveryCalls(admin).lackingErasures(nodes).stream()
                    .filter(shard -> !down.contains(shard) && status.shard(shard).serving()).toList();
            if (lacking.isEmpty()) {
                return;
            }
            terminal.progress("Waiting for the kept erasures of " + Names.shards(lacking));
            if (status.level() < Build.FOURTH_LEVEL || !deadline.pause()) {
                throw CliException.failed("the recovery stands, but nobody is served by " + Names.shards(lacking)
                        + " until its erasures are made again; "
                        + (status.level() < Build.FOURTH_LEVEL
                                ? "run `hawser cluster upgrade`"
                                : "see `hawser status`"));
            }
        }
    }
}
