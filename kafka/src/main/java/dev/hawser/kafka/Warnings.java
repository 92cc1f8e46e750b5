package dev.hawser.kafka;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;

/** Logs a trouble that lasts, but not at every poll. */
final class Warnings {
    private static final long GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Logger log;
    private final String pattern;
    private long warnedAt = System.nanoTime() - GAP_NANOS;

    Warnings(Logger log, String pattern) {
        this.log = log;
        this.pattern = pattern;
    }

    void warn(String cause) {
        if (System.nanoTime() - warnedAt >= GAP_NANOS) {
            warnedAt = System.nanoTime();
            log.warn(pattern, cause);
        }
    }
}
