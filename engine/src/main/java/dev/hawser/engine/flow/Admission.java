package dev.hawser.engine.flow;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Overload;
import dev.hawser.api.Reply;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a node takes an append, before the append has cost it anything. One that is taken waits in the
 * {@link FairQueue} if need be, so a burst is only slow. Once the backlog shows {@link Overload},
 * the node sheds: it refuses what would have to wait, until the excess ends.
 */
public final class Admission {
    /** While shedding, the wait that keeps the queue from running dry, unless commits are further apart. */
    private static final long SHORT_WAIT_NANOS = 40_000_000;
    /** Half of a caller's usual deadline. */
    private static final long LONGEST_WAIT_NANOS = 5_000_000_000L;

    private static final Reply.Failure OVERLOADED = Reply.Failure.of(ErrorCode.OVERLOADED,
            "this node is offered more appends than it can serve; slow down and retry");
    private static final Reply.Failure BURST = Reply.Failure.burst("this node has too many appends waiting");

    private final FairQueue queue;
    private final LongAdder overflowedBytes = new LongAdder();
    private final LongAdder shedBytes = new LongAdder();
    /** How many appends the node serves in a short wait. */
    private volatile long shortLine;
    private volatile long shortWaitNanos = SHORT_WAIT_NANOS;

    private final Overload<Payer> overload = new Overload<>();
    private long periodEnd;

    public Admission(FairQueue queue, long now) {
        this.queue = queue;
        periodEnd = now;
    }

    /** From any thread. Returns the refusal, or adds the append to the reservation. */
    public Reply.@Nullable Failure admit(Payer tenant, FairQueue.Lane lane, Reservation reservation, long bytes,
            long now) {
        if (overload.sheds(tenant)
                && (queue.tenantsInLine(lane) > shortLine || queue.waitedNanos(tenant, now) > shortWaitNanos)) {
            shedBytes.add(bytes);
            return OVERLOADED;
        }
        return reservation.add(Resource.APPENDS, bytes) ? null : overflow(tenant, bytes);
    }

    /** An append that there is no room or time for. Until that is known to be overload, its client asks again. */
    private Reply.Failure overflow(Payer tenant, long bytes) {
        boolean sheds = overload.sheds(tenant);
        (sheds ? shedBytes : overflowedBytes).add(bytes);
        return sheds ? OVERLOADED : BURST;
    }

    /** On the loop, several times a period. */
    public void tick(long now) {
        queue.advance();
        if (now - periodEnd >= 0) {
            periodEnd = now + Overload.PERIOD_NANOS;
            queue.refuseOlderThan(LONGEST_WAIT_NANOS, this::overflow);
            FairQueue.Served served = queue.takeServed();
            shortWaitNanos = Math.max(SHORT_WAIT_NANOS, queue.commitNanos());
            shortLine = served.appends() * SHORT_WAIT_NANOS / Overload.PERIOD_NANOS;
            overload.review(served.bytes(), shedBytes.sumThenReset(), queue.waitingBytes(),
                    overflowedBytes.sumThenReset() > 0, queue::waitingBytesByTenant);
        }
    }
}
