package dev.hawser.sim.client;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.MICRO;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.Event;
import dev.hawser.api.Lease;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.Retirements;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.faults.Operator;
import dev.hawser.sim.world.Batches;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Invocation;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Transfers;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A seed's real clients. They are busy, idle, paused, suspended and cut off by turns, and at the end must be served. */
public final class Workload implements Watcher {
    private static final List<String> STREAMS = List.of("cart", "ledger", "audit");
    private static final int MOST_APPLICATIONS = 5;
    /** The slowest clock that {@link Lease} allows, and a hair more for rounding. */
    private static final double SLOWEST = 1.001 * Lease.MILLIS / Lease.OUTLAST_MILLIS;

    private record Account(String tenant, String key) {}

    /** A lease needs one of the two clocks, so a machine that is ever suspended never sets its wall clock back. */
    private record Program(Application application, boolean suspends) {}

    public final Liars liars;
    private final World world;
    private final Dice dice;
    private final Operator operator;
    private final Applications applications;
    private final List<Account> accounts = new ArrayList<>();
    private final List<Program> programs = new ArrayList<>();
    private final Map<String, String> tokens = new HashMap<>();
    private final List<Retirements> profiles = new ArrayList<>(List.of(Retirements.NONE));
    private final Set<Program> idle = new HashSet<>();
    private final Batches batches;
    private int tenants;
    private int events;
    private boolean stopped;

    public Workload(World world, Operator operator) {
        this.world = world;
        this.operator = operator;
        dice = world.dice;
        batches = new Batches(world, "cb");
        applications = new Applications(world);
        liars = applications.liars;
        world.watch(this);
        addTenant();
    }

    public void start() {
        for (int i = 0; i < MOST_APPLICATIONS; i++) {
            world.scheduler.after(i < 3 ? 0 : dice.nextLong(12 * SECOND), () -> {
                if (!stopped) {
                    profiles.add(applications.currentProfile());
                    live(launch(dice.pick(profiles)));
                }
            });
        }
        world.scheduler.after(dice.nextLong(3 * SECOND), this::addTenant);
    }

    /** Sends some of the programs to sleep, as something that they should know is about to change. */
    public void lull() {
        programs.stream().filter(_ -> !dice.oneIn(4)).forEach(this::sleepInMidCall);
    }

    /** Each program idles, sleeps or goes on calling with no network, until the result is run. Honest nodes are slower then. */
    public Runnable sendAway() {
        List<Program> away = List.copyOf(programs);
        for (Program program : away) {
            SimulatedIo io = program.application.io;
            switch (dice.nextInt(5)) {
                case 0, 1 -> io.cutOffFrom(
                        world.machines().stream().map(machine -> machine.node).collect(Collectors.toSet()));
                case 2, 3 -> idle.add(program);
                default -> io.pause();
            }
        }
        return () -> {
            idle.clear();
            for (Program program : away) {
                long lag = dice.spread(MILLI, 80 * MILLI);
                world.machines().stream().filter(machine -> isHonestMember(machine.node))
                        .forEach(machine -> program.application.io.lag(machine.node, lag));
                program.application.io.cutOffFrom(Set.of());
                wake(program);
            }
            live(launch(Retirements.NONE));
        };
    }

    public void stop() {
        stopped = true;
        liars.stopObstructing();
        for (Program program : programs) {
            program.application.io.resume();
            program.application.io.cutOffFrom(Set.of());
        }
    }

    /** Once the cluster has recovered, old and new clients are served at their first try, whatever the liars say. */
    public void requireService() {
        world.scheduler.runUntil(() -> world.history.directory().newestPendingHead() == null, 10 * SECOND);
        if (dice.oneIn(2)) {
            world.trace(() -> "the directory loses its quorum");
            world.network.filter(
                    (_, _, message) -> !(message instanceof Message.ForShard bound && bound.shard() == DIRECTORY));
            world.scheduler.run(2 * SECOND);
            world.reach(Landmark.SERVED_WITHOUT_DIRECTORY);
        }
        if (liars.areBiding()) {
            // A client that has seen a majority's keys contradict the truth stops, until it gets a current profile.
            programs.clear();
        } else {
            launch(Retirements.NONE);
        }
        launch(applications.currentProfile());
        List<Application> served = programs.stream().map(Program::application)
                .filter(application -> application.seeds.stream().anyMatch(this::isHonestMember)).toList();
        requireServed(served.stream().map(each -> each.call(append(dice.pick(accounts), false))).toList());
        requireServed(served.stream().map(each -> each.call(read(dice.pick(accounts), false))).toList());
    }

    private void requireServed(List<Invocation> calls) {
        for (Invocation call : calls) {
            world.scheduler.runUntil(() -> call.reply() != null, 30 * SECOND);
            Reply reply = call.reply();
            if (reply == null || reply instanceof Reply.Failure) {
                throw new Violation("client progress",
                        call + " gives " + (reply == null ? "nothing" : Words.of(reply)));
            }
        }
    }

    @Override
    public void returned(Invocation call, Reply reply) {
        if (call.request instanceof Request.Append append && reply instanceof Reply.Appended appended) {
            tokens.put(append.tenant(), appended.token());
        }
    }

    private void addTenant() {
        if (!stopped) {
            String name = "customer-" + ++tenants;
            operator.createKeyedTenant(name, 1 + dice.nextInt(world.shape.shards()),
                    key -> accounts.add(new Account(name, key)));
        }
    }

    /** Its seeds are the liars, and at least one other node. */
    private Program launch(Retirements profile) {
        List<Integer> honest = dice.shuffled(topology().members().stream().map(NodeEntry::id)
                .filter(this::isHonestMember).toList());
        List<Integer> seeds = Stream.concat(liars.nodes().stream(), honest.stream().limit(dice.among(1, 2, 5)))
                .toList();
        Application application = applications.start(seeds, profile,
                dice.oneIn(2) ? SLOWEST : dice.nextDouble(SLOWEST, 1.25));
        if (dice.oneIn(2)) {
            application.io.placeBeside(dice.pick(world.machines()));
        }
        programs.add(new Program(application, dice.oneIn(2)));
        return programs.getLast();
    }

    private boolean isHonestMember(int node) {
        return !liars.nodes().contains(node) && !topology().node(node).removed();
    }

    private void live(Program program) {
        if (stopped) {
            return;
        }
        SimulatedIo io = program.application.io;
        long rest = dice.spread(10 * MILLI, SECOND);
        if (!io.isPaused() && !idle.contains(program)) {
            call(program);
            switch (dice.nextInt(40)) {
                case 0, 1 -> rest = dice.nextLong(4 * SECOND, 9 * SECOND);
                case 2 -> sleepInMidCall(program);
                case 3 -> io.stepWallClock(dice.nextLong(program.suspends ? 0 : -60_000, 60_000));
                case 4 -> leaveWithLiars(io);
                case 5, 6 -> loseOneNode(io);
                default -> {
                }
            }
        }
        world.scheduler.after(rest, () -> live(program));
    }

    private void leaveWithLiars(SimulatedIo io) {
        if (liars.areBiding()) {
            return;
        }
        io.cutOffFrom(world.machines().stream().map(machine -> machine.node)
                .filter(node -> !liars.nodes().contains(node)).collect(Collectors.toSet()));
        world.scheduler.after(dice.spread(100 * MILLI, 9 * SECOND), () -> io.cutOffFrom(Set.of()));
    }

    /** If that node leads a shard, the program's appends must go round. */
    private void loseOneNode(SimulatedIo io) {
        if (!liars.areBiding()) {
            io.cutOffFrom(Set.of(dice.pick(world.machines()).node));
            world.scheduler.after(dice.spread(SECOND, 9 * SECOND), () -> io.cutOffFrom(Set.of()));
        }
    }

    private void sleepInMidCall(Program program) {
        SimulatedIo io = program.application.io;
        if (io.isPaused()) {
            return;
        }
        call(program);
        call(program);
        world.scheduler.after(dice.spread(10 * MICRO, 4 * world.shape.linkNanos()), () -> {
            if (stopped) {
                return;
            } else if (program.suspends) {
                io.suspend();
            } else {
                io.pause();
                io.stepWallClock(dice.oneIn(2) ? 0 : -dice.nextLong(60_000));
            }
            world.scheduler.after(
                    dice.oneIn(4) ? dice.spread(MILLI, 5 * SECOND) : dice.nextLong(5 * SECOND, 8 * SECOND),
                    () -> wake(program));
        });
    }

    private void wake(Program program) {
        program.application.io.resume();
        if (!stopped) {
            if (dice.oneIn(3)) {
                leaveWithLiars(program.application.io);
            }
            call(program);
        }
    }

    private void call(Program program) {
        if (!accounts.isEmpty()) {
            Account account = dice.pick(accounts);
            program.application.call(switch (dice.nextInt(8)) {
                case 0, 1 -> append(account, dice.oneIn(4));
                case 2, 3 -> read(account, dice.oneIn(3));
                case 4 -> new Transfers(world, "c" + ++events + "t").next(account.key, account.tenant);
                case 5 -> batches.next(account.key, account.tenant, STREAMS, List.of());
                case 6 -> Request.Read.byId(account.key, account.tenant, dice.pick(STREAMS),
                        "c" + (events - dice.nextInt(4)), null);
                default -> new Request.Feed(account.key, account.tenant, null,
                        dice.pick(Objects.requireNonNull(world.history.directory().tenant(account.tenant)).shards()
                                .shards()),
                        0, 100, dice.among(0, 0, 300));
            });
        }
    }

    private Request append(Account account, boolean expecting) {
        String stream = dice.pick(STREAMS);
        return new Request.Append(account.key, account.tenant, stream,
                expecting ? world.history.stream(account.tenant, stream).size() : Request.Append.ANY_VERSION,
                List.of(Event.json("c" + ++events, "noted", "1")));
    }

    private Request read(Account account, boolean withToken) {
        return new Request.Read(account.key, account.tenant, dice.pick(STREAMS), 0, dice.among(3, 100),
                dice.nextBoolean(), withToken ? tokens.get(account.tenant) : null);
    }

    private Topology topology() {
        return world.history.directory().topology();
    }
}
