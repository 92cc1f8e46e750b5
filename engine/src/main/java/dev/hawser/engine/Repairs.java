package dev.hawser.engine;

import dev.hawser.protocol.gate.Rejection;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.message.Message;
import dev.hawser.storage.DamagedException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Replaces entries that are found damaged on this disk with a peer's copy, and supplies such copies to peers. */
final class Repairs {
    private static final int MAX_WANTED = 1024;
    private static final int MAX_SERVING = 16;

    private record Place(int shard, long index) {}

    private final Loop loop;
    private final Flusher flusher;
    private final Set<Place> wanted = new LinkedHashSet<>();
    private int serving;
    private int turn;

    Repairs(Loop loop, Flusher flusher) {
        this.loop = loop;
        this.flusher = flusher;
    }

    /** From any thread. */
    void found(DamagedException damage) {
        loop.post(() -> {
            Place place = new Place(damage.shard(), damage.index());
            if (place.index > 0 && wanted.size() < MAX_WANTED && wanted.add(place)) {
                loop.alarm(damage.getMessage() + "; fetching it from another replica");
                ask(place);
            }
        });
    }

    void eachSecond() {
        for (DamagedException damage = loop.store.pollDamage(); damage != null; damage = loop.store.pollDamage()) {
            found(damage);
        }
        wanted.removeIf(place -> loop.store.slot(place.shard, place.index) == null);
        turn++;
        wanted.stream().limit(MAX_SERVING).forEach(this::ask);
    }

    private void ask(Place place) {
        int generation = loop.directory.settledGeneration(place.shard);
        List<Integer> others = Objects.requireNonNull(loop.directory.voters(place.shard, generation)).stream()
                .filter(node -> node != loop.self()).toList();
        if (!others.isEmpty()) {
            flusher.send(others.get(turn % others.size()), new Message.Fetch(place.shard, place.index));
        }
    }

    void onFetch(int from, Message.Fetch fetch) {
        if (serving == MAX_SERVING || fetch.index() == 0 || !loop.platform.hasRoom(from)) {
            return;
        }
        serving++;
        loop.<@Nullable Run>offload(() -> read(fetch), run -> {
            serving--;
            if (run != null) {
                flusher.send(from, new Message.Copy(fetch.shard(), run));
            }
        });
    }

    private @Nullable Run read(Message.Fetch fetch) {
        try {
            return loop.store.run(fetch.shard(), fetch.index());
        } catch (DamagedException damage) {
            found(damage);
            return null;
        }
    }

    @Nullable
    Rejection onCopy(Run run) {
        Predicate<Place> covered = place -> place.shard == run.shard() && place.index >= run.first().index()
                && place.index <= run.last().index();
        if (wanted.stream().noneMatch(covered)) {
            return null;
        }
        if (!loop.store.repair(run)) {
            return Rejection.CONFLICT;
        }
        wanted.removeIf(covered);
        loop.counters.add(Counters.Kind.ENTRIES_REPAIRED, run.entries().size());
        return null;
    }
}
