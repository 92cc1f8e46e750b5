package dev.hawser.engine.history;

import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.loop.Loop;
import java.util.LinkedHashMap;

/** How the archive's store has lately behaved. Safe from any thread. */
public final class ArchiveHealth {
    /** A store that has only failed for this many failure timeouts is worth an alarm. A wrong object is, at once. */
    private static final int OUTAGE_TIMEOUTS = 16;
    private static final String OUTAGE = "the archive is failing, so nothing is trimmed and archived events cannot be read;"
            + " see `archive status`";
    private static final Work READS = new Work("reads", 0);

    /** One kind of work on one shard. Its success says nothing of another kind's failure, or of another shard's objects. */
    public record Work(Object kind, int shard) {}

    private static final class Trouble {
        final String message;
        final boolean isOutage;
        final long at;
        /** A try that hangs has yet to show anything. */
        boolean isRetried;

        Trouble(StoreException failure, long at) {
            message = String.valueOf(failure.getMessage());
            isOutage = isOutage(failure);
            this.at = at;
        }
    }

    private final Loop loop;
    /** The newest last. */
    private final LinkedHashMap<Work, Trouble> troubles = new LinkedHashMap<>();
    private long outageSince;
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

    /** For a read on behalf of a client or a peer. */
    public void failed(StoreException failure) {
        if (!ArchiveWait.isLate(failure)) {
            failed(READS, failure);
        }
    }

    public synchronized void failed(Work work, StoreException failure) {
        long now = loop.platform.nanos();
        outageSince = hasOutage() ? outageSince : now;
        troubles.putLast(work, new Trouble(failure, now));
        if (now - reportedAt >= patience() && (!isOutage(failure) || now - outageSince >= patience())) {
            reportedAt = now;
            loop.post(() -> report(failure));
        }
    }

    public synchronized boolean hasOutage() {
        return troubles.values().stream().anyMatch(trouble -> trouble.isOutage);
    }

    private void report(StoreException failure) {
        loop.platform.log(String.valueOf(failure.getMessage()));
        loop.alarm(isOutage(failure)
                ? OUTAGE
                : "the archive has lost or changed an object, which this node's log names; run `archive verify`");
    }

    public synchronized void trying(Work work, boolean isUnderWay) {
        Trouble trouble = troubles.get(work);
        if (trouble != null) {
            trouble.isRetried = isUnderWay;
        }
    }

    public synchronized void worked(Work work) {
        troubles.remove(work);
        troubles.entrySet().removeIf(each -> each.getValue().isOutage && each.getKey().kind.equals(work.kind));
    }

    /** What was wrong with the old store is forgotten. */
    public synchronized void archiveMoved() {
        troubles.clear();
    }

    /** Forgets failures that have not recurred, and withdraws the alarm of an outage that is over. On the loop. */
    public synchronized void eachSecond() {
        troubles.values().removeIf(trouble -> !trouble.isRetried && loop.now() - trouble.at >= 3 * patience());
        if (!hasOutage()) {
            loop.mended(OUTAGE);
        }
    }

    /** The newest failure that is not over, or empty. */
    public synchronized String trouble() {
        return troubles.isEmpty() ? "" : troubles.lastEntry().getValue().message;
    }
}
