package dev.hawser.transport;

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
 * <p>A newcomer is never turned away for lack of room: the oldest silent connection makes way. A handshake that
 * succeeds uses a tenth as much of the rate as one that fails, and a host that has authenticated before has a rate of its own.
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

    private static final class Bucket {
        private long creditNanos = BURST * NANOS_EACH;
        private long filledAt;
        private boolean used;

        boolean isEmpty(long now) {
            give(used ? now - filledAt : 0);
            used = true;
            filledAt = now;
            return creditNanos < NANOS_EACH;
        }

        /** May go into debt, which is how long the taker must wait. */
        long take(long now, long patienceNanos) {
            long wait = isEmpty(now) ? NANOS_EACH - creditNanos : 0;
            if (wait > patienceNanos) {
                return REFUSED;
            }
            creditNanos -= NANOS_EACH;
            return wait;
        }

        void give(long nanos) {
            creditNanos = Math.min(creditNanos + nanos, BURST * NANOS_EACH);
        }
    }

    private final Set<Waiter> silent = new LinkedHashSet<>();
    private final Map<Waiter, Bucket> shaking = new LinkedHashMap<>();
    /** Apart from those that shake hands, which would otherwise be evicted before their turn came. */
    private final Map<Waiter, Bucket> reserved = new HashMap<>();
    private final Bucket strangers = new Bucket();
    private final Map<InetAddress, Bucket> known = new LinkedHashMap<>(16, 0.75f, true);

    /** Whether a handshake from that host would be refused now. */
    synchronized boolean isSpent(InetAddress source, long now) {
        return known.getOrDefault(source, strangers).isEmpty(now);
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
        Bucket bucket = known.getOrDefault(waiter.source(), strangers);
        long wait = bucket.take(now, patienceNanos);
        if (wait != REFUSED) {
            reserved.put(waiter, bucket);
        }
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
        Bucket bucket = shaking.remove(waiter);
        if (bucket != null) {
            bucket.give(NANOS_EACH - NANOS_EACH / 10);
        }
        known.computeIfAbsent(waiter.source(), host -> new Bucket());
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
        Bucket unused = reserved.remove(waiter);
        if (unused != null) {
            unused.give(NANOS_EACH);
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
