package dev.hawser.sim.faults;

import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import dev.hawser.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

/**
 * Grows a cluster of one or two nodes, and then keeps changing the size of its shards. Meanwhile members go without entries or
 * acks for a while, and the founders are put back from copies of their first days. Heartbeats always pass: a copy that
 * knows of no peer, and hears none, cannot tell that it is old.
 */
public final class Resizer {
    private static final int NODES = 5;
    private static final long PATIENCE = 60 * SECOND;

    private final World world;
    private final Dice dice;
    private final Operator operator;
    private final Clients clients;
    private final List<Runnable> starvations = new ArrayList<>();

    public Resizer(World world, Operator operator, Clients clients) {
        this.world = world;
        this.operator = operator;
        this.clients = clients;
        dice = world.dice;
    }

    public void run() {
        List<Machine> founders = List.copyOf(world.machines());
        // Some copies are from the middle of the growth.
        int copiedAt = dice.among(founders.size(), founders.size(), NODES);
        List<Runnable> putBacks = new ArrayList<>();
        for (int nodes = founders.size(); nodes < NODES; nodes++) {
            if (nodes == copiedAt) {
                founders.forEach(machine -> putBacks.add(copy(machine)));
            }
            operator.addNode();
            await(operator::isIdle);
        }
        IntStream.range(DIRECTORY, world.shape.shards()).forEach(shard -> resize(shard, NODES));
        if (putBacks.isEmpty()) {
            world.scheduler.run(dice.spread(MILLI, 100 * MILLI));
            founders.forEach(machine -> putBacks.add(copy(machine)));
        }
        await(() -> operator.isIdle() && IntStream.range(DIRECTORY, world.shape.shards())
                .allMatch(shard -> world.history.configuration(shard).voters().size() == NODES));
        world.scheduler.run(dice.spread(MILLI, 4 * SECOND));
        putBacks.forEach(Runnable::run);
        founders.forEach(Machine::start);
        starveFor(dice.spread(SECOND, 6 * SECOND), () -> {});
        Recovery recovery = new Recovery(world, operator, () -> {});
        clients.stop();
        await(() -> recovery.unsettled() == null);
        clients.resume(40 * MILLI);
        replaceALeaderInMidCopy(dice.nextInt(world.shape.shards()));
        starveFor(6 * SECOND, () -> {
            int shard = dice.nextInt(world.shape.shards());
            if (operator.isIdle() && world.history.configuration(shard).generation() == world.history.directory()
                    .orderedGeneration(shard)) {
                resize(shard, world.history.configuration(shard).voters().size() < NODES ? NODES : dice.among(2, 3));
            }
        });
    }

    /** Nothing commits for a while. One member takes the first entries as they come, and another copies more of them later. */
    private void replaceALeaderInMidCopy(int shard) {
        Boot leader = world.network.running().stream().filter(boot -> boot.leads(shard)).findFirst().orElseThrow();
        List<Machine> others = dice
                .shuffled(world.machines().stream().filter(each -> !each.equals(leader.machine)).toList());
        Set<Integer> fed = new HashSet<>();
        Runnable end = world.network.filter((_, to, message) -> carriesEntries(message)
                ? fed.contains(to)
                : !(message instanceof Message.Ack ack) || (ack.resendAfter() >= 0 && to == leader.node()));
        for (Machine member : others.subList(0, 2)) {
            fed.clear();
            fed.add(member.node);
            IntStream.range(0, dice.nextInt(1, 12)).forEach(_ -> clients.burst(leader));
            world.scheduler.run(dice.nextLong(600 * MILLI));
        }
        List<Machine> gone = List.of(leader.machine, others.get(1));
        gone.forEach(Machine::kill);
        end.run();
        world.scheduler.run(dice.nextLong(2 * SECOND));
        gone.forEach(Machine::start);
    }

    private static boolean carriesEntries(Message message) {
        return message instanceof Message.Append || message instanceof Message.Copy;
    }

    private Runnable copy(Machine machine) {
        SimulatedDisk backup = machine.disk.copy();
        return dice.oneIn(2) ? machine.copyWithBundle() : () -> machine.restore(backup);
    }

    private void resize(int shard, int members) {
        operator.move(shard, dice.shuffled(IntStream.rangeClosed(1, NODES).boxed().toList()).subList(0, members));
    }

    private void starveFor(long nanos, Runnable meanwhile) {
        for (long end = world.scheduler.now() + nanos; world.scheduler.now() < end;) {
            Machine machine = dice.pick(world.machines());
            starve(machine, Resizer::carriesEntries);
            starve(machine, message -> message instanceof Message.CheckpointMessage
                    || (message instanceof Message.Ack ack && ack.echo() == 0));
            if (dice.oneIn(4)) {
                starve(machine, message -> message instanceof Message.Deltas);
            }
            clients.burst(machine.boot());
            meanwhile.run();
            world.scheduler.run(dice.nextLong(300 * MILLI));
        }
        starvations.forEach(Runnable::run);
    }

    private void starve(Machine machine, Predicate<Message> withheld) {
        Runnable end = world.network.filter((_, to, message) -> to != machine.node || !withheld.test(message));
        starvations.add(end);
        world.scheduler.after(dice.nextLong(SECOND), end);
    }

    private void await(BooleanSupplier condition) {
        if (!world.scheduler.runUntil(condition, PATIENCE)) {
            throw new Violation("progress", "the cluster does not settle between its changes of size");
        }
    }
}
