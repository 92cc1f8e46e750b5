package dev.hawser.client;

import dev.hawser.api.LeaseClock;
import dev.hawser.client.trust.Rounds;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One client's {@link Rounds}. Its I/O threads share them, so that each witness is asked once. Thread-safe. */
final class SharedRounds {
    /** What a thread reads without the lock. It is replaced whenever a lease may have ended early. */
    record View(@Nullable ProvenRoutes routes, boolean disputed) {}

    final LeaseClock clock;
    /** Told whenever a witness has answered. */
    final List<Runnable> watchers = new CopyOnWriteArrayList<>();
    /** Counts the answers and reviews, after any of which a verdict may differ. */
    final AtomicLong inputs = new AtomicLong();
    private final Rounds<ProvenRoutes> rounds;
    private volatile View view = new View(null, false);

    SharedRounds(List<String> seeds, LeaseClock clock) {
        this.clock = clock;
        rounds = new Rounds<>(Rounds.Timing.NANOS, seeds, clock.nanos());
    }

    View view() {
        return view;
    }

    /** Gives the rounds an input, and returns the questions that the caller must now ask. */
    synchronized List<Rounds.Question<ProvenRoutes>> tell(Consumer<Rounds<ProvenRoutes>> input) {
        rounds.advanceTo(clock.nanos());
        input.accept(rounds);
        View now = new View(rounds.routes(), rounds.isDisputed());
        view = now.equals(view) ? view : now;
        return rounds.questions();
    }

    synchronized <T extends @Nullable Object> T read(Function<Rounds<ProvenRoutes>, T> query) {
        rounds.advanceTo(clock.nanos());
        return query.apply(rounds);
    }
}
