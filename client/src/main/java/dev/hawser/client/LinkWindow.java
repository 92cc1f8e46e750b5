package dev.hawser.client;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How many pages a reader, or large appends an import, has under way. A slow link carries them in turn, and one that
 * misses its deadline is sent again, so too many would fill the link and give nothing. Applications never need it.
 */
public final class LinkWindow {
    public static final int MOST = 8;
    private static final int FIRST = 2;
    public static final long QUICK_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final LongSupplier clock;
    private int allowed = FIRST;
    private long cameAt;

    public LinkWindow() {
        this(System::nanoTime);
    }

    public LinkWindow(LongSupplier clock) {
        this.clock = clock;
        cameAt = clock.getAsLong();
    }

    /** The time for a request that is asked for now. */
    public long now() {
        return clock.getAsLong();
    }

    public synchronized int allowed() {
        return allowed;
    }

    /** For one who has {@code most} under way on a fast link. It falls faster than {@link #allowed}, to a 64th. */
    public synchronized long scale(long most) {
        return most * allowed * allowed / (MOST * MOST);
    }

    /** A request of that time has ended. A failure says nothing of the link if another has succeeded meanwhile. */
    public synchronized void ended(long askedAt, boolean came) {
        long now = now();
        if (came && now - askedAt < QUICK_NANOS) {
            allowed = Math.min(MOST, allowed + 1);
        } else if (now - askedAt > SLOW_NANOS && (came || cameAt - askedAt <= 0)) {
            allowed = Math.max(1, allowed / 2);
        }
        cameAt = came ? now : cameAt;
    }
}
