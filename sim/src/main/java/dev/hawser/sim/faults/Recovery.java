package dev.hawser.sim.faults;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.checks.WayBack;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.World;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import dev.hawser.storage.recovery.FolderScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Once faults have ended, everything must converge and serve, with no more help than the manual asks for. */
public final class Recovery {
    private static final long PATIENCE = 90 * SECOND;
    private static final long LOOK_EVERY = 100 * MILLI;
    /** How long the operator waits before vouching, so that shards which do not need it show that they do not. */
    private static final long VOUCH_AFTER = 3 * SECOND;
    private static final long BEGIN_AFTER = 30 * SECOND;

    private final Set<Boot> seenFailed = new HashSet<>();
    private final World world;
    private final Operator operator;
    private final Runnable vouch;
    private int probes;

    /** {@code vouch} is run while a shard needs everyone, and has a removed member. */
    public Recovery(World world, Operator operator, Runnable vouch) {
        this.world = world;
        this.operator = operator;
        this.vouch = vouch;
    }

    public void run() {
        await(this::unsettled);
        List<String> key = new ArrayList<>();
        String tenant = "last-tenant-" + world.scheduler.now();
        operator.createTenant(tenant, Math.min(world.shape.shards(), Limits.TENANT_SHARDS), key::add);
        await(() -> key.isEmpty() ? "an order is not applied" : null);
        ShardRange range = Objects.requireNonNull(world.history.directory().tenant(tenant)).shards();
        range.shards().forEach(shard -> serve(tenant, range, key.getFirst(), shard));
        await(this::unsettled);
        await(this::unreadable);
        world.machines().stream().filter(Machine::wasEverRotten).toList().forEach(this::rebuildOnceMended);
        world.tell(Watcher::finished);
    }

    /** Damage must go without being asked to, and for good: a rebuild of the index then finds nothing missing. */
    private void rebuildOnceMended(Machine machine) {
        if (world.history.directory().topology().node(machine.node).removed()) {
            return;
        }
        await(() -> unmended(machine));
        await(this::unsettled);
        await(() -> Objects.requireNonNull(machine.boot()).store().isIdle()
                ? null
                : machine + " does not come to rest");
        Boot before = Objects.requireNonNull(machine.boot());
        long version = before.engine().directory().version();
        List<Integer> shards = before.engine().directory().hostedShards(machine.node).stream().toList();
        List<LogPosition> ends = shards.stream().map(shard -> replica(before, shard).log().committed()).toList();
        machine.disk.clearFaults();
        machine.killAndDeleteManifest();
        Boot after = machine.start();
        if (after == null || after.engine().directory().version() < version || IntStream.range(0, shards.size())
                .anyMatch(i -> !replica(after, shards.get(i)).log().last().isAtLeast(ends.get(i))
                        || replica(after, shards.get(i)).incarnation().recoveryStatus() == RecoveryStatus.EMPTY)) {
            throw new Violation("mended for good", machine + " has lost something in a rebuild");
        }
        await(this::unsettled);
    }

    private static Replica replica(Boot boot, int shard) {
        return Objects.requireNonNull(boot.engine().replica(shard));
    }

    private static @Nullable String unmended(Machine machine) {
        Boot boot = machine.boot();
        try {
            return boot != null && !boot.store().hasDamage()
                    && FolderScan.of(machine.disk.copy().mount()).damage().isEmpty()
                            ? null
                            : machine + " has not mended its log";
        } catch (IOException e) {
            return machine + " cannot be scanned: " + e.getMessage();
        }
    }

    private void serve(String tenant, ShardRange range, String key, int shard) {
        String stream = IntStream.iterate(0, i -> i + 1).mapToObj(i -> "s" + i)
                .filter(name -> range.shardOf(name) == shard).findFirst().orElseThrow();
        Request append = new Request.Append(key, tenant, stream, 0, List.of(Event.json("last" + ++probes, "", "1")));
        await(() -> refusal(members(shard), append, false));
        await(() -> refusal(members(shard), new Request.Read(key, tenant, stream, 0, 10, false, null), true));
    }

    /** Sends a request to each, and returns a refusal unless all, or any, succeed. */
    private @Nullable String refusal(List<Boot> boots, Request request, boolean all) {
        List<Call> calls = boots.stream().map(boot -> world.call(boot, request, _ -> {})).toList();
        world.scheduler.runUntil(() -> calls.stream().allMatch(call -> call.reply() != null), 5 * SECOND);
        List<Call> failed = calls.stream().filter(call -> call.reply() == null || call.reply() instanceof Reply.Failure)
                .toList();
        return calls.isEmpty() || failed.size() >= (all ? 1 : calls.size())
                ? "not served: " + failed.stream().map(call -> call + " gives " + call.reply()).toList()
                : null;
    }

    private void await(Supplier<@Nullable String> problem) {
        long start = world.scheduler.now();
        long vouchAt = start + VOUCH_AFTER;
        for (String found = problem.get(); found != null; found = problem.get()) {
            if (world.scheduler.now() - start > PATIENCE) {
                throw new Violation("progress", found);
            }
            List.copyOf(world.machines()).forEach(this::tend);
            if (world.scheduler.now() >= vouchAt && waitsForARemovedMember()) {
                vouchAt = world.scheduler.now() + VOUCH_AFTER;
                vouch.run();
            }
            if (world.scheduler.now() - start > BEGIN_AFTER) {
                IntStream.range(0, world.shape.shards()).filter(this::cannotBegin).forEach(this::begin);
            }
            world.scheduler.run(LOOK_EVERY);
        }
    }

    /** A shard begins with every founder's vote, and below the fifth level only before it has a tenant. */
    private boolean cannotBegin(int shard) {
        Directory directory = world.history.directory();
        return world.history.log(shard).isEmpty() && (world.keys.genesis().voters(shard).stream()
                .anyMatch(node -> directory.topology().node(node).removed())
                || (!directory.awaitsFounding(shard)
                        && directory.tenants().stream().anyMatch(tenant -> tenant.shards().contains(shard))));
    }

    /** With {@code --accept-loss}, if {@code status} calls for that. */
    private void begin(int shard) {
        Salvager salvager = new Salvager(world, operator);
        List<Boot> nodes = salvager.agreed(shard, Set.copyOf(world.keys.genesis().voters(shard)));
        if (nodes == null) {
            return;
        } else if (world.history.directory().level() < Build.FOURTH_LEVEL) {
            // The command says that a recovery ends it.
            world.unwatchAll(WayBack.class);
        }
        if (salvager.recover(shard, nodes, List.of(), _ -> {}, _ -> true) != null) {
            world.scheduler.runUntil(() -> !world.history.log(shard).isEmpty(), VOUCH_AFTER);
        }
    }

    private void tend(Machine machine) {
        operator.reenrol(machine);
        Boot boot = machine.boot();
        // The last look may itself have met the damage, and no operator restarts a node in the instant that it fails.
        if (boot != null && boot.store().health() == Store.Health.FAILED && !seenFailed.add(boot)) {
            machine.kill();
        }
        // A sync that was set to fail may do so during a start, once.
        machine.start();
        if (machine.start() == null) {
            if (!machine.isRotten()) {
                throw new Violation("progress", machine + " refuses to start on an undamaged disk");
            }
            machine.wipe();
        }
    }

    private boolean waitsForARemovedMember() {
        Topology topology = world.history.directory().topology();
        return topology.shards().anyMatch(shard -> topology.placement(shard).generations().stream()
                .skip(topology.placement(shard).settled()).map(Placement.Generation::voters)
                .anyMatch(voters -> voters.stream().anyMatch(node -> topology.node(node).removed())
                        && voters.stream().filter(node -> !topology.node(node).removed() && counts(node, shard))
                                .count() < Shards.majority(voters.size())));
    }

    private boolean counts(int node, int shard) {
        Boot boot = world.machine(node).boot();
        Replica replica = boot == null ? null : boot.engine().replica(shard);
        return replica != null && replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED;
    }

    private List<Boot> members(int shard) {
        List<Integer> voters = world.history.directory().topology().placement(shard).target();
        return world.network.running().stream().filter(boot -> voters.contains(boot.node())).toList();
    }

    /** What keeps the cluster from being at rest, or null. */
    public @Nullable String unsettled() {
        Directory directory = world.history.directory();
        Topology topology = directory.topology();
        if (!operator.isIdle()) {
            return "an order is not applied";
        }
        for (NodeEntry node : topology.members()) {
            Boot boot = world.machine(node.id()).boot();
            if (boot == null || boot.store().health() != Store.Health.OK) {
                return "node " + node.id() + " is not running on a working disk";
            }
            if (boot.engine().directory().version() < world.history.log(DIRECTORY).size()) {
                return boot + " is behind on the directory";
            }
            if (boot.engine().signer().keyCertificate().rank() != node.keyFloor()
                    || node.newestRank() > node.keyFloor()) {
                return boot + " has not finished changing its key";
            }
            for (int shard = DIRECTORY; shard < topology.shardCount(); shard++) {
                String problem = unsettled(boot, shard, topology.placement(shard));
                if (problem != null) {
                    return "shard " + shard + " at " + boot + " " + problem;
                }
            }
        }
        return null;
    }

    private @Nullable String unsettled(Boot boot, int shard, Placement placement) {
        Replica replica = boot.engine().replica(shard);
        if (placement.moving()) {
            return "is still moving";
        }
        if (replica == null || !placement.hosts(boot.node())) {
            return (replica != null) == placement.hosts(boot.node()) ? null : "is not where the directory says";
        }
        if (replica.incarnation().recoveryStatus() != RecoveryStatus.RECOVERED || !replica.isLed()) {
            return "is not recovered and led";
        }
        int length = world.history.log(shard).size();
        if (replica.log().committed().index() != length || replica.log().last().index() != length) {
            return "has not converged";
        }
        return replica.log().configuration().members().stream()
                .allMatch(seat -> seat.keyFloor() == world.history.directory().keyFloor(seat.node()))
                        ? null
                        : "has not retired a key";
    }

    /** Reads every committed entry back from every replica. Damage must be repaired without being asked for. */
    private @Nullable String unreadable() {
        for (int shard = DIRECTORY; shard < world.shape.shards(); shard++) {
            for (Boot boot : members(shard)) {
                // What is trimmed was found in the archive at the time.
                List<History.Fact> log = world.history.log(shard);
                for (History.Fact fact : log.subList((int) boot.store().trims().trimmed(shard), log.size())) {
                    try {
                        Entry stored = boot.store().entry(shard, fact.entry.index());
                        if (stored == null || !stored.hash().equals(fact.entry.hash())) {
                            return boot + " does not hold " + fact;
                        }
                    } catch (DamagedException damage) {
                        return boot + " has not repaired " + fact;
                    }
                }
            }
        }
        return null;
    }
}
