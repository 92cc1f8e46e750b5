package dev.hawser.sim.world;

import dev.hawser.archive.store.ObjectStore;
import dev.hawser.engine.Engine;
import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.storage.catalog.Manifest;
import dev.hawser.storage.disk.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's disk and bundle, which outlast its processes. A twin is a second machine with the same node id. */
public final class Machine {
    public static final long WHOLE_COPY = Long.MAX_VALUE;
    /** Stands for damage whose end cannot be seen from the names of the files. */
    private static final String ELSEWHERE = "";

    public final int node;
    public final SimulatedDisk disk;
    /** The entries with events that a recovery has made it give up. */
    public final List<Entry> setAside = new ArrayList<>();
    public boolean cannotSetAside;
    /** What a recovery has left in the data folder for each start. */
    private final List<Function<Engine, CompletableFuture<Void>>> required = new ArrayList<>();
    String searched = "";
    /** Machines that do not get what this one sends. */
    final Set<Machine> unheardBy = new HashSet<>();
    /** The key floors in the bundle, which an old disk does not take back. */
    final Map<Integer, Long> knownFloors = new HashMap<>();
    Supplier<MachineLoad> load = () -> new MachineLoad(1, 0.9, 0);
    /** The position of the directory that the bundle pins. */
    @Nullable
    LogPosition pin;
    byte @Nullable [] directoryBase;
    Signer signer;
    boolean firstBoot;
    /** In place of the world's, as for a machine that lacks its mount. Change it only while the machine is off. */
    public @Nullable ObjectStore ownStore;
    long extraSyncNanos;
    /** Whether it is in one of the pauses of {@link #stutter}, for which heartbeats wait in their sockets. */
    boolean stuttering;
    /** What each of its links to a peer carries, or 0 for no limit. */
    long bytesPerSecond;
    long directoryKept = WHOLE_COPY;
    /** Whether the bundle shows that the disk is from before an earlier start. */
    boolean knownCopy;
    long clockErrorMillis;
    private boolean hadWrongClock;

    private final World world;
    private final String name;
    private final ArrayDeque<Runnable> stalledWrites = new ArrayDeque<>();
    private @Nullable Boot boot;
    private @Nullable WatchedStore lastStore;
    private int boots;
    private boolean stalled;
    private boolean rotten;
    /** The damaged files, if they are known. Once all have been written again, the disk is no longer rotten. */
    private final Set<String> rottenFiles = new HashSet<>();
    private boolean everRotten;
    private boolean behind;

    Machine(World world, Signer signer, boolean twin) {
        this.world = world;
        this.signer = signer;
        node = signer.keyCertificate().node();
        name = (twin ? "twin" : "n") + node;
        disk = new SimulatedDisk(world.dice.nextLong());
        firstBoot = !twin;
        behind = twin;
    }

    /** The running process, or null. */
    public @Nullable Boot boot() {
        return boot;
    }

    public @Nullable LogPosition pin() {
        return pin;
    }

    public Signer signer() {
        return signer;
    }

    /** Starts a process unless one is running. It returns null if the store refuses the disk. */
    public @Nullable Boot start() {
        if (boot == null) {
            Boot next = new Boot(world, this, name + "#" + ++boots);
            try {
                next.start();
                boot = next;
                lastStore = next.store();
                world.network.join(next);
                List.copyOf(required).forEach(each -> give(each, next));
            } catch (IOException refusal) {
                next.end();
                world.trace(() -> next + " refuses to start: " + refusal.getMessage());
                world.reach(Landmark.START_REFUSED, next);
            }
        }
        return boot;
    }

    /** Gives something to the running process, and to each later one until it is done or the disk goes. */
    public void require(Function<Engine, CompletableFuture<Void>> step) {
        required.add(step);
        if (boot != null) {
            give(step, boot);
        }
    }

    private void give(Function<Engine, CompletableFuture<Void>> step, Boot to) {
        var _ = step.apply(to.engine()).thenRun(() -> required.remove(step));
    }

    /** The process dies, its connections close, and what it wrote stays in the page cache. */
    public void kill() {
        stop("is killed", true);
        disk.kill();
    }

    /** The process dies without a word to its peers, and unsynced writes may be lost. */
    public void cutPower() {
        stop("loses power", false);
        disk.powerLoss();
    }

    private void stop(String how, boolean closesLinks) {
        Boot dying = boot;
        if (dying != null) {
            world.trace(() -> dying + " " + how);
            boot = null;
            stalledWrites.clear();
            dying.store().synced();
            dying.end();
            world.network.leave(dying, closesLinks);
        }
    }

    public void wipe() {
        restore(new SimulatedDisk(0));
        rotten = false;
        rottenFiles.clear();
    }

    public void restore(SimulatedDisk backup) {
        kill();
        world.trace(() -> this + " gets " + (backup.names().isEmpty() ? "an empty" : "an old") + " disk");
        disk.restore(backup);
        searched = "";
        required.clear();
        markBehind();
    }

    /** The same, for a copy that the bundle can tell from the disk that it last ran with. */
    public void restoreKnownCopy(SimulatedDisk backup) {
        restore(backup);
        knownCopy = true;
    }

    /** Makes the time of day wrong by so much, from now on. */
    public void setClockError(long millis) {
        world.trace(() -> this + "'s clock is off by " + millis + " ms");
        clockErrorMillis = millis;
        hadWrongClock |= millis != 0;
    }

    public boolean hadWrongClock() {
        return hadWrongClock || world.shape.skewed();
    }

    /** Puts back the bundle as it was founded, with an empty disk. */
    public void restoreFirstBoot() {
        wipe();
        firstBoot = true;
        pin = null;
        directoryBase = null;
    }

    /** Restarts the node with another pin, and with its copy of the directory through an index. */
    public void giveUpDirectory(LogPosition pinned, long kept) {
        kill();
        pin = pinned;
        directoryBase = kept == WHOLE_COPY ? directoryBase : null;
        directoryKept = kept;
        start();
    }

    public void deleteDirectoryBase() {
        directoryBase = null;
    }

    /** Copies the disk and the bundle's part of the directory. The result puts them back, and starts nothing. */
    public Runnable copyWithBundle() {
        SimulatedDisk backup = disk.copy();
        LogPosition pinThen = pin;
        byte[] baseThen = directoryBase;
        return () -> {
            restore(backup);
            knownCopy = false;
            pin = pinThen;
            directoryBase = baseThen;
        };
    }

    /** Records that the disk may lack something which this node has promised. */
    public void markBehind() {
        lastStore = null;
        behind = true;
    }

    /** Records that the disk's bytes have been tampered with. The damage may come to light at any later time. */
    public void markRotten() {
        markRotten(ELSEWHERE);
    }

    public void markRotten(String file) {
        rotten = true;
        everRotten = true;
        rottenFiles.add(file.startsWith("log-") ? file : ELSEWHERE);
    }

    /** From now on it is held to its promises again, once it has made up for what it may have lost at a start. */
    public void reviewRot() {
        if (rotten && boot != null && !boot.store().hasDamage() && Collections.disjoint(rottenFiles, disk.names())
                && !rottenFiles.contains(ELSEWHERE)) {
            world.trace(() -> this + " has mended its log");
            rotten = false;
            rottenFiles.clear();
            markBehind();
        }
    }

    public boolean wasEverRotten() {
        return everRotten;
    }

    /** As the manual says to rebuild the index. */
    public void killAndDeleteManifest() {
        kill();
        disk.delete(Manifest.FILE);
    }

    /** Records that every replica here is recovered again. */
    public void markCaughtUp() {
        behind = false;
    }

    /** Whether the disk holds all that the node ever synced, or has made up for it: what a vouch asserts. */
    public boolean isIntact() {
        return !behind && !rotten;
    }

    public boolean isRotten() {
        return rotten;
    }

    public boolean isFounded() {
        return !firstBoot;
    }

    /** What the last process wrote, or null if the disk has been tampered with since. */
    public @Nullable WatchedStore lastStore() {
        return rotten ? null : lastStore;
    }

    /** Sets what the node reads of its cores. Simulated work takes no time, so by itself the machine is nearly idle. */
    public void reportLoad(Supplier<MachineLoad> readings) {
        load = readings;
    }

    public void slowSyncs(long nanos) {
        world.trace(() -> this + "'s writes take " + nanos / Scheduler.MILLI + " ms longer");
        extraSyncNanos = nanos;
    }

    /** Limits the frames that it sends to each peer, as lost packets do, and spares its heartbeats. 0 ends that. */
    public void choke(long rate) {
        world.trace(() -> this + (rate == 0 ? " sends freely" : " sends " + rate + " bytes a second"));
        bytesPerSecond = rate;
        if (rate == 0 && boot != null) {
            boot.wires.values().forEach(Wire::unchoke);
        }
    }

    /** Pauses its process again and again, as a CPU quota does. Returns what ends that. */
    public Runnable stutter(LongSupplier pauseNanos, long runNanos) {
        AtomicBoolean over = new AtomicBoolean();
        stutter(pauseNanos, runNanos, over);
        return () -> over.set(true);
    }

    private void stutter(LongSupplier pauseNanos, long runNanos, AtomicBoolean over) {
        if (over.get()) {
            return;
        }
        Boot victim = boot;
        long pause = pauseNanos.getAsLong();
        if (victim != null && !victim.isPaused() && pause > 0) {
            victim.pause(true);
            stuttering = true;
            world.scheduler.after(pause, () -> {
                stuttering = false;
                victim.pause(false);
            });
        }
        world.scheduler.after(pause + runNanos, () -> stutter(pauseNanos, runNanos, over));
    }

    /** While stalled, no write or sync finishes, and none fails. */
    public void stallDisk(boolean stall) {
        if (stall != stalled) {
            world.trace(() -> this + (stall ? "'s disk stalls" : "'s disk moves again"));
        }
        stalled = stall;
        while (!stall && !stalledWrites.isEmpty()) {
            stalledWrites.removeFirst().run();
        }
    }

    /** Returns false, and keeps {@code retry} for later, if the disk is stalled. */
    boolean mayWrite(Runnable retry) {
        return !stalled || !stalledWrites.add(retry);
    }

    /** Puts a key in the bundle, as a rotation or a re-enrolment does. */
    public void install(Signer newer) {
        if (newer.keyCertificate().rank() > signer.keyCertificate().rank()) {
            world.trace(() -> this + " takes key " + Words.rank(newer.keyCertificate().rank()));
            signer = newer;
            if (boot != null) {
                boot.useKey(newer);
            }
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
