package dev.hawser.engine.liveness;

import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.engine.loop.Timeouts;
import dev.hawser.storage.Store;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/**
 * Reaches this node's {@link NodeHealth}. Slow, busy and late are judged against the peers' own figures, so what all
 * share counts against none. journal/node-health.md has the measurements.
 */
public final class SelfCheck {
    /**
     * The time over which a node's room is averaged, and so in which a change of load shows in it. On a shared host the
     * average over 2 s wanders by more than hand-overs can mend.
     */
    public static final long ROOM_MEMORY_NANOS = 8_000_000_000L;
    /** With less room than this, appends begin to queue for the cores. */
    public static final double TIGHT_ROOM = 0.25;
    /** How far a node's room must be below its peers' usual one for it to be busy. */
    public static final double BUSY_MARGIN = 0.12;
    /** A core that is overrun or throttled cannot wait for that average. Its room is held within a margin of one over this time. */
    private static final double RECENT_NANOS = 500e6;
    private static final double RECENT_MARGIN = 0.15;
    /** A reading of a fifth of a second is no finer than this. */
    private static final double NO_IDLE = 0.06;
    private static final int TIMES_SLOWER = 4;
    /** A commit does not wait for its leader's disk, which matters only once writes pile up. */
    private static final int DISK_DISCOUNT = 10;

    private final Loop loop;
    private final Timeouts timeouts;
    private final long startedAt;
    /** A hand-over holds up a shard for about eight flushes, so it cannot pay for a shorter delay. */
    private final long harmless;
    private final Backoff unfit;
    /** Being busy comes and goes, which must not lengthen a worse verdict. Its cause takes long to show that it has gone. */
    private final Backoff busy;
    private final Pauses pauses;
    private final Delays syncs = new Delays();
    private final Delays latenesses = new Delays();
    private long settledAt;
    private long checkedAt;
    private long sampledAt;
    private long keptUpAt;
    private long congestedUntil;
    private long roundTrip;
    private long syncDelay;
    private long diskStill;
    private double settledRoom;
    private double recentRoom = 1;
    private long lastWait;
    private boolean overrun;
    private NodeHealth previous = NodeHealth.STARTING;

    SelfCheck(Loop loop) {
        this.loop = loop;
        timeouts = loop.timeouts;
        startedAt = loop.now();
        harmless = Math.max(timeouts.failure() / 60, 8 * 1000 * loop.settings.maxLingerMicros());
        unfit = new Backoff(timeouts.shortestBackoff(), 7, startedAt);
        busy = new Backoff(ROOM_MEMORY_NANOS, 4, startedAt);
        pauses = new Pauses(timeouts.failure());
        settledAt = startedAt + timeouts.shortestBackoff();
        checkedAt = startedAt;
        sampledAt = startedAt;
        keptUpAt = startedAt;
        congestedUntil = startedAt;
    }

    /**
     * Call at each tick.
     *
     * @param paused the nanoseconds since the last call for which the process was paused
     * @param usualRoundTrip gives that of the median link
     */
    Condition check(Vitals vitals, long paused, LongSupplier usualRoundTrip, boolean portUnreachable,
            boolean cutOff, List<Condition> peers) {
        long now = loop.now();
        // Links return one by one, and a shard that is handed back before most have finds no majority.
        settledAt = cutOff ? now + timeouts.stragglers() : settledAt;
        measure(vitals, paused, usualRoundTrip, peers);
        // A pause is noticed only after its first 10 to 30 ms. Shorter ones come in runs on a machine that is well.
        long habitual = 2 * pauses.add(paused, now);
        long pause = judgeCores(vitals, habitual < timeouts.harmlessPause() ? 0 : habitual);
        long delay = Math.max(pause, Math.max(roundTrip, syncDelay));
        long lateness = latenesses.add(vitals.late());
        if (vitals.isQueueing(timeouts) || delay > timeouts.failure()) {
            congestedUntil = now + timeouts.failure();
        }
        boolean congested = congestedUntil - now > 0;
        NodeHealth health = unfit.hold(reasonToFollow(delay, portUnreachable, peers), now);
        if (health == NodeHealth.WELL) {
            health = busy.hold(isShortOfRoom(peers) ? NodeHealth.BUSY : NodeHealth.WELL, now);
        }
        Store.Health disk = loop.store.health();
        if (disk == Store.Health.FAILED || diskStill >= timeouts.failure()) {
            health = NodeHealth.DISK_STUCK;
        } else if (disk == Store.Health.FULL) {
            health = NodeHealth.DISK_FULL;
        } else if (health == NodeHealth.WELL && now - settledAt < 0) {
            health = NodeHealth.STARTING;
        } else if (health == NodeHealth.WELL && (congested || isLate(lateness, peers))) {
            health = NodeHealth.BEHIND;
        }
        Condition own = new Condition(health, disk == Store.Health.FULL, vitals.diskStill() > timeouts.queueing(),
                congested, delay, lateness, room());
        noteChange(own);
        return own;
    }

    private void measure(Vitals vitals, long paused, LongSupplier usualRoundTrip, List<Condition> peers) {
        long now = loop.now();
        long elapsed = now - checkedAt;
        checkedAt = now;
        MachineLoad load = loop.platform.machineLoad();
        // The cores are idle while the process is paused, which says nothing of its room.
        double ran = Math.max(0, elapsed - paused) + 1.0;
        settledRoom += (load.room() - settledRoom)
                * Math.min(1, ran / Math.min(ROOM_MEMORY_NANOS, now - startedAt + 1));
        boolean squeezed = load.cores() < 2 && (overrun || load.isThrottled());
        recentRoom += ((squeezed ? load.room() : settledRoom) - recentRoom)
                * Math.min(1, elapsed / RECENT_NANOS);
        // A sync is not stuck for having been paused, nor yet for a stall of storage that the peers share.
        boolean shared = vitals.diskStill() < timeouts.sharedStall()
                && 2 * peers.stream().filter(Condition::diskWaiting).count() >= Math.max(1, peers.size());
        diskStill = Math.min(vitals.diskStill(), shared ? timeouts.news() : diskStill + elapsed - paused);
        if (now - sampledAt >= timeouts.delaySample()) {
            sampledAt = now;
            roundTrip = usualRoundTrip.getAsLong();
            syncDelay = syncs.add(vitals.syncWait()) / DISK_DISCOUNT;
        }
    }

    /** Finds whether the node is overrun. Takes its habitual pause, and returns it unless that is part of being so. */
    private long judgeCores(Vitals vitals, long pause) {
        MachineLoad load = loop.platform.machineLoad();
        // With more cores the loop fills before they do, so peers that seem to have room may have none.
        boolean full = load.idle() < NO_IDLE && load.cores() < 2;
        // A host throttles a machine that uses its whole share. Such pauses end with the load, so room is the remedy.
        boolean throttled = full && pause > 0 && load.isThrottled();
        // One long wait is a collection, and full cores may only be compiling. With both, and twice, a queue is growing.
        long wait = Math.max(vitals.late(), vitals.frameWait());
        overrun = throttled || (full && Math.min(lastWait, wait) > timeouts.harmlessPause());
        lastWait = wait;
        return throttled ? 0 : pause;
    }

    /** A moment with a full core is common, and shedding for it would only fill the peers: journal/stable-under-strain.md. */
    boolean isOverrun() {
        return overrun && recentRoom < 0;
    }

    private double room() {
        return Math.min(settledRoom, recentRoom + RECENT_MARGIN);
    }

    void expectRoom(double change) {
        settledRoom = Math.clamp(settledRoom + change, -1, 1);
        recentRoom = Math.clamp(recentRoom + change, -1, 1);
    }

    /** The worst reason to give all shards away, or {@link NodeHealth#WELL}. */
    private NodeHealth reasonToFollow(long delay, boolean portUnreachable, List<Condition> peers) {
        long now = loop.now();
        if (delay <= harmless || peers.isEmpty()
                || delay / TIMES_SLOWER <= median(peers.stream().mapToLong(Condition::delay))) {
            keptUpAt = now;
        }
        if (loop.takeFailedRequest() || portUnreachable) {
            return portUnreachable ? NodeHealth.CLIENT_PORT : NodeHealth.FAILED_REQUEST;
        }
        // When all slow down together, each knows its own delay before it hears of the others'.
        if (now - keptUpAt > timeouts.news()) {
            return delay == roundTrip
                    ? NodeHealth.SLOW_LINKS
                    : delay == syncDelay ? NodeHealth.SLOW_DISK : NodeHealth.PAUSES;
        }
        return NodeHealth.WELL;
    }

    private boolean isShortOfRoom(List<Condition> peers) {
        double usualRoom = usualRoom(peers.stream().mapToDouble(Condition::room));
        // It stays busy until it has made up half of the margin.
        double margin = previous == NodeHealth.BUSY ? BUSY_MARGIN / 2 : BUSY_MARGIN;
        return room() < Math.min(TIGHT_ROOM, usualRoom - margin);
    }

    /** The median, so that one liar makes nobody busy. It is NaN if there are none. */
    public static double usualRoom(DoubleStream rooms) {
        double[] sorted = rooms.sorted().toArray();
        int count = sorted.length;
        return count == 0 ? Double.NaN : (sorted[(count - 1) / 2] + sorted[count / 2]) / 2;
    }

    /** As a node is that compiles its code and catches up at once. The work of leading would swamp it. */
    private boolean isLate(long lateness, List<Condition> peers) {
        return lateness > timeouts.punctual() && lateness / 2 > median(peers.stream().mapToLong(Condition::lateness));
    }

    private static long median(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    }

    private void noteChange(Condition own) {
        NodeHealth health = own.health();
        if (health.standing() != previous.standing()) {
            loop.platform.log("health: " + health.describe() + " (room " + Math.round(100 * own.room()) + "%, delay "
                    + own.delay() / 1_000_000 + " ms)");
        }
        previous = health;
    }
}
