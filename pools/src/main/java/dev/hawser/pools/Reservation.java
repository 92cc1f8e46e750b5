package dev.hawser.pools;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import org.jspecify.annotations.Nullable;

/**
 * What one request or connection holds of a node's {@link Pools}. Grow it before using more, and close it when the last
 * of that is let go. Thread-safe.
 */
public final class Reservation implements AutoCloseable {
    /** Larger ones leave some memory alone, so that small requests go on while large ones are refused. */
    public static final int SMALL_BYTES = 64 << 10;
    private static final int SMALL_REQUESTS_PART = 16;
    private static final Resource[] ALL = Resource.values();

    private final Pools pools;
    private final Payer payer;
    private final long[] amounts = new long[ALL.length];
    /** Null while it holds nothing. */
    private @Nullable Holdings holdings;
    private long total;
    private boolean closed;

    Reservation(Pools pools, Payer payer) {
        this.pools = pools;
        this.payer = payer;
    }

    public Payer payer() {
        return payer;
    }

    /** Takes this much more. Returns false, and changes nothing, past the payer's share or once closed. */
    public synchronized boolean add(Resource resource, long amount) {
        return resize(resource, amount(resource) + amount);
    }

    /** Holds this much from now on. Shrinking always succeeds; growing is as {@link #add}. */
    public synchronized boolean resize(Resource resource, long amount) {
        Pool pool = pools.get(resource);
        // One step counts as half the pool at most, so that the largest request can run, alone, on the smallest node.
        long wanted = resource == Resource.BYTES ? Math.min(amount, amount(resource) + pool.capacity() / 2) : amount;
        long more = wanted - amount(resource);
        if (more == 0 || (closed && more > 0)) {
            return more == 0;
        }
        Holdings own = holdings == null ? pools.join(payer) : holdings;
        boolean granted = more < 0 || pool.take(own, more, headroom(resource, wanted));
        if (more < 0) {
            pool.give(own, -more);
        }
        if (granted) {
            amounts[resource.ordinal()] = wanted;
            total += more;
        }
        holdings = total == 0 ? null : own;
        if (total == 0) {
            pools.leave(own);
        }
        return granted;
    }

    /** Takes what a request needs while it waits. Returns the refusal, holding nothing, if that is past a share. */
    public synchronized Reply.@Nullable Failure admit(Request request) {
        boolean reads = request instanceof Request.Read || request instanceof Request.Feed
                || request instanceof Request.OfShard;
        if (!add(Resource.BYTES, Footprint.of(request))) {
            return refusal(Resource.BYTES);
        }
        if (reads && !add(Resource.READS, 1)) {
            close();
            return refusal(Resource.READS);
        }
        return null;
    }

    public synchronized long amount(Resource resource) {
        return amounts[resource.ordinal()];
    }

    /**
     * Whether the payer has run out of memory, and has not yet given back enough. Ask before dear work whose size is not
     * known until it is half done, or a payer at its limit would have most of it done in vain.
     */
    public boolean isPayerOutOfMemory() {
        return pools.get(Resource.BYTES).isStillRefusing(payer);
    }

    /** What the payer holds in all its reservations. */
    public long payersTotal(Resource resource) {
        return pools.get(resource).heldBy(payer);
    }

    public long capacity(Resource resource) {
        return pools.get(resource).capacity();
    }

    /** What to answer when growing has failed. */
    public Reply.Failure refusal(Resource resource) {
        return pools.get(resource).refusal();
    }

    /** Gives everything back. It may be called again. */
    @Override
    public synchronized void close() {
        closed = true;
        for (int i = 0; i < amounts.length; i++) {
            if (amounts[i] > 0) {
                resize(ALL[i], 0);
            }
        }
    }

    private long headroom(Resource resource, long wanted) {
        if (resource != Resource.BYTES || wanted <= SMALL_BYTES || payer.kind() == Payer.Kind.OPERATORS) {
            return 0;
        }
        // Any tenant can pose as a stranger too, which must not double its share.
        return pools.get(resource).capacity() / (payer.kind() == Payer.Kind.STRANGERS ? 2 : SMALL_REQUESTS_PART);
    }
}
