package dev.hawser.admin;

import dev.hawser.protocol.ids.Id128;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The random numbers that a node gives out for a {@link Warrant} to name, so that one ends within a minute whatever the
 * clocks say. Callers share them, so asking often ends nobody else's. Thread-safe.
 */
public final class Challenges {
    private static final long LIFE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private record Drawn(Id128 value, long at) {}

    private final SecureRandom random = new SecureRandom();
    private final Deque<Drawn> open = new ArrayDeque<>();
    private final LongSupplier nanos;

    public Challenges(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** One with at least half its life left. */
    public synchronized Id128 fresh() {
        long now = expire();
        if (open.isEmpty() || now - open.getLast().at >= LIFE_NANOS / 2) {
            open.add(new Drawn(Id128.random(random), now));
        }
        return open.getLast().value;
    }

    public synchronized boolean isOpen(Id128 challenge) {
        expire();
        return open.stream().anyMatch(drawn -> drawn.value.equals(challenge));
    }

    private long expire() {
        long now = nanos.getAsLong();
        open.removeIf(drawn -> now - drawn.at >= LIFE_NANOS);
        return now;
    }
}
