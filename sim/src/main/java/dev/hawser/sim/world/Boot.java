package dev.hawser.sim.world;

import static dev.hawser.sim.world.Scheduler.MICRO;
import static dev.hawser.sim.world.Scheduler.MILLI;

import dev.hawser.api.LeaseClock;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.engine.Engine;
import dev.hawser.engine.directory.DirectoryStart;
import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.engine.loop.Platform;
import dev.hawser.peer.message.EncodedMessage;
import dev.hawser.peer.message.Frame;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import dev.hawser.storage.StoreHost;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.impl.LogStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One process: the production engine and store, on simulated threads, links and clock. */
public final class Boot implements Platform {
    private static final long NEVER = Long.MAX_VALUE;
    /** A loop that asks for this many turns in a row without a rest is spinning. */
    private static final int MAX_RESTLESS_TURNS = 20_000;
    /** How much of a pause a server's clock misses, on average. */
    private static final long UNNOTICED_PAUSE = 20 * MILLI;

    public final Machine machine;
    /** This end of each link, by peer. */
    final Map<Integer, Wire> wires = new TreeMap<>();
    Set<Integer> wanted = Set.of();

    private final World world;
    private final String name;
    private final Dice dice;
    private final long clockOrigin;
    private final double clockRate;
    private final LeaseClock clock;
    private final List<Runnable> whilePaused = new ArrayList<>();
    private final List<String> alarms = new ArrayList<>();
    private final List<String> raised = new ArrayList<>();
    private final List<String> log = new ArrayList<>();
    private @Nullable Engine engine;
    private @Nullable WatchedStore store;
    private long stepAt = NEVER;
    private long stepsAsked;
    private long readDelayNanos;
    private @Nullable ObjectStore formerArchive;
    /** Negative but in a read of the archive, whose clock shows the time that its own calls have taken. */
    private long owedBeforeRead = -1;
    private long tasksUntilDelay;
    private long taskDelayNanos;
    private long suspendedAt = NEVER;
    private long suspendedNanos;
    private int restlessTurns;
    private boolean paused;
    private long pausedAt;
    private long pausedNanos;
    private boolean ended;
    private boolean startedFromBase;

    Boot(World world, Machine machine, String name) {
        this.world = world;
        this.machine = machine;
        this.name = name;
        dice = new Dice(world.dice.nextLong());
        // The origin of a monotonic clock is arbitrary, and may be negative.
        clockOrigin = dice.nextLong() >> 2;
        clockRate = world.shape.skewed() ? dice.nextDouble(0.75, world.shape.fastestClock()) : 1;
        clock = new LeaseClock(this::steadyNanos, this::wallMillis);
    }

    void start() throws IOException {
        world.trace(() -> this + " starts");
        StoreHost threads = new StoreHost(task -> write(world.shape.syncNanos(), task),
                task -> write(4 * world.shape.syncNanos(), task), this::wake);
        WatchedStore opened = new WatchedStore(world, this,
                LogStore.open(machine.disk.mount(), world.cluster(), node(), StoreSettings.TINY, threads));
        store = opened;
        world.tell(watcher -> watcher.opened(this, opened));
        if (machine.directoryKept != Machine.WHOLE_COPY) {
            DirectoryStart.giveUpAfter(machine.directoryKept, world.cluster(), opened);
            machine.directoryKept = Machine.WHOLE_COPY;
        }
        Directory directory = DirectoryStart.of(world.keys.genesis(), Build.CURRENT, machine.pin, machine.directoryBase,
                opened, why -> {
                    log(why);
                    machine.directoryBase = null;
                });
        startedFromBase = directory.version() > 0;
        if (startedFromBase) {
            world.reach(Landmark.DIRECTORY_FROM_BASE);
        }
        engine = new Engine(world.shape.settings(node()).withLocalRetention(world.localRetentionBytes), machine.signer,
                directory, opened,
                this, machine.firstBoot);
        wake();
    }

    void end() {
        ended = true;
    }

    public int node() {
        return machine.node;
    }

    public Engine engine() {
        return Objects.requireNonNull(engine);
    }

    public WatchedStore store() {
        return Objects.requireNonNull(store);
    }

    public boolean leads(int shard) {
        Replica replica = engine().replica(shard);
        return replica != null && replica.leads();
    }

    public boolean startedFromBase() {
        return startedFromBase;
    }

    public boolean isAlive() {
        return !ended;
    }

    public boolean isPaused() {
        return paused;
    }

    public List<String> alarms() {
        return alarms;
    }

    /** With those that have been withdrawn. */
    public List<String> alarmsEverRaised() {
        return raised;
    }

    public List<String> logged() {
        return log;
    }

    /** Freezes every thread of the process. Its clock goes on. */
    public void pause(boolean pause) {
        if (pause != paused) {
            world.trace(() -> this + (pause ? " is paused" : " resumes"));
            pausedNanos += pause ? 0 : Math.max(0, nanos() - pausedAt - UNNOTICED_PAUSE);
            pausedAt = nanos();
            paused = pause;
            suspendedNanos += suspendedAt == NEVER ? 0 : world.scheduler.now() - suspendedAt;
            suspendedAt = NEVER;
            // Its threads wake in any order.
            whilePaused.forEach(task -> later(dice.nextLong(MILLI), task));
            whilePaused.clear();
            if (!pause) {
                later(MILLI / 2, this::readSockets);
            }
        }
    }

    /** Takes the frames that came during a pause. */
    private void readSockets() {
        for (Machine other : world.machines()) {
            Boot sender = other.boot();
            Wire wire = sender == null ? null : sender.wires.get(node());
            if (wire != null) {
                wire.deliver();
            }
        }
    }

    /** Freezes the machine until the pause is ended. Its monotonic clock stops, and its wall clock goes on. */
    public void suspend() {
        if (!paused) {
            pause(true);
            suspendedAt = world.scheduler.now();
        }
    }

    /** Runs a task in this process, unless it has ended by then. */
    public void later(long nanos, Runnable task) {
        world.scheduler.after(nanos, () -> {
            if (paused) {
                whilePaused.add(task);
            } else if (!ended) {
                task.run();
            }
        });
    }

    /** Takes turns, with no time passing, until the loop has nothing to do. */
    public void drain() {
        long rest;
        do {
            rest = step();
        } while (rest == 0);
    }

    private void write(long usualNanos, Runnable task) {
        later(world.vary(usualNanos) + machine.extraSyncNanos, () -> {
            if (machine.mayWrite(() -> write(usualNanos, task))) {
                task.run();
            }
        });
    }

    private void stepIn(long nanos) {
        long at = world.scheduler.now() + nanos;
        if (at < stepAt) {
            stepAt = at;
            long asked = ++stepsAsked;
            later(nanos, () -> {
                if (asked == stepsAsked) {
                    stepAt = NEVER;
                    step();
                }
            });
        }
    }

    private long step() {
        long rest = engine().step();
        restlessTurns = rest > 0 ? 0 : restlessTurns + 1;
        if (restlessTurns > MAX_RESTLESS_TURNS) {
            throw new Violation("progress", this + "'s event loop never rests");
        }
        machine.firstBoot &= !engine().founded();
        world.history.see(engine().directory());
        world.tell(watcher -> watcher.stepped(this));
        stepIn((long) (rest / clockRate) + MICRO);
        return rest;
    }

    void useKey(Signer signer) {
        later(0, () -> {
            world.network.rekey(this);
            engine().useSigner(machine.signer);
            world.trace(() -> this + " signs with key " + Words.rank(signer.keyCertificate().rank()));
            world.reach(Landmark.KEY_ADOPTED, this);
        });
    }

    @Override
    public long nanos() {
        return clock.nanos() + archiveReadNanos();
    }

    /** Has the nth next step of this node's own work on the archive take so much longer to reach the store. */
    public void delayArchiveTask(int nth, long nanos) {
        tasksUntilDelay = nth;
        taskDelayNanos = nanos;
    }

    /** For how long the read that is running has waited for the archive, or 0 if none is. */
    public long archiveReadNanos() {
        return owedBeforeRead < 0 ? 0 : world.archiveDelayNanos - owedBeforeRead;
    }

    @Override
    public long steadyNanos() {
        return clockOrigin + (long) ((Math.min(world.scheduler.now(), suspendedAt) - suspendedNanos) * clockRate);
    }

    @Override
    public long awakeNanos() {
        return nanos() - pausedNanos;
    }

    /** Simulated work takes no time. */
    @Override
    public long cpuNanos() {
        return 0;
    }

    @Override
    public long wallMillis() {
        return World.ORIGIN_MILLIS + machine.clockErrorMillis + (long) (world.scheduler.now() * clockRate) / MILLI;
    }

    @Override
    public MachineLoad machineLoad() {
        return machine.load.get();
    }

    @Override
    public RandomGenerator random() {
        return dice;
    }

    @Override
    public void wake() {
        stepIn(dice.nextLong(5 * MICRO, 100 * MICRO));
    }

    @Override
    public void offload(boolean bulk, Runnable task) {
        world.tell(watcher -> watcher.offloading(this));
        later(world.vary(bulk ? world.shape.syncNanos() : 50 * MICRO), task);
    }

    @Override
    public @Nullable ObjectStore archive() {
        return engine == null || engine.directory().archive() == null
                ? null
                : Objects.requireNonNullElse(machine.ownStore,
                        world.otherArchives.getOrDefault(engine.directory().archive(), world.archive));
    }

    @Override
    public @Nullable ObjectStore formerArchive() {
        if (engine != null && engine.directory().isArchiveMoving() && !world.otherArchives.isEmpty()) {
            formerArchive = world.otherArchives.getOrDefault(engine.directory().formerArchive(), world.archive);
        }
        return formerArchive;
    }

    @Override
    public boolean wasPutBack() {
        return machine.knownCopy;
    }

    @Override
    public void caughtUp() {
        machine.knownCopy = false;
    }

    @Override
    public void offloadArchive(Runnable task) {
        // A task cannot wait here, so a slow call delays the task after it.
        later(world.vary(world.shape.syncNanos()) + world.archiveDelayNanos
                + (--tasksUntilDelay == 0 ? taskDelayNanos : 0),
                task);
        world.archiveDelayNanos = 0;
    }

    @Override
    public void sleep(long nanos) {
        world.archiveDelayNanos += nanos;
    }

    @Override
    public boolean offloadArchive(Payer payer, Runnable task) {
        // Reads have threads of their own, so their slow calls delay the next read, and never the node's own work.
        later(world.vary(world.shape.syncNanos()) + readDelayNanos, () -> {
            long owed = world.archiveDelayNanos;
            owedBeforeRead = owed;
            task.run();
            owedBeforeRead = -1;
            readDelayNanos = world.archiveDelayNanos - owed;
            world.archiveDelayNanos = owed;
        });
        readDelayNanos = 0;
        return true;
    }

    @Override
    public void send(int node, List<EncodedMessage> frame) {
        world.network.send(this, node,
                new Frame(world.cluster(), frame.stream().map(EncodedMessage::message).toList()));
    }

    @Override
    public boolean hasRoom(int node) {
        Wire wire = wires.get(node);
        return wire != null && wire.hasRoom();
    }

    @Override
    public void connect(Map<Integer, String> peers) {
        wanted = new TreeSet<>(peers.keySet());
        later(world.vary(world.shape.linkNanos()), () -> world.network.maintain(this));
    }

    @Override
    public void keepDirectoryBase(byte[] base) {
        machine.directoryBase = base;
    }

    @Override
    public void giveUpDirectory(LogPosition pin, long kept) {
        world.scheduler.after(0, () -> {
            if (equals(machine.boot())) {
                machine.giveUpDirectory(pin, kept);
            }
        });
    }

    @Override
    public @Nullable String setAside(String name, Stream<Entry> entries, Coverage removals) throws IOException {
        if (machine.cannotSetAside) {
            throw new IOException("there is no room");
        }
        return machine.setAside.addAll(entries.filter(entry -> !entry.events(removals).isEmpty()).toList())
                ? name
                : null;
    }

    @Override
    public String searched() {
        return machine.searched;
    }

    @Override
    public void noteSearched(String history) {
        machine.searched = history;
    }

    @Override
    public void directoryChanged() {
        Directory directory = engine().directory();
        world.trace(() -> this + " has directory version " + directory.version());
        directory.topology().nodes().forEach(each -> machine.knownFloors.merge(each.id(), each.keyFloor(), Math::max));
        machine.pin = directory.pinned();
        IssuedKey issued = engine().issuedKey();
        if (issued != null && issued.rank() > machine.signer.keyCertificate().rank()) {
            // The bundle is written on another thread, and perhaps to another disk.
            later(world.vary(2 * world.shape.syncNanos()),
                    () -> machine.install(world.keys.signer(node(), issued.rank())));
        }
    }

    @Override
    public void log(String message) {
        world.trace(() -> this + " logs: " + message);
        log.add(message);
    }

    @Override
    public void mended(String alarm) {
        alarms.remove(alarm);
    }

    @Override
    public void alarm(String message) {
        if (alarms.contains(message)) {
            return;
        }
        world.trace(() -> this + " raises an alarm: " + message);
        alarms.add(message);
        raised.add(message);
        if (message.contains("another process")) {
            world.reach(Landmark.TWIN_DISPLACED, this);
        }
    }

    /** The engine survives such an error, which would hide it from the checks. */
    @Override
    public void requestFailed(Throwable cause) {
        if (!(cause instanceof WatchedStore.InjectedError)) {
            throw new IllegalStateException(this + " failed a request", cause);
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
