package dev.hawser.admin;

import java.time.Duration;

/** Paces a loop that waits for something: it looks often at first, and less often the longer it takes. */
public final class Deadline {
    private static final Duration SHORTEST_PAUSE = Duration.ofMillis(50);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

    private final long startedAt = System.nanoTime();
    private final Duration limit;

    public Deadline(Duration limit) {
        this.limit = limit;
    }

    public void sleepOut() throws InterruptedException {
        Thread.sleep(limit.minusNanos(System.nanoTime() - startedAt));
    }

    public boolean hasPassed() {
        return System.nanoTime() - startedAt >= limit.toNanos();
    }

    /** Sleeps a little and returns true, or returns false if the time is up. */
    public boolean pause() throws InterruptedException {
        Duration spent = Duration.ofNanos(System.nanoTime() - startedAt);
        if (spent.compareTo(limit) >= 0) {
            return false;
        }
        Thread.sleep(Math.clamp(spent.toMillis() / 20, SHORTEST_PAUSE.toMillis(), LONGEST_PAUSE.toMillis()));
        return true;
    }
}
