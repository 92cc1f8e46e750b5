package dev.hawser.engine.loop;

import dev.hawser.protocol.Urgency;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The one budget for all of a node's background work, in nanoseconds of work. It fills with a part of the time that the
 * machine leaves idle, and the most urgent work spends that first. Each kind also has a small share of its own, so that
 * it ends on a machine with no idle time. Work runs a slice at a time and pays afterwards, so no cost has to be known
 * in advance. journal/budget.md has the measurements. For the loop's thread only.
 */
public final class Budget {
    /** About how long a slice should take while there are callers to delay. */
    public static final long SLICE_NANOS = 2_000_000;

    /** Idle time is read after background work has had its part, so this takes a third of what would be idle. */
    private static final double PART_OF_IDLE = 0.5;
    /** How long unspent time is kept: a turn or two, so that slices never come in a crowd. */
    private static final long SAVED_NANOS = 10_000_000;
    /** For each core. A slice that took longer met a pause or a stuck disk, which is no reason to rest. */
    private static final long MOST_DEBT_NANOS = 50_000_000;
    /** With no idle time and a loop this late, callers are queueing, if only in their sockets. */
    private static final double NO_IDLE = 0.02;
    private static final long LATE_NANOS = 10_000_000;
    /** A least share then shrinks until the queue has had time to drain. It never stops, so the work still ends. */
    private static final long YIELD_NANOS = 300_000_000;
    private static final double PART_WHILE_YIELDING = 0.25;
    private static final double SMOOTHING_NANOS = 1e9;
    /** A node with fewer reads and entries a second has nobody to delay. */
    private static final double QUIET_RATE = 5;

    private static final class Account {
        double nanos;
        double share;

        void fill(long elapsed) {
            nanos = Math.min(nanos + elapsed * share, SAVED_NANOS * share);
        }

        long nanosUntilPaid() {
            return nanos >= 0 ? 0 : share == 0 ? Long.MAX_VALUE : (long) Math.ceil(-nanos / share);
        }
    }

    private record Queue(Urgency urgency, Account own, ArrayDeque<LongSupplier> slices) {}

    private final Settings settings;
    private final Counters counters;
    private final Account spare = new Account();
    private final List<Queue> queues = Arrays.stream(Urgency.values())
            .map(urgency -> new Queue(urgency, new Account(), new ArrayDeque<>())).toList();
    private double cores = 1;
    private double idle = 0.5;
    private double foregroundRate;
    private long liveEntries;
    private long foreground;
    private long observedAt;
    private long yieldUntil;
    private long filledAt;
    private long overcounted;
    private int waiting;
    private int offloaded;

    public Budget(Settings settings, Counters counters, long now) {
        this.settings = settings;
        this.counters = counters;
        observedAt = now;
        yieldUntil = now;
        filledAt = now;
    }

    /** The share of each core that a kind of work gets however busy the machine is. */
    private static double leastShare(Urgency urgency) {
        return switch (urgency) {
            case BLOCKING -> 1;
            case INDEX -> 0.1;
            case REDUNDANCY -> 0.12;
            case MOVE -> 0.08;
            case UPKEEP -> 0.01;
            case ARCHIVE -> 0.3;
        };
    }

    public void countLiveEntries(int count) {
        liveEntries += count;
    }

    /**
     * Renews the shares, on each tick.
     *
     * @param congested whether work queues here, as it can for the disk or the loop while cores are idle
     * @param late by how much this tick missed its time
     */
    public void observe(MachineLoad load, boolean congested, long late, long now) {
        long served = liveEntries + counters.get(Counters.Kind.READS) + counters.get(Counters.Kind.FEED_PAGES);
        double elapsed = Math.max(1, now - observedAt);
        double weight = Math.min(1, elapsed / SMOOTHING_NANOS);
        idle += (load.idle() - idle) * weight;
        foregroundRate += ((served - foreground) * 1e9 / elapsed - foregroundRate) * weight;
        foreground = served;
        observedAt = now;
        // Nodes that share a machine all see the same idle cores.
        cores = Math.min(load.cores(), Math.max(1, settings.cores()));
        if (congested || (load.idle() < NO_IDLE && late > LATE_NANOS)) {
            yieldUntil(now + YIELD_NANOS);
        }
        boolean yielding = yieldUntil - now > 0;
        spare.share = yielding ? 0 : PART_OF_IDLE * idle * cores;
        for (Queue queue : queues) {
            boolean yields = yielding && !queue.urgency.mustKeepPace();
            queue.own.share = leastShare(queue.urgency) * cores * (yields ? PART_WHILE_YIELDING : 1);
        }
    }

    /** Leaves all but a little to callers, who have a queue to work off. */
    public void yieldUntil(long time) {
        yieldUntil = time - yieldUntil > 0 ? time : yieldUntil;
    }

    /** Whether there is nobody to delay, so that work runs as fast as it can. */
    public boolean isUnlimited() {
        return foregroundRate < QUIET_RATE;
    }

    /** How many this node may count on. */
    public double cores() {
        return cores;
    }

    /** The cores' worth of time that background work may have beyond its least shares. */
    public double spareCores() {
        return isUnlimited() ? cores : spare.share;
    }

    /** Runs a slice in its turn. It returns what it cost, or a deposit that it settles with {@link #charge}. */
    public void await(Urgency urgency, LongSupplier slice) {
        queues.get(urgency.ordinal()).slices.add(slice);
        waiting++;
    }

    /**
     * Counts slices that run on other threads: 1 as one starts, and -1 as it ends. Their cost is not known until then, and
     * code that runs for the first time costs a hundred deposits, so each core has only one at a time.
     */
    void offloaded(int change) {
        offloaded += change;
    }

    /** Pays for a slice now, unless it would have to wait. */
    public boolean tryCharge(Urgency urgency, long nanos) {
        Queue queue = queues.get(urgency.ordinal());
        boolean now = queue.slices.isEmpty() && nanosUntilDue(queue) == 0;
        if (now) {
            charge(urgency, nanos);
        }
        return now;
    }

    /** A negative amount gives back a deposit. */
    public void charge(Urgency urgency, long nanos) {
        // A counter never falls, so what is given back comes off later charges.
        counters.add(Counters.Kind.BACKGROUND_NANOS, Math.max(0, nanos - overcounted));
        overcounted = Math.max(0, overcounted - nanos);
        Account own = queues.get(urgency.ordinal()).own;
        double mostDebt = isUnlimited() ? 0 : MOST_DEBT_NANOS * cores;
        own.nanos = Math.max(own.nanos - nanos, -mostDebt);
        spare.nanos = Math.max(spare.nanos - nanos, -mostDebt);
    }

    /** Runs the slices that can be paid for, most urgent first. */
    public void spend(long now) {
        spare.fill(now - filledAt);
        for (int i = 0; i < queues.size(); i++) {
            queues.get(i).own.fill(now - filledAt);
        }
        filledAt = now;
        for (int i = 0; waiting > 0 && i < queues.size(); i++) {
            Queue queue = queues.get(i);
            while (!queue.slices.isEmpty() && nanosUntilDue(queue) == 0) {
                waiting--;
                charge(queue.urgency, queue.slices.removeFirst().getAsLong());
            }
        }
    }

    /** How long after {@link #spend} the next slice is due; {@link Long#MAX_VALUE} if none waits. */
    public long nanosUntilDue() {
        long soonest = Long.MAX_VALUE;
        for (int i = 0; waiting > 0 && i < queues.size(); i++) {
            if (!queues.get(i).slices.isEmpty()) {
                soonest = Math.min(soonest, nanosUntilDue(queues.get(i)));
            }
        }
        return soonest;
    }

    private long nanosUntilDue(Queue queue) {
        if (queue.urgency == Urgency.BLOCKING || isUnlimited()) {
            return 0;
        }
        return offloaded >= cores && !queue.urgency.mustKeepPace()
                ? Long.MAX_VALUE
                : Math.min(queue.own.nanosUntilPaid(), spare.nanosUntilPaid());
    }
}
