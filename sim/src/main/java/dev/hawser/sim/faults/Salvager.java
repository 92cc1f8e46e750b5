package dev.hawser.sim.faults;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.LossConsent;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.LaterOrders;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.LastPurge;
import dev.hawser.archive.purge.LaterErasures;
import dev.hawser.archive.purge.UnkeptErasures;
import dev.hawser.directory.Directory;
import dev.hawser.directory.Protections;
import dev.hawser.directory.placement.RosterEntries;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.NodeOrders;
import dev.hawser.directory.topology.SilentNodes;
import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.recovery.DirectoryChoice;
import dev.hawser.engine.recovery.DirectoryCopy;
import dev.hawser.engine.recovery.HeldCopy;
import dev.hawser.engine.recovery.LogCopy;
import dev.hawser.engine.recovery.RecoveryPlan;
import dev.hawser.engine.recovery.RecoverySteps;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.restore.EraChoice;
import dev.hawser.restore.RestoreException;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Scheduler;
import dev.hawser.sim.world.World;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Recovers a shard as {@code node vouch --accept-loss} does, among the nodes that run. Time passes in each call. */
public final class Salvager {
    private static final long PATIENCE = 20 * Scheduler.SECOND;

    private final World world;
    private final Operator operator;
    private final boolean putBack;
    private final List<Integer> from;
    /** Null for {@code --without-archive} beside a store that is down. */
    private @Nullable Catalog catalog;
    private boolean metAPurge;
    private boolean waivedErasures;

    public Salvager(World world, Operator operator) {
        this(world, operator, false, List.of());
    }

    /** With the command's {@code --put-back} and {@code --from}. */
    public Salvager(World world, Operator operator, boolean putBack, List<Integer> from) {
        this.putBack = putBack;
        this.from = from;
        this.world = world;
        this.operator = operator;
    }

    /** From now on it heeds the archive's purges, and keeps its erasures and a put-back's protections. */
    public Salvager heeding(Catalog archive) {
        catalog = archive;
        return this;
    }

    /** Whether the command would have said that it cannot keep some erasures, and the operator went on. */
    boolean hasWaivedErasures() {
        return waivedErasures;
    }

    /** Whether it has refused a copy from before the last purge. Only a restore is left then. */
    boolean hasMetAPurge() {
        return metAPurge;
    }

    /** Returns null if the command would have refused, or a node failed it. */
    public @Nullable RecoveryRecord recover(int shard) {
        return recover(shard, inReach(), List.of(), _ -> {}, _ -> true);
    }

    /** The shard's records, as the node with the best copy of the directory gives them to the command. */
    public List<RecoveryRecord> archived(Catalog archive, int shard) {
        return gate(archive).recoveries(archive.recoveries(shard).stream());
    }

    private StoreGate gate(Catalog archive) {
        Directory best = Survey.bestDirectory(inReach());
        return new StoreGate(archive, best, new Proofs(best), _ -> {});
    }

    /** As the command begins: the nodes that answer, or null if what they say calls for no recovery, or forbids one. */
    public @Nullable List<Boot> agreed(int shard, Set<Integer> named) {
        List<Boot> running = List.copyOf(world.network.running());
        ClusterStatus status = new Survey(world).look(running);
        LossConsent consent = new LossConsent(named, Set.copyOf(stopped()), putBack);
        String objection = consent.asksToRecover(status, status.shard(shard))
                ? consent.objection(status, status.shard(shard))
                : "it needs none";
        if (objection != null) {
            world.trace(() -> "operator: shard " + shard + " is not recovered, since " + objection);
            return null;
        }
        return running.stream().filter(boot -> status.reports().containsKey(boot.node())).toList();
    }

    /**
     * What the command does before it recovers the directory: one node applies the archive's orders, unless this is a put-back, and every
     * node is brought to the best copy. Returns whether it could. Some nodes may have restarted.
     */
    public boolean prepareDirectory(List<Boot> nodes, Catalog archive) {
        if (!putBack) {
            try {
                List<Delta> deltas = EraChoice.deltas(archive, world.cluster());
                ask(nodes.stream().max(Comparator.comparingLong(boot -> boot.engine().directory().version())).stream()
                        .toList(), steps -> {
                            steps.takeArchived(deltas);
                            return true;
                        });
            } catch (RestoreException fork) {
                world.trace(() -> "operator: the archive's orders are not taken: " + fork.getMessage());
            }
        }
        Map<Integer, DirectoryCopy> copies = ask(nodes, RecoverySteps::directoryCopy);
        try {
            Integer source = copies.size() < nodes.size() ? null : DirectoryChoice.best(copies, from);
            return source != null && align(copies, nodes.stream().filter(boot -> boot.node() == source).findFirst()
                    .orElseThrow().engine().directory());
        } catch (RecoveryPlan.RefusedException refusal) {
            world.trace(() -> "operator: the directory is not recovered, since " + refusal.getMessage());
            return false;
        }
    }

    private boolean align(Map<Integer, DirectoryCopy> copies, Directory best) {
        LogPosition end = best.position();
        copies.forEach((node, copy) -> {
            if (!best.hasApplied(Shards.DIRECTORY, copy.position())) {
                world.machine(node).giveUpDirectory(end, 0);
            } else if (!best.hasApplied(Shards.DIRECTORY, copy.pin())) {
                world.machine(node).giveUpDirectory(end, Machine.WHOLE_COPY);
            }
        });
        return world.scheduler.runUntil(() -> copies.keySet().stream().map(node -> world.machine(node).boot())
                .allMatch(boot -> boot != null && boot.engine().directory().version() >= end.index()), PATIENCE);
    }

    public List<Boot> inReach() {
        return world.network.running().stream().filter(boot -> !boot.isPaused()).toList();
    }

    /**
     * The same among some nodes.
     *
     * @param archived the shard's records that the archive has
     * @param signed is told of the record before any node is
     * @param handed the nodes that get the record before the command dies
     */
    public @Nullable RecoveryRecord recover(int shard, List<Boot> nodes, List<RecoveryRecord> archived,
            Consumer<RecoveryRecord> signed, Predicate<Boot> handed) {
        boolean mayLackOrders = shard == Shards.DIRECTORY
                || nodes.stream().noneMatch(boot -> boot.leads(Shards.DIRECTORY));
        Directory best = Survey.bestDirectory(nodes);
        NodeOrders applied = RosterEntries.appliedIn(best.audit());
        if (mayLackOrders
                && (operator.roster().hasGivenUp(applied) || !SilentNodes
                        .of(best.topology(), operator.roster(), nodes.stream().map(Boot::node).toList(), stopped())
                        .isEmpty())) {
            world.trace(() -> "operator: shard " + shard + " is not recovered, since other nodes may serve it");
            return null;
        }
        if (shard == Shards.DIRECTORY) {
            operator.recoverFrom(applied);
            keepProtections(nodes, best);
        }
        long command = world.dice.nextLong();
        RecoveryPlan plan = plan(shard, nodes, recoveries -> recoveries.copies(Set.of(shard)));
        if (plan == null) {
            return null;
        }
        List<KeptRemoval> erasures = laterErasures(plan);
        if (!plan.canElect()) {
            Change.Recall reseating = plan.reseating();
            operator.order(reseating);
            world.scheduler.runUntil(() -> nodes.stream()
                    .allMatch(boot -> boot.engine().directory().settledGeneration(shard) > reseating.replaces()),
                    PATIENCE);
        }
        plan = plan(shard, nodes, recoveries -> recoveries.halt(command, Set.of(shard)));
        if (plan == null || !plan.canElect()) {
            ask(nodes, recoveries -> recoveries.found(command, List.of()));
            return null;
        }
        if (!erasures.isEmpty()) {
            plan.founders().forEach(node -> world.machine(node).require(
                    engine -> engine.recover(steps -> steps.keepErasures(shard, erasures)).thenCompose(kept -> kept)));
        }
        int authority = topology(nodes).authorities().size() - 1;
        RecoveryRecord record = plan.record(Id128.random(world.dice), !putBack, archived).signed(world.cluster(),
                authority,
                world.keys.authority(authority));
        world.trace(() -> "operator: recover shard " + shard + " from " + record.from() + " on " + record.founders());
        signed.accept(record);
        ask(nodes.stream().filter(handed).toList(), recoveries -> recoveries.found(command, List.of(record)));
        return record;
    }

    private void keepProtections(List<Boot> nodes, Directory best) {
        List<Change> lacking = putBack && catalog != null ? LaterOrders.of(catalog, best).protections() : List.of();
        List<byte[]> orders = Protections.inOrders(lacking, best.version(), () -> Id128.random(world.dice)).entrySet()
                .stream()
                .map(order -> operator.sign(new SignedCommand(order.getKey(), "operator", 0, order.getValue())))
                .toList();
        if (!orders.isEmpty()) {
            nodes.forEach(boot -> boot.machine.require(engine -> {
                engine.requireOrders(orders);
                return new CompletableFuture<>();
            }));
        }
    }

    /** The operator knows the forged objects, and lets the command pass them. */
    private List<KeptRemoval> laterErasures(RecoveryPlan plan) {
        if (catalog == null || plan.shard() == Shards.DIRECTORY) {
            return List.of();
        }
        StoreGate gate = gate(catalog);
        if (!gate.certificates(plan.shard()).allMatch(gate::isInForce)) {
            String unkept = unkept(plan);
            world.trace(() -> "operator: goes on beside retired keys. " + unkept);
            waivedErasures |= !unkept.isEmpty();
        }
        return found(plan).removals();
    }

    /** Why the command would not recover the shard without {@code --without-archive}, as erasures may be lost; or empty. */
    public String doubt(int shard) {
        RecoveryPlan plan = Objects.requireNonNull(plan(shard, inReach(), steps -> steps.copies(Set.of(shard))));
        return found(plan).damage() + unkept(plan);
    }

    private LaterErasures search(int shard) {
        Catalog archive = Objects.requireNonNull(catalog);
        return new LaterErasures(new ShardObjects(archive.store(), world.cluster(), shard), gate(archive),
                world.history.directory().eras(), 1);
    }

    private LaterErasures.Found found(RecoveryPlan plan) {
        HeldCopy held = held(plan);
        return search(plan.shard())
                .after(plan.chosen().asChosen(held == null ? Long.MAX_VALUE : held.served(plan.chosen())));
    }

    private String unkept(RecoveryPlan plan) {
        HeldCopy held = held(plan);
        return held == null
                ? ""
                : new UnkeptErasures(search(plan.shard()), plan.chosen().asChosen(held.served(plan.chosen())), held)
                        .find();
    }

    /** Null if its node has just stopped. */
    private @Nullable HeldCopy held(RecoveryPlan plan) {
        Boot holder = world.machine(plan.source()).boot();
        return holder == null
                ? null
                : new HeldCopy(holder.engine().histories(), holder.engine().directory(), plan.shard(),
                        answer -> world.scheduler.runUntil(answer::isDone, PATIENCE) && answer.join());
    }

    private void requireAfterPurges(RecoveryPlan plan) throws RecoveryPlan.RefusedException {
        if (catalog != null && plan.shard() != Shards.DIRECTORY) {
            Optional<LastPurge> purge = new LastPurge.Search(
                    new ShardObjects(catalog.store(), world.cluster(), plan.shard()), gate(catalog),
                    world.history.directory().eras()).find();
            metAPurge = purge.isPresent() && plan.chosen().isBefore(purge.get());
            plan.requireAfter(_ -> metAPurge);
        }
    }

    private @Nullable RecoveryPlan plan(int shard, List<Boot> nodes, Function<RecoverySteps, List<LogCopy>> step) {
        Map<Integer, List<LogCopy>> answers = ask(nodes, step);
        Map<Integer, LogCopy> copies = new TreeMap<>();
        answers.forEach((node, given) -> given.forEach(copy -> copies.put(node, copy)));
        try {
            if (answers.size() < nodes.size()) {
                return null;
            }
            RecoveryPlan plan = RecoveryPlan.of(topology(nodes), world.history.directory().eras().term(), shard, copies,
                    from);
            requireAfterPurges(plan);
            return plan;
        } catch (RecoveryPlan.RefusedException refusal) {
            world.trace(() -> "operator: shard " + shard + " is not recovered, since " + refusal.getMessage());
            return null;
        }
    }

    /** The operator knows which machines are off, and names them with {@code --gone}. */
    private List<Integer> stopped() {
        return world.machines().stream().filter(machine -> machine.boot() == null).map(machine -> machine.node)
                .toList();
    }

    private static Topology topology(List<Boot> nodes) {
        return Survey.bestDirectory(nodes).topology();
    }

    private <T> Map<Integer, T> ask(List<Boot> nodes, Function<RecoverySteps, T> step) {
        return new Survey(world).ask(nodes, engine -> engine.recover(step), PATIENCE);
    }
}
