package dev.hawser.client.feed;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How a follower fares with one shard: when it was last proven current, and why not since. Under the follower's lock. */
final class Progress {
    static final int POLL_MILLIS = 5000;
    /** By then a replica has answered or refused, and the client has asked another. */
    static final int OVERDUE_MILLIS = 2000;

    private final int shard;
    private Reply.@Nullable Failure failure;
    private @Nullable Instant currentAt;
    private long proofDueAt = System.nanoTime();
    /** The last try at a proof found a backlog, so the next comes as soon as that is fetched. */
    private boolean proofOwed;
    private boolean hadMore;

    private boolean asking;
    private long askedAtNanos;
    private Instant askedAt = Instant.EPOCH;
    private int waitMillis;

    Progress(int shard) {
        this.shard = shard;
    }

    /**
     * Notes a request, and returns its wait. Events alone prove nothing, since a replica that is far behind has them
     * too. So now and then a request does not wait, which makes it linearizable.
     */
    int ask(int usualWaitMillis) {
        asking = true;
        askedAtNanos = System.nanoTime();
        askedAt = Instant.now();
        waitMillis = failure != null || askedAtNanos - proofDueAt >= 0 ? 0 : usualWaitMillis;
        return waitMillis;
    }

    void failed(Reply.Failure cause) {
        asking = false;
        failure = cause;
    }

    boolean hasFailed() {
        return failure != null;
    }

    /** @param fetched false if the request asked only whether there are events */
    void answered(Slice page, boolean fetched) {
        asking = false;
        failure = null;
        hadMore = page.more();
        long now = System.nanoTime();
        boolean proven = !page.more() && (waitMillis == 0 || page.bare());
        if (proven) {
            long waited = Math.min(waitMillis, TimeUnit.NANOSECONDS.toMillis(now - askedAtNanos));
            currentAt = askedAt.plusMillis(Math.max(0, waited - Request.Feed.PROOF_AGE_MILLIS));
        }
        if (proven || (waitMillis == 0 && fetched)) {
            proofDueAt = now + TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS);
            proofOwed = !proven;
        } else if (proofOwed && !page.more()) {
            proofDueAt = now;
        }
    }

    /** Every event of the shard that was committed before this has been fetched. */
    @Nullable
    Instant currentAt() {
        return currentAt;
    }

    /** Whether events are known to wait, or some from before the follower began may. */
    boolean mayHaveMore() {
        return hadMore || currentAt == null;
    }

    Reply.@Nullable Failure trouble(long now) {
        boolean overdue = asking && now - askedAtNanos > TimeUnit.MILLISECONDS.toNanos(waitMillis + OVERDUE_MILLIS);
        return failure == null && overdue
                ? Reply.Failure.of(ErrorCode.BEHIND, "no replica of shard " + shard + " has shown that it is current")
                : failure;
    }
}
