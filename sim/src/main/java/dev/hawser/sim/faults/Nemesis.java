package dev.hawser.sim.faults;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.MICRO;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Network;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.World;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Causes faults. Some are aimed at a node in the middle of a rare step.
 */
public final class Nemesis implements Watcher {
    private static final List<Landmark> DELICATE = List.of(Landmark.ELECTION, Landmark.VOTE, Landmark.TRUNCATION,
            Landmark.ALL_MEMBER_ELECTION, Landmark.STOOD_ASIDE, Landmark.LEARNERS, Landmark.JOINT_ROSTER,
            Landmark.MOVE_FINISHED,
            Landmark.DIRECTORY_MOVED, Landmark.HAND_OVER, Landmark.EMPTY_CAUGHT_UP, Landmark.BECAME_RECOVERED,
            Landmark.KEY_ADOPTED, Landmark.REPLICA_DROPPED, Landmark.APPENDED);

    private final World world;
    private final Dice dice;
    private final Network network;
    private final Operator operator;
    private final Clients clients;
    private final LossBudget budget;
    private final Reorganiser reorganiser;
    private final List<Fault> kinds;
    private final Map<Machine, SimulatedDisk> backups = new HashMap<>();
    /** What ends each fault that is in force. */
    private final List<Runnable> cures = new ArrayList<>();
    private final long longestFault;
    private @Nullable Landmark ambush;
    private boolean active;

    public Nemesis(World world, Operator operator, Clients clients, List<Fault> kinds) {
        this.world = world;
        this.operator = operator;
        this.clients = clients;
        dice = world.dice;
        network = world.network;
        budget = new LossBudget(world);
        reorganiser = new Reorganiser(world, operator, budget);
        this.kinds = kinds;
        longestFault = dice.among(1, 3, 6) * SECOND;
        world.watch(this);
    }

    /** Strikes about every {@code gapNanos} until {@link #stop}. */
    public void start(long gapNanos) {
        active = true;
        world.scheduler.after(dice.nextLong(2 * gapNanos), () -> {
            if (active) {
                ambush = dice.oneIn(2) ? dice.pick(DELICATE) : ambush;
                strike(dice.oneIn(2) ? leaderOrAny() : dice.pick(world.machines()));
                start(gapNanos);
            }
        });
    }

    /** Ends every fault. */
    public void stop() {
        active = false;
        while (!cures.isEmpty()) {
            cures.removeFirst().run();
        }
    }

    @Override
    public void reached(Landmark landmark, Boot boot) {
        if (landmark == ambush) {
            ambush = null;
            world.scheduler.after(dice.spread(MICRO, 4 * (world.shape.linkNanos() + world.shape.syncNanos())), () -> {
                if (active && world.machines().contains(boot.machine)) {
                    strike(boot.machine);
                }
            });
        }
    }

    private Machine leaderOrAny() {
        int shard = dice.nextInt(DIRECTORY, world.shape.shards());
        return network.running().stream()
                .filter(boot -> boot.leads(shard))
                .map(boot -> boot.machine).findFirst().orElseGet(() -> dice.pick(world.machines()));
    }

    private void strike(Machine machine) {
        Fault fault = dice.pick(kinds);
        world.trace(() -> "fault: " + fault + " at " + machine);
        Boot boot = machine.boot();
        switch (fault) {
            case KILL -> crash(List.of(machine), Machine::kill);
            case POWER_LOSS -> crash(List.of(machine), Machine::cutPower);
            case MINORITY_POWER_LOSS -> crash(with(machine, (world.shape.replicas() - 1) / 2), Machine::cutPower);
            case TOTAL_POWER_LOSS -> crash(List.copyOf(world.machines()), Machine::cutPower);
            case ISOLATE -> cut(List.of(machine), network::partition);
            case PARTITION -> cut(with(machine, dice.nextInt(world.machines().size())), network::partition);
            case PARTIAL_PARTITION -> cut(with(machine, 2),
                    (side, rest) -> network.partition(side, rest.stream().filter(_ -> !dice.oneIn(3)).toList()));
            case ONE_WAY_PARTITION -> cut(with(machine, dice.among(1, 2)),
                    dice.oneIn(2) ? network::silence : (side, rest) -> network.silence(rest, side));
            case LAG -> {
                network.lag(machine, dice.spread(10 * MILLI, SECOND));
                cureLater(() -> network.lag(machine, 0));
            }
            case REGIONS -> {
                network.spreadOver(
                        world.machines().stream().collect(Collectors.toMap(each -> each, _ -> dice.nextInt(3))),
                        dice.longs(3, 10 * MILLI, 150 * MILLI).toArray());
                cures.add(() -> network.spreadOver(Map.of()));
            }
            case CHOKED_LINKS -> {
                machine.choke(dice.spread(5_000, 100_000));
                cureLater(() -> machine.choke(0));
            }
            case STUTTER -> {
                long pause = dice.spread(10 * MILLI, 200 * MILLI);
                cureLater(machine.stutter(() -> pause, dice.spread(10 * MILLI, 100 * MILLI)));
            }
            case SLOW_SYNCS -> {
                List<Machine> slow = with(machine, dice.among(1, 2, world.machines().size()));
                long nanos = dice.spread(10 * MILLI, 250 * MILLI);
                slow.forEach(each -> each.slowSyncs(nanos));
                cureLater(() -> slow.forEach(each -> each.slowSyncs(0)));
            }
            case MESSAGE_LOSS -> cureLater(network.filter(
                    (from, to, _) -> (from.node() != machine.node && to != machine.node) || !dice.oneIn(3)));
            case REPLAY -> dice.shuffled(network.recordings()).stream().limit(32).forEach(network::replay);
            case DIRECTORY_DELAY -> cureLater(
                    network.filter((_, to, message) -> to != machine.node || !(message instanceof Message.Deltas)));
            case REBUILD -> crash(List.of(machine), Machine::killAndDeleteManifest);
            case EMPTY_DISK, OLD_DISK, BIT_FLIP, BAD_SECTOR, TWIN -> loseDisk(fault, machine);
            case FULL_DISK -> {
                machine.disk.setCapacity(machine.disk.usedBytes() + dice.among(0, 2000, 20_000));
                cureLater(() -> machine.disk.setCapacity(Long.MAX_VALUE));
            }
            case STALLED_DISK -> {
                machine.stallDisk(true);
                cureLater(() -> machine.stallDisk(false));
            }
            case FAILED_SYNC -> {
                machine.disk.failNextSync();
                cureLater(() -> restart(machine));
            }
            case VOUCH -> {
                if (budget.allowVouch()) {
                    vouchForIntactDisks();
                }
            }
            case LOST_NODE -> loseNodes(with(machine, dice.among(1, 1, 2)));
            case REVOKE_KEY -> {
                if (!budget.isRemoved(machine)) {
                    operator.revokeKey(machine);
                    cureLater(() -> operator.reenrol(machine));
                }
            }
            case REVOKE_CREDENTIAL -> {
                clients.replaceCredential();
                clients.freezeATenant();
            }
            case ADD_TENANT -> clients.addTenant();
            case PAUSE, LINK_RESET -> {
                if (boot != null) {
                    disturb(fault, boot);
                }
            }
            default -> reorganiser.apply(fault, machine);
        }
        if (boot != null && dice.oneIn(2)) {
            clients.burst(boot);
        }
    }

    private void disturb(Fault fault, Boot boot) {
        if (fault == Fault.LINK_RESET) {
            network.reset(boot, dice.among(1, 3));
            return;
        }
        if (boot.node() % 2 == 0) {
            boot.suspend();
        } else {
            boot.pause(true);
        }
        cureLater(() -> {
            boot.pause(false);
            clients.burst(boot);
        });
    }

    private void loseDisk(Fault fault, Machine machine) {
        if (fault == Fault.OLD_DISK && !backups.containsKey(machine)) {
            // A copy of a rotten disk would bring its damage back after the machine had been cleared.
            world.machines().stream().filter(each -> each.isFounded() && !each.isRotten())
                    .forEach(each -> backups.put(each, each.disk.copy()));
        } else if (budget.mayLose(machine)) {
            switch (fault) {
                case EMPTY_DISK -> crash(List.of(machine), Machine::wipe);
                case OLD_DISK -> {
                    SimulatedDisk backup = Objects.requireNonNull(
                            dice.oneIn(2) ? backups.remove(machine) : backups.get(machine));
                    crash(List.of(machine), each -> each.restore(backup));
                }
                case BIT_FLIP -> {
                    String file = machine.disk.flipRandomBit();
                    machine.markRotten(String.valueOf(file));
                    world.trace(() -> "a bit flips in " + file);
                }
                case BAD_SECTOR -> harmSectors(machine);
                default -> startTwin(machine);
            }
        }
    }

    /** Nodes go, often as others restart, and are declared lost. The operator may be wrong, and they all come back. */
    private void loseNodes(List<Machine> gone) {
        long away = dice.nextLong(2 * SECOND, 7 * SECOND);
        for (Machine machine : gone) {
            if (dice.oneIn(4)) {
                network.partition(List.of(machine),
                        world.machines().stream().filter(each -> !each.equals(machine)).toList());
                cureAfter(away, network::heal);
            } else {
                machine.cutPower();
                if (dice.oneIn(2) && budget.mayLose(machine)) {
                    machine.wipe();
                }
                cureAfter(away, () -> startIfPresent(machine));
            }
            dice.longs(3, 0, away).forEach(at -> world.scheduler.after(at, () -> declareLost(machine)));
        }
        dice.shuffled(world.machines()).stream().filter(each -> !gone.contains(each))
                .limit(dice.among(0, 1, 2, world.machines().size())).forEach(this::restart);
    }

    private void declareLost(Machine machine) {
        if (active && world.machines().contains(machine) && budget.mayLose(machine)) {
            world.machines().stream().filter(each -> each.node == machine.node).forEach(budget::markDeclaredLost);
            network.running().stream().filter(boot -> !boot.isPaused() && !dice.oneIn(8))
                    .forEach(boot -> operator.declareLost(machine.node, boot));
        }
    }

    private void harmSectors(Machine machine) {
        List<String> segments = machine.disk.names().stream()
                .filter(name -> name.startsWith("log-") && machine.disk.usedBytes(name) > 0).toList();
        if (!segments.isEmpty()) {
            String file = dice.pick(segments);
            int sectors = Math.ceilDiv(machine.disk.usedBytes(file), Disk.SECTOR_BYTES);
            int first = dice.nextInt(sectors);
            int end = Math.min(sectors, first + dice.among(1, 1, 8, sectors));
            SimulatedDisk.Harm harm = dice.pick(List.of(SimulatedDisk.Harm.values()));
            machine.markRotten(file);
            IntStream.range(first, end).forEach(sector -> machine.disk.harm(file, sector, harm));
            world.trace(() -> "sectors " + first + " to " + end + " of " + file + " become " + harm);
        }
    }

    private void startTwin(Machine original) {
        if (world.machines().stream().filter(machine -> machine.node == original.node).count() > 1) {
            return;
        }
        Machine twin = world.addTwin(original);
        if (dice.oneIn(2) && !original.isRotten()) {
            twin.restore(original.disk.copy());
        }
        twin.start();
        cut(with(twin, dice.nextInt(world.machines().size())), network::partition);
        cureLater(() -> {
            boolean keepTwin = dice.oneIn(2);
            world.scrap(keepTwin ? original : twin);
            restart(keepTwin ? twin : original);
        });
    }

    /** Does what an operator would for a shard that waits on a member which will never come back. */
    public void vouchForIntactDisks() {
        for (Boot boot : network.running()) {
            budget.review(boot.machine);
            if (boot.machine.isIntact() && (!active || !dice.oneIn(4))) {
                operator.vouch(boot);
            }
        }
    }

    private void crash(List<Machine> machines, Consumer<Machine> how) {
        for (Machine machine : machines) {
            how.accept(machine);
            cureLater(() -> startIfPresent(machine));
        }
    }

    private void restart(Machine machine) {
        machine.kill();
        startIfPresent(machine);
    }

    private void startIfPresent(Machine machine) {
        if (world.machines().contains(machine)) {
            machine.start();
        }
    }

    private void cut(List<Machine> side, BiConsumer<List<Machine>, List<Machine>> how) {
        how.accept(side, world.machines().stream().filter(machine -> !side.contains(machine)).toList());
        cureLater(network::heal);
    }

    private List<Machine> with(Machine machine, int size) {
        return Stream.concat(Stream.of(machine), dice.shuffled(world.machines()).stream()).distinct()
                .limit(Math.max(1, size)).toList();
    }

    private void cureLater(Runnable cure) {
        cureAfter(dice.spread(dice.oneIn(3) ? MILLI : 200 * MILLI, longestFault), cure);
    }

    private void cureAfter(long nanos, Runnable cure) {
        cures.add(cure);
        world.scheduler.after(nanos, () -> {
            if (cures.remove(cure)) {
                cure.run();
            }
        });
    }
}
