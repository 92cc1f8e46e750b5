package dev.hawser.sim;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.archive.store.FaultyStore;
import dev.hawser.directory.Build;
import dev.hawser.sim.checks.Check;
import dev.hawser.sim.checks.NoFalseAlarms;
import dev.hawser.sim.client.Conspiracy;
import dev.hawser.sim.client.Takeover;
import dev.hawser.sim.client.Workload;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.faults.Clients;
import dev.hawser.sim.faults.Disasters;
import dev.hawser.sim.faults.Fault;
import dev.hawser.sim.faults.Nemesis;
import dev.hawser.sim.faults.Operator;
import dev.hawser.sim.faults.Purger;
import dev.hawser.sim.faults.Recovery;
import dev.hawser.sim.faults.Resizer;
import dev.hawser.sim.hostile.Liar;
import dev.hawser.sim.hostile.Remover;
import dev.hawser.sim.hostile.Thief;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.World;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed: a cluster of some shape, under load and faults for a while, and then left to recover. */
public final class Simulation {
    /**
     * What became of a seed.
     *
     * @param failure null if every check passed
     * @param state where everything stood at the failure
     */
    public record Result(long seed, @Nullable Throwable failure, String state, long fingerprint, long simulatedNanos,
            Map<Landmark, Long> landmarks) {

        /** The name of the check that failed; an exception from the product counts as one. */
        public String check() {
            return failure instanceof Violation violation ? violation.check() : failure == null ? "none" : "exception";
        }
    }

    private static final List<Fault> WITH_A_LIAR = List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE, Fault.ISOLATE,
            Fault.PARTIAL_PARTITION, Fault.MESSAGE_LOSS, Fault.DIRECTORY_DELAY, Fault.VOUCH, Fault.MOVE,
            Fault.MOVE_DIRECTORY, Fault.ROTATE_KEYS, Fault.ROTATE_AUTHORITY);

    /** None of these changes the size of a shard or loses a disk, so the liars stay a minority. */
    private static final List<Fault> WITH_A_CONSPIRACY = List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE,
            Fault.ISOLATE, Fault.PARTITION, Fault.ONE_WAY_PARTITION, Fault.DIRECTORY_DELAY, Fault.ROTATE_KEYS,
            Fault.ROTATE_AUTHORITY, Fault.ADD_TENANT);
    /** One seed in so many has real clients, which take longer: they must outlive their leases. */
    static final int CLIENT_SHARE = 10;
    /** One seed with removals in so many begins with volumes of level 4. */
    private static final int UPGRADED_SHARE = 4;
    /** One in so many of those has a {@link Takeover}. */
    private static final int TAKEOVER_SHARE = 7;
    /** Of each ten seeds, this one has a {@link Thief}. */
    static final int THIEFS_SEED = 9;
    /** None of these loses a disk or ends a partition: the thief's victim is the member that cannot be counted on. */
    private static final List<Fault> WITH_A_THIEF = List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE, Fault.LAG,
            Fault.LINK_RESET, Fault.MESSAGE_LOSS, Fault.DIRECTORY_DELAY, Fault.ADD_TENANT);

    private Simulation() {}

    public static Result run(long seed, @Nullable Consumer<String> tracer) {
        if (seed % CLIENT_SHARE == 0) {
            return runWithClients(seed, tracer);
        }
        if (seed % CLIENT_SHARE == THIEFS_SEED) {
            return runWithAThief(seed, false, tracer);
        }
        return runPlain(seed, tracer);
    }

    /** The same, with neither real clients nor a thief. */
    static Result runPlain(long seed, @Nullable Consumer<String> tracer, Watcher... watchers) {
        Dice dice = new Dice(seed);
        World world = new World(dice, Shape.draw(dice), tracer);
        List.of(watchers).forEach(world::watch);
        List<Fault> faults = anyFaults(dice);
        world.watch(new NoFalseAlarms(world));
        return judge(seed, world, () -> play(world, new Operator(world), faults, 3 * SECOND, () -> {}));
    }

    /** The same, with real clients as well. Two times in three, nodes lie to them. */
    public static Result runWithClients(long seed, @Nullable Consumer<String> tracer) {
        if (seed % TAKEOVER_SHARE == TAKEOVER_SHARE - 1) {
            return runWithTakeover(seed, tracer);
        }
        Dice dice = new Dice(seed);
        boolean lying = !dice.oneIn(3);
        int replicas = dice.among(3, 5);
        World world = new World(dice, lying
                ? Shape.plain(replicas + Conspiracy.size(replicas) + dice.nextInt(2), replicas, dice.among(1, 2, 3))
                : Shape.draw(dice), tracer);
        List<Fault> faults = lying ? dice.shuffled(WITH_A_CONSPIRACY).subList(0, dice.among(1, 2, 5)) : anyFaults(dice);
        world.watch(new NoFalseAlarms(world));
        return judge(seed, world, () -> {
            Operator operator = new Operator(world);
            Workload workload = new Workload(world, operator);
            if (lying) {
                new Conspiracy(world, operator, workload).start();
            }
            workload.start();
            play(world, operator, faults, 10 * SECOND, workload::stop);
            workload.requireService();
        });
    }

    /** Real clients against a retired majority. No fault may hide the honest nodes from them. */
    private static Result runWithTakeover(long seed, @Nullable Consumer<String> tracer) {
        Dice dice = new Dice(seed);
        World world = new World(dice, Takeover.shape(dice), tracer);
        world.watch(new NoFalseAlarms(world));
        return judge(seed, world, () -> {
            Operator operator = new Operator(world);
            Workload workload = new Workload(world, operator);
            Takeover takeover = new Takeover(world, operator, workload);
            workload.start();
            play(world, operator, List.of(Fault.ADD_TENANT), 3 * SECOND, () -> {
                takeover.run();
                workload.stop();
            });
            workload.requireService();
        });
    }

    /** The same, with retired keys in the hands of someone who forges commits. */
    public static Result runWithAThief(long seed, boolean archives, @Nullable Consumer<String> tracer) {
        Dice dice = new Dice(seed);
        int replicas = dice.among(3, 5, 5, 5);
        World world = new World(dice, Shape.plain(replicas + dice.among(0, 0, 1, 2), replicas, dice.among(1, 2, 5)),
                tracer);
        List<Fault> faults = dice.shuffled(WITH_A_THIEF).subList(0, dice.among(1, 2, 4));
        return judge(seed, world, () -> {
            Operator operator = new Operator(world);
            Thief thief = new Thief(world, operator);
            Archivist archivist = new Archivist(world, operator);
            if (archives) {
                startWithArchive(world, operator, archivist);
                archivist.start();
            }
            world.scheduler.after(SECOND, thief::start);
            play(world, operator, faults, 8 * SECOND, () -> {
                thief.stop();
                archivist.stop();
            });
            if (archives) {
                archivist.flushAll();
                archivist.restore();
            }
        });
    }

    /** A cluster of one or two nodes grows, is given its first disks back, and goes on changing the size of its shards. */
    public static Result runResizing(long seed, @Nullable Consumer<String> tracer) {
        Dice dice = new Dice(seed);
        int founders = dice.among(1, 1, 2);
        World world = new World(dice, Shape.plain(founders, founders, dice.among(1, 2)), tracer);
        return judge(seed, world, () -> {
            Operator operator = new Operator(world);
            Clients clients = new Clients(world, operator);
            world.machines().forEach(Machine::start);
            operator.raiseLevel();
            clients.addTenant();
            world.scheduler.runUntil(operator::isIdle, 60 * SECOND);
            clients.start(100 * MILLI);
            new Resizer(world, operator, clients).run();
            clients.stop();
            new Recovery(world, operator, () -> {}).run();
        });
    }

    /** The cluster archives to a store that fails and lies. Once or twice it is lost whole, and restored. */
    public static Result runWithArchive(long seed, @Nullable Consumer<String> tracer) {
        Dice dice = new Dice(seed);
        World world = new World(dice, Shape.draw(dice), tracer);
        List<Fault> faults = anyFaults(dice);
        return judge(seed, world, () -> {
            Operator operator = new Operator(world);
            Clients clients = new Clients(world, operator);
            Archivist archivist = new Archivist(world, operator);
            startWithArchive(world, operator, archivist);
            clients.addTenant();
            clients.addTenant();
            for (int restores = dice.among(1, 1, 2);; restores--) {
                playWithArchive(world, operator, clients, archivist, faults, () -> {});
                if (restores == 0) {
                    return;
                }
                // What is acknowledged now may or may not reach the archive.
                world.archive.set(FaultyStore.Fault.DOWN, dice.among(0, 1));
                clients.resume(50 * MILLI);
                world.scheduler.run(dice.nextLong(SECOND));
                clients.stop();
                archivist.restore();
                Check.installAll(world);
                world.machines().forEach(Machine::start);
            }
        });
    }

    /** Removals and purges race holds, wrong clocks, lying leaders and the usual faults. The cluster is then restored. */
    public static Result runWithRemovals(long seed, @Nullable Consumer<String> tracer) {
        Dice dice = new Dice(seed);
        World world = new World(dice, Shape.draw(dice).withTrueClocks(), tracer);
        List<Fault> faults = anyFaults(dice);
        return judge(seed, world, () -> {
            Operator operator = new Operator(world);
            Clients clients = new Clients(world, operator);
            Archivist archivist = new Archivist(world, operator);
            Remover remover = new Remover(world, operator);
            boolean isUpgraded = seed % UPGRADED_SHARE == 0;
            startWithArchive(world, operator, archivist, isUpgraded ? Build.FOURTH_LEVEL : Build.CURRENT.newestLevel());
            clients.addTenant();
            remover.start();
            world.scheduler.run(dice.nextLong(4 * SECOND));
            if (isUpgraded) {
                archivist.flushAll();
                operator.raiseLevel();
            }
            Purger purger = new Purger(world, operator);
            if (!dice.oneIn(4)) {
                purger.start();
                world.scheduler.run(dice.nextLong(8 * SECOND));
            }
            playWithArchive(world, operator, clients, archivist, faults, () -> {
                remover.stop();
                purger.stop();
            });
            remover.requireCarriedOut();
            purger.requireGone();
            archivist.flushAll();
            archivist.restore();
            Check.installAll(world);
            world.machines().forEach(Machine::start);
            new Recovery(world, operator, () -> {}).run();
            remover.resumeAfterRestore();
            remover.requireCarriedOut();
            purger.requireGone();
        });
    }

    /** The cluster loses a majority of its disks, or is put back, several times over. */
    public static Result runWithRecoveries(long seed, @Nullable Consumer<String> tracer) {
        return runDisasters(seed, tracer, Disasters::run);
    }

    /** The same, with erasures, and purges that drop each lost history. */
    public static Result runWithRecoveriesAndPurges(long seed, @Nullable Consumer<String> tracer) {
        return runDisasters(seed, tracer, Disasters::runWithPurges);
    }

    private static Result runDisasters(long seed, @Nullable Consumer<String> tracer, Consumer<Disasters> script) {
        Dice dice = new Dice(seed);
        int replicas = dice.among(3, 5);
        World world = new World(dice, Shape.plain(replicas + dice.among(0, 3), replicas, dice.among(1, 1, 2)), tracer);
        return judge(seed, world, () -> {
            Operator operator = new Operator(world);
            Archivist archivist = new Archivist(world, operator);
            startWithArchive(world, operator, archivist);
            script.accept(new Disasters(world, operator, archivist));
        });
    }

    private static void startWithArchive(World world, Operator operator, Archivist archivist) {
        startWithArchive(world, operator, archivist, Build.CURRENT.newestLevel());
    }

    private static void startWithArchive(World world, Operator operator, Archivist archivist, int level) {
        world.localRetentionBytes = world.dice.among(1, 1, 4 << 10, 32 << 10, 0);
        world.machines().forEach(Machine::start);
        operator.raiseLevel(level);
        world.scheduler.runUntil(operator::isIdle, 60 * SECOND);
        archivist.setArchive();
    }

    private static void playWithArchive(World world, Operator operator, Clients clients, Archivist archivist,
            List<Fault> faults, Runnable faultsEnd) {
        Dice dice = world.dice;
        Nemesis nemesis = new Nemesis(world, operator, clients, faults);
        world.watch(new NoFalseAlarms(world));
        long duration = dice.nextLong(2 * SECOND, 8 * SECOND);
        clients.resume(duration / dice.among(20, 40, 80));
        nemesis.start(duration / dice.among(5, 10, 20));
        archivist.start();
        world.scheduler.run(duration);

        world.trace(() -> "faults end");
        clients.stop();
        nemesis.stop();
        archivist.stop();
        faultsEnd.run();
        new Recovery(world, operator, nemesis::vouchForIntactDisks).run();
        archivist.flushAll();
    }

    /** Each seed uses only some kinds of fault, so that each kind is dense in some runs. */
    private static List<Fault> anyFaults(Dice dice) {
        return dice.shuffled(List.of(Fault.values())).subList(0, dice.among(3, 5, 8, 12, Fault.values().length));
    }

    /** The same, with a member that lies. No disk is lost: a liar is already one member that cannot be counted on. */
    public static Result runHostile(long seed, @Nullable Consumer<String> tracer, Liar.Tally tally) {
        Dice dice = new Dice(seed);
        int replicas = dice.among(3, 5);
        World world = new World(dice, Shape.plain(replicas + dice.nextInt(3), replicas, dice.among(1, 2)), tracer);
        Liar liar = new Liar(world, tally);
        return judge(seed, world, () -> play(world, new Operator(world), WITH_A_LIAR, 3 * SECOND, liar::stop));
    }

    /** Plays a script under all the checks. */
    public static Result judge(long seed, World world, Runnable script) {
        Check.installAll(world);
        Throwable failure = null;
        try {
            script.run();
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            failure = e;
        }
        Map<Landmark, Long> landmarks = new EnumMap<>(Landmark.class);
        Arrays.stream(Landmark.values()).forEach(landmark -> landmarks.put(landmark, world.timesReached(landmark)));
        return new Result(seed, failure, failure == null ? "" : world.describe(), world.fingerprint(),
                world.scheduler.now(), landmarks);
    }

    /** Runs load and faults, calls {@code faultsEnd}, and requires recovery. */
    private static void play(World world, Operator operator, List<Fault> faults, long shortest, Runnable faultsEnd) {
        Dice dice = world.dice;
        Clients clients = new Clients(world, operator);
        Nemesis nemesis = new Nemesis(world, operator, clients, faults);
        world.trace(() -> world.shape + " " + faults);
        world.machines().forEach(Machine::start);
        // Most clusters are founded at the newest level. The rest are upgraded under load, or never.
        if (!dice.oneIn(4)) {
            operator.raiseLevel();
        } else {
            // A few are as a full stop leaves a cluster of the first level.
            if (!dice.oneIn(4)) {
                operator.raiseLevel(Build.THIRD_LEVEL);
            }
            if (dice.oneIn(2)) {
                long upgrade = dice.nextLong(shortest);
                world.scheduler.after(upgrade / 2, () -> operator.raiseLevel(Build.FOURTH_LEVEL));
                world.scheduler.after(upgrade, operator::raiseLevel);
            }
        }
        clients.addTenant();
        clients.addTenant();
        // Most seeds let the cluster form first; the rest test the founding itself.
        if (!dice.oneIn(10)) {
            world.scheduler.runUntil(operator::isIdle, 5 * SECOND);
        }

        long duration = dice.nextLong(shortest, 12 * SECOND);
        clients.start(duration / dice.among(20, 40, 80));
        nemesis.start(duration / dice.among(5, 10, 20, 30));
        world.scheduler.run(duration);

        world.trace(() -> "faults end");
        clients.stop();
        nemesis.stop();
        faultsEnd.run();
        new Recovery(world, operator, nemesis::vouchForIntactDisks).run();
    }
}
