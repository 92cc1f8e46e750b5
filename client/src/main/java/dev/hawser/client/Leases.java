package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Lease;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.transport.Identity;
import io.netty.util.collection.IntObjectHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The client's one rule of trust. It sends a node a request, and believes the answer, only while a majority of a
 * generation that seats the node has confirmed, within {@link Lease#MILLIS}, that it knows of no retirement of that
 * node's key or of that generation. A confirmation covers every shard, so the cost is one small request to each node in
 * use every two seconds, whatever the load.
 *
 * <p>A lease runs from when its request was sent, so no delay in the network can lengthen it. It ends when either of
 * the client's clocks says so.
 */
final class Leases {
    enum Verdict {
        HELD,
        /** Too few members have answered lately. */
        PENDING,
        /** No generation that may still be in force seats the node. */
        UNSEATED, RETIRED_KEY
    }

    private static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(Lease.MILLIS);
    private static final long QUICKEST_RENEWAL_NANOS = LEASE_NANOS / 16;
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** For how long after an idle spell a majority is not enough, if another member may yet dispute it. */
    private static final long HEARING_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** One node's latest confirmation, and the asking for the next. */
    private static final class Witness {
        long confirmedNanos;
        long confirmedMillis;
        /** The rank of the key that it confirmed under. */
        long rank = KeyRank.NONE_VALID;
        /** When it first confirmed after the client's last idle spell. */
        long since;
        Map<Integer, Long> keyFloors = Map.of();
        Map<Integer, Long> generationFloors = Map.of();
        long askedAt;
        long askedAtMillis;
        long askAgainAt;
        long roundTripNanos;
        /** Counts the client's idle spells, so that an answer from before one does not end the hearing after it. */
        int spell;
        /** The last spell after which it has confirmed. */
        int confirmedInSpell;
        /** Whether this is the first time that it is asked since the client was idle. */
        boolean awaited;
        Reply.@Nullable Failure refusal;
        long refusedAt;

        Witness(long now) {
            confirmedNanos = now - LEASE_NANOS;
            askedAt = confirmedNanos;
            askAgainAt = now;
        }

        /** A question from before the client slept does not count: the node is about to be asked again. */
        boolean isAwaited(long nanos, long millis) {
            return awaited || wasNeglected(nanos, millis);
        }

        boolean wasNeglected(long nanos, long millis) {
            return nanos - askedAt >= LEASE_NANOS || millis - askedAtMillis >= Lease.MILLIS;
        }

        boolean isFresh(long nanos, long millis) {
            return nanos - confirmedNanos < LEASE_NANOS && millis - confirmedMillis < Lease.MILLIS;
        }
    }

    private final IoThread ioThread;
    private final RoutingTable routingTable;
    private final RoutesFetcher fetcher;
    private final IntConsumer answered;
    private final IntObjectHashMap<Witness> witnesses = new IntObjectHashMap<>();
    private int floorsRevision;

    /** {@code answered} is told of each node that has confirmed or failed to. */
    Leases(IoThread ioThread, RoutingTable routingTable, RoutesFetcher fetcher, IntConsumer answered) {
        this.ioThread = ioThread;
        this.routingTable = routingTable;
        this.fetcher = fetcher;
        this.answered = answered;
    }

    /** Asks those of the shard's members that are due. */
    void renew(int shard) {
        dropRetiredWitnesses();
        long nanos = ioThread.now();
        long millis = ioThread.io.wallMillis();
        List<List<Integer>> generations = routingTable.map().seating(shard).generations();
        for (int i = 0; i < generations.size(); i++) {
            List<Integer> voters = generations.get(i);
            for (int j = 0; j < voters.size(); j++) {
                Witness witness = witness(voters.get(j), nanos);
                if (nanos - witness.askAgainAt >= 0 || millis - witness.askedAtMillis >= Lease.MILLIS / 2) {
                    ask(voters.get(j), witness, nanos, millis);
                }
            }
        }
    }

    /**
     * Judges a node by a shard's members. The directory's members are also taken as witnesses for a node that they do not
     * seat, for requests that concern no shard.
     *
     * @param hearAll whether to wait, after an idle spell, for the members that are still to answer. A majority of the
     *     members that the client last knew may all have been retired since, and one honest member can prove that.
     */
    Verdict judge(int shard, Identity node, boolean hearAll) {
        if (node.rank() < routingTable.keyFloor(node.node())) {
            return Verdict.RETIRED_KEY;
        }
        if (fetcher.isInDoubt()) {
            return Verdict.PENDING;
        }
        dropRetiredWitnesses();
        ClusterMap.Seating seating = routingTable.map().seating(shard);
        Verdict best = Verdict.UNSEATED;
        for (int i = 0; i < seating.generations().size() && best != Verdict.HELD; i++) {
            List<Integer> voters = seating.generations().get(i);
            if (shard == Shards.DIRECTORY ? routingTable.isMember(node.node()) : voters.contains(node.node())) {
                Verdict verdict = count(voters, Shards.ordinal(shard), seating.settled() + i, node, hearAll);
                best = best == Verdict.PENDING && verdict != Verdict.HELD ? best : verdict;
            }
        }
        return best;
    }

    private Verdict count(List<Integer> voters, int ordinal, int generation, Identity node, boolean hearAll) {
        long nanos = ioThread.now();
        long millis = ioThread.io.wallMillis();
        int confirming = 0;
        int established = 0;
        int againstKey = 0;
        int againstSeat = 0;
        boolean awaited = false;
        for (int i = 0; i < voters.size(); i++) {
            Witness witness = witness(voters.get(i), nanos);
            awaited |= witness.isAwaited(nanos, millis) && routingTable.isHealthy(voters.get(i));
            if (!witness.isFresh(nanos, millis)) {
                continue;
            }
            if (isBelow(witness.keyFloors, node.node(), node.rank())) {
                againstKey++;
            } else if (isBelow(witness.generationFloors, ordinal, generation)) {
                againstSeat++;
            } else {
                confirming++;
                established += nanos - witness.since >= HEARING_NANOS ? 1 : 0;
            }
        }
        int majority = Shards.majority(voters.size());
        if (confirming >= majority) {
            return hearAll && awaited && established < majority ? Verdict.PENDING : Verdict.HELD;
        }
        if (voters.size() - againstKey - againstSeat >= majority) {
            return Verdict.PENDING;
        }
        return againstKey > againstSeat ? Verdict.RETIRED_KEY : Verdict.UNSEATED;
    }

    /** Whether the client has been hearing from nodes for so long that an honest one would have told it of any change. */
    boolean isInTouch() {
        long nanos = ioThread.now();
        long millis = ioThread.io.wallMillis();
        return witnesses.values().stream()
                .anyMatch(witness -> witness.isFresh(nanos, millis) && nanos - witness.since >= HEARING_NANOS);
    }

    /** The members that have been asked since the client was last idle, and have not confirmed. */
    List<NodeChannel> unheardSinceIdle() {
        return witnesses.entrySet().stream().filter(each -> each.getValue().confirmedInSpell != each.getValue().spell)
                .map(each -> routingTable.link(each.getKey())).filter(Objects::nonNull).toList();
    }

    /** A confirmation ends with the key that gave it, and its node is then asked again at once. */
    private void dropRetiredWitnesses() {
        if (floorsRevision != routingTable.revision()) {
            floorsRevision = routingTable.revision();
            witnesses.forEach(this::dropIfRetired);
        }
    }

    private void dropIfRetired(int node, Witness witness) {
        if (witness.rank < routingTable.keyFloor(node)) {
            witness.rank = KeyRank.NONE_VALID;
            witness.confirmedNanos = ioThread.now() - LEASE_NANOS;
            witness.askAgainAt = ioThread.now();
        }
    }

    private static boolean isBelow(Map<Integer, Long> floors, int subject, long value) {
        return !floors.isEmpty() && value < floors.getOrDefault(subject, 0L);
    }

    /** Why a node would not confirm, if it was asked after {@code time}. */
    Reply.@Nullable Failure refusalSince(int node, long time) {
        Witness witness = witnesses.get(node);
        return witness != null && witness.refusedAt - time >= 0 ? witness.refusal : null;
    }

    /** Why a shard's verdict is pending. A node's own explanation says more than a failed connection. */
    Reply.Failure setback(int shard) {
        Reply.Failure dispute = fetcher.dispute();
        if (dispute != null) {
            return dispute;
        }
        List<Integer> voters = routingTable.map().seating(shard).generations().get(0);
        String cause = voters.stream().sorted(Comparator.comparing(node -> !routingTable.isHealthy(node)))
                .map(node -> witness(node, ioThread.now()).refusal).filter(Objects::nonNull).findFirst()
                .map(refusal -> ": " + refusal.message()).orElse("");
        return Reply.Failure.of(ErrorCode.UNAVAILABLE, "no majority of the members " + voters + " of "
                + (shard == Shards.DIRECTORY ? "the directory" : "shard " + shard) + " answers" + cause);
    }

    private Witness witness(int node, long now) {
        Witness witness = witnesses.get(node);
        if (witness == null) {
            witness = new Witness(now);
            witnesses.put(node, witness);
        }
        return witness;
    }

    private void ask(int node, Witness witness, long nanos, long millis) {
        NodeChannel channel = routingTable.isMember(node) ? routingTable.link(node) : null;
        if (channel == null) {
            return;
        }
        if (witness.wasNeglected(nanos, millis)) {
            witness.awaited = true;
            witness.spell++;
        }
        int spell = witness.spell;
        witness.askedAt = nanos;
        witness.askedAtMillis = millis;
        // A slow answer leaves less of its lease, so the questions then overlap.
        witness.askAgainAt = nanos + Math.max(QUICKEST_RENEWAL_NANOS, (LEASE_NANOS - witness.roundTripNanos) / 2);
        Runnable ended = () -> {
            witness.awaited &= witness.spell != spell;
            answered.accept(node);
        };
        ioThread.probe(channel, new Request.Confirm(routingTable.map().version()), reply -> {
            if (reply instanceof Reply.Confirmation confirmation) {
                note(witness, confirmation, nanos, millis, spell);
                witness.rank = channel.rank();
                dropIfRetired(node, witness);
                if (confirmation.provableMap() > routingTable.map().version()) {
                    fetcher.fetch(channel, ended);
                    return;
                }
            } else {
                witness.refusal = (Reply.Failure) reply;
                witness.refusedAt = ioThread.now();
                witness.askAgainAt = ioThread.now() + RETRY_NANOS;
            }
            ended.run();
        });
    }

    private void note(Witness witness, Reply.Confirmation confirmation, long askedNanos, long askedMillis, int spell) {
        if (witness.confirmedInSpell != spell) {
            witness.confirmedInSpell = spell;
            witness.since = ioThread.now();
        }
        witness.roundTripNanos = ioThread.now() - askedNanos;
        witness.confirmedNanos = askedNanos;
        witness.confirmedMillis = askedMillis;
        witness.keyFloors = bySubject(confirmation.keys());
        witness.generationFloors = bySubject(confirmation.generations());
        witness.refusal = null;
    }

    private static Map<Integer, Long> bySubject(List<Reply.Floor> floors) {
        return floors.stream().collect(Collectors.toMap(Reply.Floor::subject, Reply.Floor::lowest, Math::max));
    }
}
