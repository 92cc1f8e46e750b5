package dev.hawser.engine.replicas;

import dev.hawser.engine.loop.Loop;
import java.util.Locale;

/** How fast this node's copies gain on their shards, for status, and what they cost, for its log. */
public final class CopyMeter {
    private static final int PERIOD_SECONDS = 10;
    /** A few entries that were sent again are not worth a line. */
    private static final long LOGGED_BYTES = 4 << 20;

    private final Loop loop;
    private long gained;
    private double gainedPerSecond;
    /** Seconds in which slices were read or waited for, up to a period. */
    private int busySeconds;
    private int seconds;
    private long sentBytes;
    private long sentNanos;
    private long takenBytes;
    private long takenNanos;

    public CopyMeter(Loop loop) {
        this.loop = loop;
    }

    void sent(long gainedEntries, long bytes, long nanos) {
        gained += gainedEntries;
        sentBytes += bytes;
        sentNanos += nanos;
    }

    void took(long bytes, long nanos) {
        takenBytes += bytes;
        takenNanos += nanos;
    }

    /** By how many entries a second the members that this node feeds have lately come nearer; 0 if it feeds none. */
    public long gainedPerSecond() {
        return Math.round(gainedPerSecond);
    }

    void eachSecond(int backlogs, long entriesLeft) {
        busySeconds = gained == 0 && backlogs == 0 ? 0 : Math.min(busySeconds + 1, PERIOD_SECONDS);
        gainedPerSecond = busySeconds == 0 ? 0 : gainedPerSecond + (gained - gainedPerSecond) / busySeconds;
        gained = 0;
        if (++seconds % PERIOD_SECONDS == 0) {
            if (sentBytes + takenBytes >= LOGGED_BYTES || busySeconds == PERIOD_SECONDS) {
                loop.platform.log(String.format(Locale.ROOT,
                        "copies in %d s: sent %d MB for %d ms of work, took %d MB for %d ms; %d entries wait for %d"
                                + " replicas; %.0f%% of a core is spare",
                        PERIOD_SECONDS, sentBytes / 1_000_000, sentNanos / 1_000_000, takenBytes / 1_000_000,
                        takenNanos / 1_000_000, entriesLeft, backlogs, 100 * loop.budget.spareCores()));
            }
            sentBytes = 0;
            sentNanos = 0;
            takenBytes = 0;
            takenNanos = 0;
        }
    }
}
