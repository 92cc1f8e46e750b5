package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.Build;
import dev.hawser.engine.NodeReport;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.sim.Simulation;
import dev.hawser.sim.checks.Check;
import dev.hawser.sim.faults.Operator;
import dev.hawser.sim.faults.Recovery;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.hostile.Forger;
import dev.hawser.sim.hostile.Injector;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Network;
import dev.hawser.sim.world.Shape;
import dev.hawser.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A scripted simulation. Shard 0 is on A to E and A leads it; F and so on are the other nodes. Every check runs
 * throughout, and when the script ends the faults are lifted and the cluster must recover.
 */
final class Stage {
    static final String TENANT = "acme";
    static final String STREAM = "account";
    private static final int PLAYS = Integer.getInteger("plays", 3);
    private static final int MAX_SEEDS = Math.max(100, 33 * PLAYS);
    private static final long PATIENCE = 30 * SECOND;

    /** This seed's timing did not lead to the state that the script is about. */
    private static final class OffScript extends RuntimeException {
    }

    /** Keeps matching messages off the wire. */
    final class Dam {
        record Held(Boot from, int to, Message message) {}

        final List<Held> held = new ArrayList<>();
        private final Runnable remove;

        private Dam(Network.Filter matches) {
            remove = network.filter((from, to, message) -> !matches.passes(from, to, message)
                    || !held.add(new Held(from, to, message)));
        }

        /** What was held stays lost. */
        void remove() {
            remove.run();
        }

        /** What was held arrives late. */
        void release() {
            remove();
            List.copyOf(held).forEach(each -> deliver(each.from.machine, world.machine(each.to), each.message));
        }
    }

    final World world;
    final Network network;
    final Operator operator;
    final Forger forger;
    final List<Machine> nodes;
    final Machine a;
    final Machine b;
    final Machine c;
    final Machine d;
    final Machine e;
    String key;
    private final List<Dam> dams = new ArrayList<>();
    private boolean recovers = true;
    private int events;

    private Stage(World world) {
        this.world = world;
        network = world.network;
        operator = new Operator(world);
        forger = new Forger(world);
        nodes = Stream.concat(world.keys.genesis().voters(0).stream().map(world::machine), world.machines().stream())
                .distinct().toList();
        a = nodes.get(0);
        b = nodes.get(1);
        c = nodes.get(2);
        d = nodes.get(3);
        e = nodes.get(4);
    }

    static void play(Consumer<Stage> script) {
        play(5, 1, script);
    }

    static void play(int nodes, int shards, Consumer<Stage> script) {
        play(Shape.plain(nodes, 5, shards), script);
    }

    static void play(Shape shape, Consumer<Stage> script) {
        play(PLAYS, shape, script);
    }

    /** In an old cluster that was upgraded with a full stop, and has yet to raise its level. */
    static void playAtFirstLevel(Consumer<Stage> script) {
        play(PLAYS, Shape.plain(5, 5, 1), Build.FIRST_LEVEL, script);
    }

    static void playAtLevel(int level, Shape shape, Consumer<Stage> script) {
        play(PLAYS, shape, level, script);
    }

    /** Plays it with several seeds. With {@code -Dtrace=true} it prints all that happens, and {@code -Dplays=N} tries more. */
    static void play(int plays, Shape shape, Consumer<Stage> script) {
        play(plays, shape, Build.CURRENT.newestLevel(), script);
    }

    static void play(int plays, Shape shape, int level, Consumer<Stage> script) {
        int played = 0;
        for (int seed = 1; seed <= MAX_SEEDS && played < plays; seed++) {
            World world = new World(new Dice(seed), shape, Boolean.getBoolean("trace") ? System.out::println : null);
            Simulation.Result result = Simulation.judge(seed, world,
                    () -> new Stage(world).perform(level, script));
            if (result.failure() == null) {
                played++;
            } else if (!(result.failure() instanceof OffScript)) {
                throw new AssertionError("seed " + seed + ": " + result.failure() + "\n" + result.state(),
                        result.failure());
            }
        }
        assertEquals(plays, played, "seeds that followed the script");
    }

    private void perform(int level, Consumer<Stage> script) {
        nodes.forEach(Machine::start);
        if (level > Build.FIRST_LEVEL) {
            operator.raiseLevel(level);
        }
        operator.createTenant(TENANT, 1, issued -> key = issued);
        until("the tenant exists", () -> key != null && world.history.directory().newestPendingHead() == null);
        settle();
        commit();
        settle();
        if (world.shape.leaderRate() == 0) {
            until("A leads", () -> replica(a).takesProposals());
        }
        script.accept(this);
        if (recovers) {
            dams.forEach(Dam::remove);
            network.heal();
            for (Machine machine : world.machines()) {
                machine.stallDisk(false);
                if (machine.boot() != null) {
                    machine.boot().pause(false);
                }
            }
            recover();
        }
    }

    void recover() {
        new Recovery(world, operator, () -> {}).run();
    }

    /** As {@code node vouch --accept-loss} does. */
    RecoveryRecord acceptLoss(int shard) {
        if (shard == Shards.DIRECTORY && world.history.keptAtLoss(shard) < 0) {
            world.history.acceptLoss(shard, world.history.log(shard).size());
        }
        RecoveryRecord record = new Salvager(world, operator).recover(shard);
        assertNotNull(record, "the recovery is refused");
        return record;
    }

    /** For a script whose right outcome is a shard that stays down. */
    void endsDown() {
        recovers = false;
    }

    /** For a script that goes past the promises. The cluster must still recover. */
    void endChecks() {
        world.unwatchAll(Check.class);
    }

    /** Skips this seed unless the timing went as the script needs. */
    void assume(boolean onScript) {
        if (!onScript) {
            throw new OffScript();
        }
    }

    void settle() {
        Recovery recovery = new Recovery(world, operator, () -> {});
        for (long waited = 0; recovery.unsettled() != null; waited += 20 * MILLI) {
            assertTrue(waited < PATIENCE, recovery.unsettled());
            run(20 * MILLI);
        }
        run(50 * MILLI);
    }

    void run(long nanos) {
        world.scheduler.run(nanos);
    }

    void until(String what, BooleanSupplier condition) {
        within(PATIENCE, what, condition);
    }

    void within(long nanos, String what, BooleanSupplier condition) {
        assertTrue(world.scheduler.runUntil(condition, nanos), "in time, " + what);
    }

    void never(long nanos, String what, BooleanSupplier condition) {
        assertFalse(world.scheduler.runUntil(condition, nanos), what);
    }

    void untilReached(Landmark landmark) {
        long before = world.timesReached(landmark);
        until(landmark.name(), () -> world.timesReached(landmark) > before);
    }

    /** Of shard 0; null if the node is down or has none. */
    Replica replica(Machine machine) {
        return machine.boot() == null ? null : machine.boot().engine().replica(0);
    }

    LogPosition last(Machine machine) {
        return replica(machine).log().last();
    }

    long committed(Machine machine) {
        return replica(machine).log().committed().index();
    }

    boolean anyLeads(Machine... machines) {
        return Stream.of(machines).anyMatch(machine -> replica(machine) != null && replica(machine).leads());
    }

    /** Waits for one of these to take appends. */
    Machine leader(List<Machine> among) {
        Predicate<Machine> ready = machine -> replica(machine) != null && replica(machine).takesProposals();
        until("one of " + among + " leads", () -> among.stream().anyMatch(ready));
        return among.stream().filter(ready).findFirst().orElseThrow();
    }

    /** Pauses the process for 50 ms in every 90, as a host that throttles it would. */
    void stutter(Machine machine, int pauses) {
        for (int i = 0; i < pauses; i++) {
            machine.boot().pause(true);
            run(50 * MILLI);
            machine.boot().pause(false);
            run(40 * MILLI);
        }
    }

    /** Cuts these off from all the others. */
    void isolate(Machine... side) {
        network.partition(List.of(side), allBut(side));
    }

    List<Machine> allBut(Machine... machines) {
        return world.machines().stream().filter(machine -> !List.of(machines).contains(machine)).toList();
    }

    Dam dam(Network.Filter matches) {
        dams.add(new Dam(matches));
        return dams.getLast();
    }

    /** Holds shard 0's messages of one type on their way to these nodes. */
    Dam dam(Class<? extends Message.ForShard> type, Machine... to) {
        return dam((_, node, message) -> type.isInstance(message) && type.cast(message).shard() == 0
                && ids(to).contains(node));
    }

    static List<Integer> ids(Machine... machines) {
        return Stream.of(machines).map(machine -> machine.node).toList();
    }

    static Peer peer(Signer signer) {
        return new Peer(signer.keyCertificate().node(), signer.keyCertificate().rank());
    }

    void deliver(Machine from, Machine to, Message message) {
        if (to.boot() != null) {
            network.deliver(peer(from.signer()), to.boot(), forger.frame(message));
        }
    }

    /** The frame must be counted under this reason and sender, and change no field of any replica. */
    void assertRejected(Rejection reason, Signer from, Machine to, byte[] frame) {
        assertEquals(new Injector.Verdict(reason, null),
                new Injector(world, to.boot()).inject(peer(from), frame, () -> "the frame"));
    }

    void assertRejected(Rejection reason, Signer from, Machine to, Message message) {
        assertRejected(reason, from, to, forger.frame(message));
    }

    Request.Append newAppend(long expectedVersion, int bytes) {
        byte[] data = new byte[bytes];
        world.dice.nextBytes(data);
        return new Request.Append(key, TENANT, STREAM, expectedVersion,
                List.of(Event.binary("e" + ++events, "", data)));
    }

    Request.Append newAppend() {
        return newAppend(Request.Append.ANY_VERSION, 200);
    }

    /** A fresh read if the token is null. */
    Request.Read newRead(String token) {
        return new Request.Read(key, TENANT, STREAM, 0, Limits.PAGE_EVENTS, false, token);
    }

    Call send(Machine to, Request request) {
        return world.call(to.boot(), request, _ -> {});
    }

    Reply await(Call call) {
        until(call + " is answered", () -> call.reply() != null);
        return call.reply();
    }

    Reply ask(Machine to, Request request) {
        return await(send(to, request));
    }

    /** Retries at whoever leads, as a client would. */
    Reply.Appended commit(List<Machine> among, Request.Append append) {
        return retry(Reply.Appended.class, () -> ask(leader(among), append));
    }

    Reply.Appended commit(Machine... among) {
        return commit(among.length == 0 ? world.machines() : List.of(among), newAppend());
    }

    /** Retries until the replica serves the read. */
    Reply.Page read(Machine at, String token) {
        return retry(Reply.Page.class, () -> ask(at, newRead(token)));
    }

    private <T extends Reply> T retry(Class<T> success, Supplier<Reply> attempt) {
        long deadline = world.scheduler.now() + PATIENCE;
        Reply reply = attempt.get();
        while (!success.isInstance(reply) && world.scheduler.now() < deadline) {
            run(100 * MILLI);
            reply = attempt.get();
        }
        return assertInstanceOf(success, reply, reply.toString());
    }

    static Reply.Failure assertRefused(Reply reply, ErrorCode... codes) {
        Reply.Failure failure = assertInstanceOf(Reply.Failure.class, reply);
        assertTrue(List.of(codes).contains(failure.code()), failure.toString());
        return failure;
    }

    NodeReport report(Machine machine) {
        CompletableFuture<NodeReport> report = machine.boot().engine().report();
        until("the node reports", report::isDone);
        return report.join();
    }

    /** Rotates the nodes' keys, and waits until shard 0's log has retired the old ones. */
    void rotate(Machine... machines) {
        Map<Integer, Long> old = Stream.of(machines)
                .collect(
                        Collectors.toMap(machine -> machine.node, machine -> machine.signer().keyCertificate().rank()));
        operator.rotateKeys(ids(machines));
        until("the old keys are retired", () -> world.history.configuration(0).members().stream()
                .allMatch(seat -> seat.keyFloor() > old.getOrDefault(seat.node(), -1L)));
    }

    void moveAndWait(Machine... to) {
        operator.move(0, ids(to));
        untilMoved(to);
    }

    void untilMoved(Machine... to) {
        until("the move settles",
                () -> world.history.directory().topology().placement(0).current().equals(ids(to)));
    }

    void flipBits(Machine machine, List<Spot> spots) {
        assume(!spots.isEmpty());
        machine.markRotten();
        spots.forEach(spot -> machine.disk.flipBit(spot.file(), spot.offset(), 3));
    }
}
