package dev.hawser.engine.replicas;

import dev.hawser.consensus.LogResets;
import dev.hawser.consensus.RaftLog;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Replaces entries that are found damaged on this disk with a peer's copy, and supplies such copies to peers. */
public final class Repairs {
    private static final int MAX_SERVING = 16;
    /** What is found beyond this can be let go, since the store names each damaged entry until it is repaired. */
    private static final int MAX_WANTED = 2 * MAX_SERVING;

    /** Long enough to have asked every other member. */
    private static final int OVERDUE_TURNS = Shards.MAX_MEMBERS + 1;

    private record Place(int shard, long index) {}

    private final Loop loop;
    private final ShardTable hosted;
    private final Flusher flusher;
    /** Each with the turn in which it was found. */
    private final Map<Place, Integer> wanted = new LinkedHashMap<>();
    private int serving;
    private int checking;
    private int turn;
    private BiConsumer<HostedShard, Long> onWanted = (_, _) -> {};

    public Repairs(Loop loop, ShardTable hosted, Flusher flusher) {
        this.loop = loop;
        this.hosted = hosted;
        this.flusher = flusher;
    }

    /** {@code listener} hears each second of each entry that no peer has yet supplied. */
    public void tell(BiConsumer<HostedShard, Long> listener) {
        onWanted = listener;
    }

    /** From any thread. */
    public void found(DamagedException damage) {
        loop.post(() -> {
            if (wanted.size() < MAX_WANTED) {
                want(damage);
            }
        });
    }

    private void want(DamagedException damage) {
        Place place = new Place(damage.shard(), damage.index());
        if (place.index > 0 && wanted.putIfAbsent(place, turn) == null) {
            ask(place);
        }
    }

    private void wantMore() {
        for (DamagedException damage; wanted.size() < MAX_SERVING && (damage = loop.store.pollDamage()) != null;) {
            want(damage);
        }
    }

    public void eachSecond() {
        loop.store.mend(loop.directory.shardCount()).forEach(loop::alarm);
        turn++;
        // The newest go first, since a peer serves only so many and the older ones may be waiting for them.
        for (Place place : List.copyOf(wanted.keySet()).reversed()) {
            if (loop.store.slot(place.shard, place.index) == null) {
                wanted.remove(place);
            } else if (turn - wanted.getOrDefault(place, turn) > OVERDUE_TURNS) {
                wanted.remove(place);
                giveUpOn(place);
            } else {
                ask(place);
                HostedShard shard = hosted.get(place.shard);
                if (shard != null) {
                    onWanted.accept(shard, place.index);
                }
            }
        }
        wantMore();
    }

    /**
     * No peer has a copy of a damaged entry. If it is uncommitted, a leader can neither send it nor commit past it,
     * and its longer log would win every election.
     */
    private void giveUpOn(Place place) {
        HostedShard shard = hosted.get(place.shard);
        if (shard == null || !shard.replica.leads()) {
            return;
        }
        RaftLog log = shard.replica.log();
        if (place.index > shard.committed() && place.index <= log.last().index()) {
            long before = log.beforeRunOf(place.index);
            loop.<@Nullable SealedBatch>offload(() -> runIfSound(loop.store, place.shard, before), kept -> {
                if (!shard.isDropped() && shard.replica.leads()
                        && (kept == null ? before == 0 : log.holds(kept.last().position()))) {
                    LogResets.loseEntriesAfter(shard.replica, before, kept == null ? null : kept.signedHead());
                }
            });
        }
    }

    /** Asks for no repair. */
    static @Nullable SealedBatch runIfSound(Store store, int shard, long index) {
        try {
            return store.run(shard, index);
        } catch (DamagedException e) {
            return null;
        }
    }

    private void ask(Place place) {
        int generation = loop.directory.settledGeneration(place.shard);
        List<Integer> others = Objects.requireNonNull(loop.directory.voters(place.shard, generation)).stream()
                .filter(node -> node != loop.self()).toList();
        if (!others.isEmpty()) {
            flusher.send(others.get(turn % others.size()), requestFor(place));
        }
    }

    /** Entries that were copied here as one run may lie apart at a peer. */
    private Message requestFor(Place place) {
        Store.Span span = loop.store.span(place.shard, place.index);
        return span != null && span.first() < span.last()
                ? new Message.RunRepairRequest(place.shard, span.first())
                : new Message.RepairRequest(place.shard, place.index);
    }

    /** {@code asRun} asks for all from that index to its run's end. */
    void onRepairRequest(int from, int shard, long index, boolean asRun) {
        if (serving == MAX_SERVING || index == 0 || !loop.platform.hasRoom(from)) {
            return;
        }
        serving++;
        loop.<@Nullable SealedBatch>offload(Urgency.REDUNDANCY, () -> read(shard, index, asRun), batch -> {
            serving--;
            if (batch != null) {
                flusher.send(from, new Message.RepairResponse(shard, batch));
            }
        });
    }

    private @Nullable SealedBatch read(int shard, long index, boolean asRun) {
        try {
            Run run = asRun ? loop.store.copy(shard, index) : null;
            return run != null ? run.batch() : loop.store.run(shard, index);
        } catch (DamagedException damage) {
            found(damage);
            return null;
        }
    }

    void onRepairResponse(int from, SealedBatch batch) {
        List<Place> covered = wanted.keySet().stream().filter(place -> place.shard == batch.shard()
                && place.index >= batch.first().index() && place.index <= batch.last().index()).toList();
        if (covered.isEmpty() || checking == MAX_WANTED) {
            return;
        }
        checking++;
        long last = covered.stream().mapToLong(Place::index).max().orElseThrow();
        loop.offload(Urgency.REDUNDANCY, () -> sealerOf(batch, last), sealer -> {
            checking--;
            // The hashes do not cover the seal, and a batch under a wrong one could never be sent on or audited.
            if (sealer.node() == 0) {
                return;
            } else if (batch.seal().node() != sealer.node()) {
                loop.counters.rejections().count(from, Rejection.NOT_LEADER);
            } else if (batch.seal().signer().rank() < sealer.leastRank()) {
                loop.counters.rejections().count(from, Rejection.RETIRED_KEY);
            } else {
                covered.forEach(place -> patch(place, batch, from));
                Place next = new Place(batch.shard(), batch.last().index() + 1);
                if (sealer.leastRank() > 0 && wanted.containsKey(next)) {
                    ask(next); // Its copy may have been let go for want of this one.
                }
                wantMore();
            }
        });
    }

    private RightfulSealer sealerOf(SealedBatch batch, long index) {
        try {
            return RightfulSealer.of(loop, batch, index);
        } catch (DamagedException damage) {
            // Past the limit too, since all that is wanted may be waiting for this entry.
            loop.post(() -> want(damage));
            return RightfulSealer.UNKNOWN;
        }
    }

    /** A true batch may not serve yet: the peer may have cut its log elsewhere, past what is committed here. */
    private void patch(Place place, SealedBatch batch, int from) {
        Store.Span span = wanted.containsKey(place) ? loop.store.span(place.shard, place.index) : null;
        if (span == null) {
            return;
        }
        if (loop.store.repair(batch.from(span.first()))) {
            wanted.keySet().removeIf(
                    each -> each.shard == place.shard && each.index >= span.first() && each.index <= span.last());
            loop.counters.add(Counters.Kind.ENTRIES_REPAIRED, span.last() - span.first() + 1);
            return;
        }
        Store.Slot own = loop.store.slot(place.shard, place.index);
        if (own != null && !own.position().equals(batch.from(place.index).first().position())) {
            loop.counters.rejections().count(from, Rejection.CONFLICT);
        }
    }
}
