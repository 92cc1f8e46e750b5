package dev.hawser.cli.admin;

import dev.hawser.cli.support.CliException;
import java.time.Duration;
import java.util.function.Supplier;

/** Paces a loop that waits for something: it looks often at first, and less often the longer it takes. */
final class Deadline {
    private static final Duration SHORTEST_PAUSE = Duration.ofMillis(50);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

    private final long startedAt = System.nanoTime();
    private final Duration limit;

    Deadline(Duration limit) {
        this.limit = limit;
    }

    void sleepOut() throws InterruptedException {
        Thread.sleep(limit.minusNanos(System.nanoTime() - startedAt));
    }

    /** Looks at the cluster for a loop that waits, which an outage shorter than the wait must not end. */
    <T> T outlast(Supplier<T> look) throws InterruptedException {
        while (true) {
            try {
                return look.get();
            } catch (CliException failure) {
                if (!failure.isPassing() || !pause()) {
                    throw failure;
                }
            }
        }
    }

    /** Sleeps a little and returns true, or returns false if the time is up. */
    boolean pause() throws InterruptedException {
        Duration spent = Duration.ofNanos(System.nanoTime() - startedAt);
        if (spent.compareTo(limit) >= 0) {
            return false;
        }
        Thread.sleep(Math.clamp(spent.toMillis() / 20, SHORTEST_PAUSE.toMillis(), LONGEST_PAUSE.toMillis()));
        return true;
    }
}
