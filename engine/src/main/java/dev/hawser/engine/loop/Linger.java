package dev.hawser.engine.loop;

/**
 * Decides how long the loop gathers between flushes. An idle node flushes at once. A busy one waits in proportion to
 * its load, since a flush costs it and each of its peers a packet, a signature and a sync however little it holds.
 * A small node that only follows one leader does not wait: that leader's pause already spaces its flushes.
 */
public final class Linger {
    /** A shorter pause saves less than the timer costs. */
    private static final long MIN_LINGER_NANOS = 250_000;
    /** More than one leader's flushes, and fewer than two's. */
    private static final double MAX_BLOCKS_PER_PAUSE = 1.5;

    private final Settings settings;
    private long entriesThen;
    private long then;
    private double rate;
    private long lingerNanos;
    private long statementsThen;
    private int blocksTaken;
    private double blockRate;
    private boolean syncsFirst;

    public Linger(Settings settings, long now) {
        this.settings = settings;
        then = now;
    }

    /** Counts a block of another node's. */
    public void tookBlock() {
        blocksTaken++;
    }

    /** Takes the totals of entries stored and statements sealed. */
    public void observe(long entries, long statements, long now) {
        if (now - then < 10_000_000) {
            return;
        }
        long sealed = statements - statementsThen;
        rate += ((entries - entriesThen + sealed) * 1e9 / (now - then) - rate) / 2;
        blockRate += (blocksTaken * 1e9 / (now - then) - blockRate) / 2;
        boolean pacedByLeader = settings.syncBeforeSend() && sealed == 0 && blocksTaken > 0
                && blockRate * settings.maxLingerMicros() <= MAX_BLOCKS_PER_PAUSE * 1e6;
        long nanos = (long) (settings.maxLingerMicros() * 1000 * load());
        lingerNanos = pacedByLeader || nanos < MIN_LINGER_NANOS ? 0 : nanos;
        syncsFirst = settings.syncBeforeSend() && blocksTaken > 0;
        entriesThen = entries;
        statementsThen = statements;
        blocksTaken = 0;
        then = now;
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
