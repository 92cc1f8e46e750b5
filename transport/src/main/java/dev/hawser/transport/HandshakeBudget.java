package dev.hawser.transport;

import dev.hawser.pools.TokenBucket;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds one port's unauthenticated connections in number and rate, without letting them shut others out.
 *
 * <p>A new connection is never refused for lack of room: the oldest silent one is evicted. A handshake that succeeds
 * uses a tenth as much of the rate as one that fails, and a host that has authenticated before has a rate of its own.
 */
public final class HandshakeBudget {
    static final int MAX_WAITING = 512;
    static final int BURST = 256;
    private static final long NANOS_EACH = TimeUnit.SECONDS.toNanos(1) / 50;
    /** What {@link #reserve} returns when the handshake would have to wait too long. */
    public static final long REFUSED = -1;
    private static final int KNOWN_HOSTS = 4096;

    public interface Waiter {
        InetAddress source();

        void refuse(Refusal refusal);
    }

    private final Set<Waiter> silent = new LinkedHashSet<>();
    private final Map<Waiter, TokenBucket> shaking = new LinkedHashMap<>();
    /** Apart from those that shake hands, which would otherwise be evicted before their turn came. */
    private final Map<Waiter, TokenBucket> reserved = new HashMap<>();
    private final TokenBucket strangers = new TokenBucket();
    private final Map<InetAddress, TokenBucket> known = new LinkedHashMap<>(16, 0.75f, true);

    /** Whether a handshake from that host would be refused now. */
    synchronized boolean isSpent(InetAddress source, long now) {
        return waitNanos(known.getOrDefault(source, strangers), now) > 0;
    }

    /** How long until the bucket has room for one more handshake. */
    private static long waitNanos(TokenBucket bucket, long now) {
        return Math.max(0, bucket.debtNanos(now) - (BURST - 1) * NANOS_EACH);
    }

    void arrived(Waiter waiter) {
        Waiter evicted = null;
        synchronized (this) {
            if (silent.size() >= MAX_WAITING) {
                evicted = removeOldest(silent);
            }
            silent.add(waiter);
        }
        evict(evicted);
    }

    /** Whether the connection may start its handshake. */
    boolean begin(Waiter waiter, long now) {
        boolean allowed = reserve(waiter, now, 0) != REFUSED;
        if (allowed) {
            start(waiter);
        }
        return allowed;
    }

    /** The nanoseconds after which the connection may {@link #start}, or {@link #REFUSED}. */
    public synchronized long reserve(Waiter waiter, long now, long patienceNanos) {
        silent.remove(waiter);
        TokenBucket bucket = known.getOrDefault(waiter.source(), strangers);
        long wait = waitNanos(bucket, now);
        if (wait > patienceNanos) {
            return REFUSED;
        }
        bucket.take(NANOS_EACH, now);
        reserved.put(waiter, bucket);
        return wait;
    }

    public void start(Waiter waiter) {
        Waiter evicted = null;
        synchronized (this) {
            if (shaking.size() >= MAX_WAITING) {
                evicted = removeOldest(shaking.keySet());
            }
            shaking.put(waiter, Objects.requireNonNull(reserved.remove(waiter)));
        }
        evict(evicted);
    }

    /** Refunds most of the handshake, and returns how many connections are still unauthenticated. */
    public synchronized int succeeded(Waiter waiter) {
        TokenBucket bucket = shaking.remove(waiter);
        if (bucket != null) {
            bucket.refund(NANOS_EACH - NANOS_EACH / 10);
        }
        known.computeIfAbsent(waiter.source(), host -> new TokenBucket());
        if (known.size() > KNOWN_HOSTS) {
            removeOldest(known.keySet());
        }
        return silent.size() + shaking.size();
    }

    /**
     * A whole request has come with no valid key. From a host that has shown one, that counts as a success: it may be a
     * proxy, whose other callers must not pay for this one.
     */
    public synchronized void spoke(Waiter waiter) {
        if (known.containsKey(waiter.source())) {
            succeeded(waiter);
        }
    }

    public synchronized void left(Waiter waiter) {
        silent.remove(waiter);
        shaking.remove(waiter);
        TokenBucket unused = reserved.remove(waiter);
        if (unused != null) {
            unused.refund(NANOS_EACH);
        }
    }

    private static void evict(@Nullable Waiter waiter) {
        if (waiter != null) {
            waiter.refuse(Refusal.TOO_MANY_CONNECTIONS);
        }
    }

    private static <T> T removeOldest(Set<T> set) {
        T oldest = set.iterator().next();
        set.remove(oldest);
        return oldest;
    }
}
