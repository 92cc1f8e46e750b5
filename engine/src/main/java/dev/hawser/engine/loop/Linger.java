package dev.hawser.engine.loop;

/**
 * Decides how long the loop gathers between flushes. An idle node flushes at once. A busy one waits in proportion to
 * its load, since a flush costs it and each of its peers a packet, a signature and a sync however little it holds.
 */
public final class Linger {
    /** A shorter pause saves less than the timer costs. */
    private static final long MIN_LINGER_NANOS = 250_000;

    private final Settings settings;
    private long entriesThen;
    private long then;
    private double rate;
    private long lingerNanos;

    public Linger(Settings settings, long now) {
        this.settings = settings;
        then = now;
    }

    public void observe(long entries, long now) {
        if (now - then >= 10_000_000) {
            rate += ((entries - entriesThen) * 1e9 / (now - then) - rate) / 2;
            entriesThen = entries;
            then = now;
            long nanos = (long) (settings.maxLingerMicros() * 1000 * load());
            lingerNanos = nanos < MIN_LINGER_NANOS ? 0 : nanos;
        }
    }

    /** From 0 when idle, to 1 at the rate that has the longest pause. */
    public double load() {
        return Math.min(1, rate / settings.busyRate());
    }

    public long lingerNanos() {
        return lingerNanos;
    }
}
