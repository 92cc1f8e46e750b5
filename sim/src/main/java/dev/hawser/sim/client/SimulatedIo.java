package dev.hawser.sim.client;

import static dev.hawser.sim.world.Scheduler.MICRO;
import static dev.hawser.sim.world.Scheduler.MILLI;

import dev.hawser.client.Io;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Keys;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.World;
import dev.hawser.transport.Identity;
import dev.hawser.transport.NodeConnection;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.logging.Logger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The machine that a real client runs on: its thread, its two clocks and its place in the network. */
public final class SimulatedIo implements Io {
    /** The client logs a callback that throws, and goes on. Its own steps are callbacks too, so that would hide bugs. */
    private static final Logger CLIENT_LOG = Logger.getLogger("dev.hawser.client.IoThread");

    static {
        CLIENT_LOG.setFilter(entry -> {
            throw new IllegalStateException(entry.getMessage() + ": " + entry.getThrown(), entry.getThrown());
        });
    }

    final World world;
    private final ClientPorts ports;
    private final String name;
    private final Dice dice;
    private final long clockOrigin;
    private final double clockRate;
    private final List<Runnable> whilePaused = new ArrayList<>();
    private final Map<Integer, Long> lag = new HashMap<>();
    private @Nullable Machine neighbour;
    private Set<Integer> unreachable = Set.of();
    private long wallOriginMillis = 1_800_000_000_000L;
    private long suspendedNanos;
    private long pausedAt;
    private int tunnelsDialled;
    private boolean tunnelsFail;
    private boolean paused;
    private boolean suspended;

    SimulatedIo(World world, ClientPorts ports, String name, double clockRate) {
        this.world = world;
        this.ports = ports;
        this.name = name;
        this.clockRate = clockRate;
        dice = new Dice(world.dice.nextLong());
        clockOrigin = dice.nextLong() >> 2;
    }

    /** Stops the thread. Both clocks go on. */
    public void pause() {
        stop(false);
    }

    /** Stops the thread and the monotonic clock. The wall clock goes on. */
    public void suspend() {
        stop(true);
    }

    private void stop(boolean withClock) {
        if (!paused) {
            world.trace(() -> this + (withClock ? " is suspended" : " is paused"));
            paused = true;
            suspended = withClock;
            pausedAt = world.scheduler.now();
        }
    }

    public void resume() {
        if (paused) {
            world.trace(() -> this + " resumes");
            suspendedNanos += suspended ? world.scheduler.now() - pausedAt : 0;
            paused = false;
            suspended = false;
            // Its timers and sockets are served in any order.
            whilePaused.forEach(task -> later(dice.nextLong(100 * MICRO), task));
            whilePaused.clear();
        }
    }

    boolean isPaused() {
        return paused;
    }

    public void stepWallClock(long millis) {
        world.trace(() -> this + "'s wall clock steps by " + millis + " ms");
        wallOriginMillis += millis;
    }

    /** Puts the client on that machine's side of every partition. */
    void placeBeside(Machine machine) {
        neighbour = machine;
    }

    /** Cuts this client alone off from exactly these nodes. */
    public void cutOffFrom(Set<Integer> nodes) {
        world.trace(() -> this + " cannot reach " + nodes.stream().sorted().toList());
        unreachable = nodes;
    }

    /** Leaves this client no way round to a node that it cannot reach. */
    public void failTunnels() {
        tunnelsFail = true;
    }

    public int tunnelsDialled() {
        return tunnelsDialled;
    }

    /** Adds a delay each way between this client and a node. */
    public void lag(int node, long nanos) {
        lag.put(node, nanos);
    }

    /** {@code carrier} is the process that runs a tunnel to the node, if there is one. */
    boolean carries(@Nullable Boot carrier, Machine node, boolean towardsNode) {
        if (carrier == null) {
            return carries(node, towardsNode);
        }
        Machine member = carrier.machine;
        return carrier.isAlive() && !carrier.isPaused() && carries(member, towardsNode)
                && (towardsNode ? world.network.carries(member, node) : world.network.carries(node, member));
    }

    private boolean carries(Machine node, boolean towardsNode) {
        return !unreachable.contains(node.node) && (neighbour == null || !world.machines().contains(neighbour)
                || (towardsNode ? world.network.carries(neighbour, node) : world.network.carries(node, neighbour)));
    }

    long delay(Machine node) {
        return world.vary(world.shape.linkNanos()) + lag.getOrDefault(node.node, 0L);
    }

    /** Runs a task on the client's thread, after so much true time. */
    void later(long nanos, Runnable task) {
        world.scheduler.after(nanos, () -> {
            if (paused) {
                whilePaused.add(task);
            } else {
                task.run();
            }
        });
    }

    @Override
    public long nanos() {
        return clockOrigin + (long) (((suspended ? pausedAt : world.scheduler.now()) - suspendedNanos) * clockRate);
    }

    @Override
    public long wallMillis() {
        return wallOriginMillis + (long) (world.scheduler.now() * clockRate) / MILLI;
    }

    @Override
    public RandomGenerator random() {
        return dice;
    }

    @Override
    public boolean isOwnThread() {
        return true;
    }

    @Override
    public void execute(Runnable task) {
        later(0, task);
    }

    @Override
    public void schedule(Runnable task, int millis) {
        runAt(nanos() + millis * MILLI, task);
    }

    private void runAt(long due, Runnable task) {
        later((long) ((due - nanos()) / clockRate) + MICRO, () -> {
            if (nanos() - due >= 0) {
                task.run();
            } else {
                runAt(due, task);
            }
        });
    }

    @Override
    public CompletableFuture<Connection> dial(String address, int node, IntToLongFunction keyFloor,
            NodeConnection.Listener listener) {
        CompletableFuture<Connection> opening = new Unforgiving<>();
        ports.dial(this, null, address, node, keyFloor, listener, opening);
        return opening;
    }

    @Override
    public CompletableFuture<Connection> dialThrough(String address, int member, int node,
            Function<Identity, String> pass, IntToLongFunction keyFloor,
            NodeConnection.Listener listener) {
        CompletableFuture<Connection> opening = new Unforgiving<>();
        Boot carrier = world.machines().stream().filter(each -> each.node == member).map(Machine::boot)
                .filter(Objects::nonNull).findFirst().orElse(null);
        world.trace(() -> this + " dials n" + node + " through n" + member);
        tunnelsDialled++;
        if (carrier == null || tunnelsFail) {
            execute(() -> opening.completeExceptionally(new ConnectException("Connection refused")));
        } else {
            ports.dial(this, carrier, Keys.clientAddress(node), node, keyFloor, listener, opening);
        }
        return opening;
    }

    @Override
    public CompletableFuture<Void> shutDown() {
        return CompletableFuture.completedFuture(null);
    }

    /** Ends the run if what depends on it throws. An ordinary future would swallow that. */
    private final class Unforgiving<T> extends CompletableFuture<T> {
        @Override
        public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
            return super.whenComplete((value, failure) -> {
                try {
                    action.accept(value, failure);
                } catch (RuntimeException thrown) {
                    world.scheduler.after(0, () -> {
                        throw thrown;
                    });
                }
            });
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
