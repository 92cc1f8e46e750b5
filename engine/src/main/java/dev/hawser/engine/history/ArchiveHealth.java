package dev.hawser.engine.history;

import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.loop.Loop;

/** How the archive's store has lately behaved. Safe from any thread. */
public final class ArchiveHealth {
    /** A store that has only failed for this many failure timeouts is worth an alarm. A wrong object is, at once. */
    private static final int OUTAGE_TIMEOUTS = 16;

    private final Loop loop;
    private String trouble = "";
    private long troubleSince;
    private long failedAt;
    private long reportedAt;

    ArchiveHealth(Loop loop) {
        this.loop = loop;
        reportedAt = loop.now() - patience();
    }

    private long patience() {
        return OUTAGE_TIMEOUTS * loop.settings.failureNanos();
    }

    public static boolean isOutage(StoreException failure) {
        return failure.kind() != StoreException.Kind.WRONG && failure.kind() != StoreException.Kind.MISSING;
    }

    public synchronized void failed(StoreException failure) {
        long now = loop.platform.nanos();
        troubleSince = trouble().isEmpty() ? now : troubleSince;
        failedAt = now;
        trouble = String.valueOf(failure.getMessage());
        if (now - reportedAt >= patience() && (!isOutage(failure) || now - troubleSince >= patience())) {
            reportedAt = now;
            loop.post(() -> report(failure));
        }
    }

    private void report(StoreException failure) {
        loop.platform.log(String.valueOf(failure.getMessage()));
        loop.alarm(isOutage(failure)
                ? "the archive is failing, so nothing is trimmed and archived events cannot be read; see `archive status`"
                : "the archive has lost or changed an object, which this node's log names; run `archive verify`");
    }

    public synchronized void worked() {
        trouble = "";
    }

    /** The last failure, or empty if it is long past or something has worked since. */
    public synchronized String trouble() {
        return loop.platform.nanos() - failedAt < 3 * patience() ? trouble : "";
    }
}
