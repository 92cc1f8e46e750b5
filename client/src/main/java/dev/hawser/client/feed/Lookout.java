package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.protocol.group.Roster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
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
    /** A ticket carries only how far a look has come, so one is given this long to get somewhere. */
    private static final int LAST_LOOK_MILLIS = 1000;
    /** As {@code since}: the watch begins again at the next meeting. */
    static final long NOT_YET = Long.MAX_VALUE;

    /** @param since when that save was first seen, or else when an event was first seen waiting */
    record Watch(long id, long wroteAt, long since, boolean eventWaits) {}

    private final FeedShards shards;
    private final Executor executor;
    private final LongSupplier clock;
    /** On every member, this worker included. */
    private final Map<Long, Watch> watches = new HashMap<>();
    /** Each lasts as long as its member's watch. */
    private final Map<Long, Look> looks = new HashMap<>();
    private final long lookEveryMillis;
    private long lookedAt;

    Lookout(FeedShards shards, Executor executor, LongSupplier clock, long roundMillis) {
        lookEveryMillis = Math.max(LOOK_EVERY_MILLIS, roundMillis);
        this.shards = shards;
        this.executor = executor;
        this.clock = clock;
    }

    /** Ids are never used twice, so this shows that the roster is of the group that was being watched. */
    boolean knowsAnyOf(Roster roster) {
        return watches.keySet().stream().anyMatch(roster::has);
    }

    /** Begins anew to watch each member that has saved. */
    void note(Roster roster) {
        long now = clock.getAsLong();
        List.copyOf(watches.keySet()).stream().filter(id -> !roster.has(id)).forEach(this::drop);
        for (Roster.Member member : roster.members()) {
            Watch watch = watches.get(member.id());
            if (watch == null || watch.wroteAt != member.wroteAt() || watch.since > now + SILENCE_MILLIS) {
                drop(member.id());
                watches.put(member.id(), new Watch(member.id(), member.wroteAt(), now, false));
            }
        }
    }

    /** @param clear is moved on over stretches that have no event, so that none is searched twice */
    Set<Long> stalled(Roster roster, long self, Cursor clear) {
        long now = clock.getAsLong();
        if (Math.abs(now - lookedAt) >= lookEveryMillis) {
            lookedAt = now;
            for (int slot = 0; slot < roster.owners().size(); slot++) {
                Watch watch = watches.get(roster.owners().get(slot));
                if (watch != null && watch.id != self && !watch.eventWaits && now - watch.since >= SILENCE_MILLIS) {
                    looks.computeIfAbsent(watch.id, id -> new Look(shards, clear, executor)).search(slot, clear);
                }
            }
            awaitLooks(LOOK_MILLIS);
        }
        absorb(clear);
        return roster.members().stream().filter(member -> {
            Watch watch = watches.get(member.id());
            return watch != null && watch.eventWaits && now - watch.since >= member.patienceMillis();
        }).map(Roster.Member::id).collect(Collectors.toSet());
    }

    /** Before a ticket is written. */
    void finish(Cursor clear) {
        if (!awaitLooks(0)) {
            awaitLooks(LAST_LOOK_MILLIS);
            lookedAt = clock.getAsLong();
        }
        absorb(clear);
        endLooks();
    }

    /** Time in which this worker could not reach the position says nothing of the others. */
    void forget() {
        watches.replaceAll((id, watch) -> new Watch(id, watch.wroteAt, NOT_YET, false));
        endLooks();
    }

    private void endLooks() {
        looks.values().forEach(Look::stop);
        looks.clear();
    }

    private void drop(long id) {
        watches.remove(id);
        Look look = looks.remove(id);
        if (look != null) {
            look.stop();
        }
    }

    private boolean awaitLooks(int millis) {
        return Feeds.endsWithin(
                CompletableFuture.allOf(looks.values().stream().map(Look::ended).toArray(CompletableFuture<?>[]::new)),
                millis);
    }

    private void absorb(Cursor clear) {
        looks.forEach((id, look) -> {
            if (look.report(clear)) {
                watches.computeIfPresent(id,
                        (same, watch) -> watch.eventWaits
                                ? watch
                                : new Watch(id, watch.wroteAt, clock.getAsLong(), true));
            }
        });
    }

    long lookedAt() {
        return lookedAt;
    }

    List<Watch> watches() {
        return List.copyOf(watches.values());
    }

    void resume(long lastLook, List<Watch> known) {
        lookedAt = lastLook;
        known.forEach(watch -> watches.put(watch.id, watch));
    }
}
