package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/**
 * One worker's watch on the others. There are no heartbeats, which the log would keep for ever: a worker has stalled
 * when an event has waited in its shards for its whole patience, and it has saved nothing. A wrong verdict costs
 * repeats, and never an event.
 */
final class Lookout {
    /** A busy worker saves more often than this, so its shards are never looked at. */
    private static final int SILENCE_MILLIS = 1500;
    private static final int LOOK_EVERY_MILLIS = 400;
    /** A look that takes longer goes on beside the work. */
    private static final int LOOK_MILLIS = 100;

    /** @param since when that save was first seen, or else when an event was first seen waiting */
    private record Watch(long id, long wroteAt, long since, boolean eventWaits) {}

    private record Look(Watch watch, Cursor clear, CompletableFuture<Lag> lag) {}

    private final FeedShards shards;
    private final Executor executor;
    private final Map<Long, Watch> watches = new HashMap<>();
    private final Map<Long, Look> looks = new HashMap<>();
    private final long lookEveryMillis;
    private long lookedAt;

    Lookout(FeedShards shards, Executor executor, long roundMillis) {
        lookEveryMillis = Math.max(LOOK_EVERY_MILLIS, roundMillis);
        this.shards = shards;
        this.executor = executor;
    }

    /** @param clear is moved on over stretches that have no event, so that none is searched twice */
    Set<Long> stalled(Roster roster, long self, Cursor clear, long now) {
        watches.keySet().removeIf(id -> !roster.has(id));
        looks.keySet().removeIf(id -> !roster.has(id));
        boolean due = Math.abs(now - lookedAt) >= lookEveryMillis;
        lookedAt = due ? now : lookedAt;
        for (Roster.Member member : roster.members()) {
            Watch watch = watches.get(member.id());
            if (watch == null || watch.wroteAt != member.wroteAt() || watch.since > now + SILENCE_MILLIS) {
                watches.put(member.id(), new Watch(member.id(), member.wroteAt(), now, false));
            } else if (due && member.id() != self && !watch.eventWaits && now - watch.since >= SILENCE_MILLIS) {
                looks.computeIfAbsent(member.id(), id -> look(roster, watch, clear.copy()));
            }
        }
        awaitLooks();
        looks.values().removeIf(look -> absorb(look, clear, now));
        return roster.members().stream().filter(member -> {
            Watch watch = watches.get(member.id());
            return watch != null && watch.eventWaits && now - watch.since >= member.patienceMillis();
        }).map(Roster.Member::id).collect(Collectors.toSet());
    }

    /** Time in which this worker could not reach the cluster says nothing of the others. */
    void forget() {
        watches.clear();
        looks.clear();
    }

    private Look look(Roster roster, Watch watch, Cursor clear) {
        return new Look(watch, clear, new Survey(shards, clear, executor).lag(slot -> roster.owns(watch.id, slot), 1));
    }

    private void awaitLooks() {
        try {
            CompletableFuture.allOf(looks.values().stream().map(Look::lag).toArray(CompletableFuture<?>[]::new))
                    .get(LOOK_MILLIS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException noVerdict) {
            // A shard that cannot be read is not its worker's fault.
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean absorb(Look look, Cursor clear, long now) {
        if (!look.lag.isDone()) {
            return false;
        }
        if (!look.lag.isCompletedExceptionally()) {
            clear.catchUp(look.clear, slot -> true);
            if (look.lag.join().events() > 0) {
                watches.replace(look.watch.id, look.watch, new Watch(look.watch.id, look.watch.wroteAt, now, true));
            }
        }
        return true;
    }

    void write(WireWriter out) {
        out.i64(lookedAt).list(List.copyOf(watches.values()),
                (watch, to) -> to.i64(watch.id).number(watch.wroteAt).i64(watch.since).bool(watch.eventWaits));
    }

    void read(WireReader in) {
        lookedAt = in.i64();
        in.list(Roster.MOST_MEMBERS, each -> new Watch(each.i64(), each.number(), each.i64(), each.bool()))
                .forEach(watch -> watches.put(watch.id, watch));
    }
}
