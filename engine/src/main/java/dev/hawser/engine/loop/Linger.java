package dev.hawser.engine.loop;

import java.util.stream.DoubleStream;

/**
 * Decides how long the loop gathers between flushes. An idle node flushes at once. A busy one waits in proportion to
 * its load, since a flush costs it and each of its peers a packet, a signature and a sync however little it holds.
 * It waits longer still while its cores or a partner's are short of time, so that its replica set gets cheaper instead of
 * falling behind. A small node that only follows one leader does not wait: that leader's pause already spaces its flushes.
 */
public final class Linger {
    /** A shorter pause saves less than the timer costs. */
    private static final long MIN_LINGER_NANOS = 250_000;
    /** More than one leader's flushes, and fewer than two's. */
    private static final double MAX_BLOCKS_PER_PAUSE = 1.5;
    /** With less room than this, waits for the core add more to the tail than a longer pause does. */
    private static final double AMPLE_ROOM = 0.5;
    /** The same for one core that is the node's own. A host that throttles also counts its own work for the machine. */
    private static final double AMPLE_OWN_ROOM = 0.35;
    /**
     * On such a core the slowest appends take two pauses, so the pause stretches only this far while the node keeps up. It
     * has done so once this much room is left. journal/the-cycle.md has the measurements.
     */
    private static final double OWN_STRETCH = 1.4;
    private static final double SCANT_OWN_ROOM = 0.2;
    /** With less it is about to fall behind, which costs more than any pause. */
    private static final double LAST_OWN_ROOM = 0.04;
    /** The pause is at its longest once there is this much less room than is ample. */
    private static final double STRAIN_SPAN = 0.3;
    /** Under load such a host shows itself every few minutes. */
    private static final long THROTTLING_MEMORY_NANOS = 600_000_000_000L;
    /** By then flushes cost little beside the requests themselves. */
    private static final long STRAINED_MICROS = 20_000;
    /** The same on several cores: journal/one-cycle.md. */
    private static final long LARGE_STRAINED_MICROS = 3_600;
    /**
     * A small node's flush that holds so many entries costs little beside them, so a longer pause would only make callers
     * wait: journal/one-core-capacity.md.
     */
    private static final double ENTRIES_WORTH_A_FLUSH = 150;
    /** Two readings of the machine's load. A host can take a core's room within a second. */
    private static final double ROOM_MEMORY_NANOS = 400e6;

    private final Settings settings;
    private long entriesThen;
    private long then;
    private double rate;
    private long lingerNanos;
    private long statementsThen;
    private int blocksTaken;
    private double blockRate;
    private boolean syncsFirst;
    private double room = AMPLE_ROOM;
    private double partnersRoom = AMPLE_ROOM;
    private double stolen;
    private long throttledUntil;

    public Linger(Settings settings, long now) {
        this.settings = settings;
        then = now;
        throttledUntil = now;
    }

    /** Counts a block of another node's. */
    public void tookBlock() {
        blocksTaken++;
    }

    /** Takes the totals of entries stored and statements sealed. */
    public void observe(long entries, long statements, MachineLoad machine, long now) {
        if (now - then < 10_000_000) {
            return;
        }
        long sealed = statements - statementsThen;
        rate += ((entries - entriesThen + sealed) * 1e9 / (now - then) - rate) / 2;
        blockRate += (blocksTaken * 1e9 / (now - then) - blockRate) / 2;
        double weight = Math.min(1, (now - then) / ROOM_MEMORY_NANOS);
        room += (machine.room() - room) * weight;
        // Any host takes a core away for a moment now and then.
        stolen += (machine.stolen() - stolen) * weight;
        throttledUntil = stolen >= MachineLoad.THROTTLED ? now + THROTTLING_MEMORY_NANOS : throttledUntil;
        boolean pacedByLeader = settings.small() && sealed == 0 && blocksTaken > 0
                && blockRate * settings.maxLingerMicros() <= MAX_BLOCKS_PER_PAUSE * 1e6;
        long nanos = (long) (busyMicros(now) * 1000 * load());
        lingerNanos = pacedByLeader || nanos < MIN_LINGER_NANOS ? 0 : nanos;
        syncsFirst = blocksTaken > 0;
        entriesThen = entries;
        statementsThen = statements;
        blocksTaken = 0;
        then = now;
    }

    /** Takes the room of each peer that shares blocks with this node. Half of what flushes cost a node is for its peers' flushes. */
    public void observePartners(DoubleStream rooms) {
        partnersRoom = rooms.filter(each -> !Double.isNaN(each)).min().orElse(AMPLE_ROOM);
    }

    /** The pause on a core with no time to spare. */
    static long strainedMicros(Settings settings) {
        long longest = Math.min(settings.small() ? STRAINED_MICROS : LARGE_STRAINED_MICROS,
                settings.failureMillis() * 1000 / 30);
        return Math.max(longest, settings.maxLingerMicros());
    }

    private double busyMicros(long now) {
        double least = Math.min(room, partnersRoom);
        double usual = (double) settings.maxLingerMicros();
        double longest = (double) strainedMicros(settings);
        double shared = usual + MachineLoad.strain(least, AMPLE_ROOM, STRAIN_SPAN) * (longest - usual);
        if (!settings.small()) {
            return shared;
        }
        double own = usual + MachineLoad.strain(least, AMPLE_OWN_ROOM, AMPLE_OWN_ROOM - SCANT_OWN_ROOM)
                * (Math.min(longest, OWN_STRETCH * usual) - usual);
        double worthwhile = Math.max(usual, ENTRIES_WORTH_A_FLUSH * 1e6 / rate);
        double keepingUp = Math.min(worthwhile, now - throttledUntil < 0 ? shared : own);
        return keepingUp + MachineLoad.strain(least, LAST_OWN_ROOM, LAST_OWN_ROOM) * (longest - keepingUp);
    }

    /** Whether a flush waits for its sync before it sends. That pays only if there are others' blocks to ack. */
    public boolean syncsFirst() {
        return syncsFirst;
    }

    /** From 0 when idle, to 1 at the rate that has the longest pause. */
    public double load() {
        return Math.min(1, rate / settings.busyRate());
    }

    public long lingerNanos() {
        return lingerNanos;
    }
}
