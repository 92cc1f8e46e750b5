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
 * uses a tenth as much of the rate as one that fails, and a host that has authenticated before has a rate of its own. The
 * others share two: one for the hosts that call seldom, and one for those that press. The fuller the first is, the fewer
 * tries count as pressing, so it keeps room for whoever calls less often than the rest.
 */
public final class HandshakeBudget {
    static final int MAX_WAITING = 512;
    static final int BURST = 256;
    private static final long NANOS_EACH = TimeUnit.SECONDS.toNanos(1) / 50;
    /** What {@link #reserve} returns when the handshake would have to wait too long. */
    public static final long REFUSED = -1;
    private static final int SUCCESSES_PER_FAILURE = 10;
    private static final int KNOWN_HOSTS = 4096;
    /** A stranger presses once its recent tries are a third of the room that is left: 64 at once, or five a second, if it is alone. */
    private static final int ROOM_PER_TRY = 3;
    /** In this time a try fades to 1/e. */
    private static final double FADING_NANOS = 17e9;
    /** So that a host which stops pressing is soon forgiven. */
    private static final int MOST_TRIES = 100;

    public interface Waiter {
        InetAddress source();

        void refuse(Refusal refusal);
    }

    /** A rate of handshakes. What it gets back brings forward the turns that it has given out. */
    private static final class Allowance {
        final TokenBucket bucket = new TokenBucket();
        long refundedNanos;

        /** How long until it has room for one more handshake. */
        long waitNanos(long now) {
            return Math.max(0, bucket.debtNanos(now) - (BURST - 1) * NANOS_EACH);
        }

        void refund(long nanos) {
            bucket.refund(nanos);
            refundedNanos += nanos;
        }
    }

    private record Tries(double count, long at) {
        double countAt(long now) {
            return count * Math.exp(Math.min(0, at - now) / FADING_NANOS);
        }
    }

    /** It comes when the time and all of the allowance's refunds add up to {@code at}. */
    private record Turn(Allowance allowance, long at) {}

    private final int maxWaiting = OpenFiles.ofProcess().strangers();
    private final Set<Waiter> silent = new LinkedHashSet<>();
    private final Map<Waiter, Allowance> shaking = new LinkedHashMap<>();
    /** Apart from those that shake hands, which would otherwise be evicted before their turn came. */
    private final Map<Waiter, Turn> reserved = new HashMap<>();
    private final Allowance seldom = new Allowance();
    private final Allowance pressing = new Allowance();
    private final Map<InetAddress, Allowance> known = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<InetAddress, Tries> strangersTries = new LinkedHashMap<>(16, 0.75f, true);

    /** Whether a handshake from that host would be refused now, in which case this counts as its try. */
    synchronized boolean isSpent(InetAddress source, long now) {
        boolean spent = allowance(source, now).waitNanos(now) > 0;
        if (spent) {
            countTry(source, now);
        }
        return spent;
    }

    private Allowance allowance(InetAddress source, long now) {
        Tries tries = strangersTries.get(source);
        double room = BURST - (double) seldom.bucket.debtNanos(now) / NANOS_EACH;
        return known.getOrDefault(source,
                tries != null && ROOM_PER_TRY * tries.countAt(now) >= room ? pressing : seldom);
    }

    private void countTry(InetAddress source, long now) {
        strangersTries.compute(source,
                (host, before) -> new Tries(before == null ? 1 : Math.min(MOST_TRIES, before.countAt(now) + 1), now));
        if (strangersTries.size() > KNOWN_HOSTS) {
            removeOldest(strangersTries.keySet());
        }
    }

    void arrived(Waiter waiter) {
        Waiter evicted = null;
        synchronized (this) {
            if (silent.size() >= maxWaiting) {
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

    /**
     * The nanoseconds after which the connection may {@link #start} at the latest, or {@link #REFUSED}. A known host's
     * handshakes mostly succeed, so it gets a turn that will come in time if those before it do.
     */
    public synchronized long reserve(Waiter waiter, long now, long patienceNanos) {
        silent.remove(waiter);
        Allowance allowance = allowance(waiter.source(), now);
        countTry(waiter.source(), now);
        long wait = allowance.waitNanos(now);
        if (Math.floorDiv(wait - 1, known.containsKey(waiter.source()) ? SUCCESSES_PER_FAILURE : 1) >= patienceNanos) {
            return REFUSED;
        }
        allowance.bucket.take(NANOS_EACH, now);
        reserved.put(waiter, new Turn(allowance, now + allowance.refundedNanos + wait));
        return wait;
    }

    /** What is left of the wait that {@link #reserve} gave. Once its host is known, it waits only for that host. */
    public synchronized long waitNanos(Waiter waiter, long now) {
        Turn turn = Objects.requireNonNull(reserved.get(waiter));
        if (!known.getOrDefault(waiter.source(), turn.allowance).equals(turn.allowance)) {
            left(waiter);
            return reserve(waiter, now, Long.MAX_VALUE);
        }
        return Math.max(0, turn.at - turn.allowance.refundedNanos - now);
    }

    public void start(Waiter waiter) {
        Waiter evicted = null;
        synchronized (this) {
            if (shaking.size() >= maxWaiting) {
                evicted = removeOldest(shaking.keySet());
            }
            shaking.put(waiter, Objects.requireNonNull(reserved.remove(waiter)).allowance);
        }
        evict(evicted);
    }

    /** Refunds most of the handshake, and returns how many connections are still unauthenticated. */
    public synchronized int succeeded(Waiter waiter) {
        Allowance allowance = shaking.remove(waiter);
        if (allowance != null) {
            allowance.refund(NANOS_EACH - NANOS_EACH / SUCCESSES_PER_FAILURE);
        }
        known.computeIfAbsent(waiter.source(), host -> new Allowance());
        if (known.size() > KNOWN_HOSTS) {
            removeOldest(known.keySet());
        }
        return silent.size() + shaking.size();
    }

    /**
     * A request has come with no valid key, or one that cannot be read. From a host that has shown one, that counts as a success: it may be a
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
        Turn unused = reserved.remove(waiter);
        if (unused != null) {
            unused.allowance.refund(NANOS_EACH);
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
