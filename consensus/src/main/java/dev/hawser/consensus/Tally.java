package dev.hawser.consensus;

import dev.hawser.protocol.message.Message.Ack;
import dev.hawser.protocol.quorum.Voice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The members' acks of the current term's entries. Every replica keeps one, and derives the commit from it. */
final class Tally {
    private static final class Seat {
        final int node;
        /** The newest ack whose hash is in this replica's log. */
        long index;
        @Nullable
        Voice voice;
        /** Acks of entries that have not arrived here. With only the newest, a slow replica would never match one. */
        @Nullable
        Ack oldestAhead;
        @Nullable
        Ack newestAhead;

        Seat(int node) {
            this.node = node;
        }
    }

    private final Chain chain;
    private final List<Seat> seats = new ArrayList<>(5);
    private final IntFunction<@Nullable Voice> voiceOfHolder = this::voiceOfHolder;
    private long wanted;

    Tally(Chain chain) {
        this.chain = chain;
    }

    /** Records a node's ack of an entry that this replica holds. */
    void matched(int node, long index, Voice voice) {
        Seat seat = seat(node);
        Voice known = seat.voice;
        if (known == null || known.nonce() != voice.nonce() || index > seat.index
                || (index == seat.index && voice.standing().compareTo(known.standing()) > 0)) {
            seat.index = index;
            seat.voice = voice;
        }
    }

    /** Keeps an ack of an entry past the end of this log. It counts for nothing until that entry arrives. */
    void ahead(int node, Ack ack) {
        Seat seat = seat(node);
        if (seat.oldestAhead == null || ack.synced().index() <= seat.oldestAhead.synced().index()) {
            seat.oldestAhead = ack;
        } else {
            seat.newestAhead = ack;
        }
    }

    /** Compares the kept acks with the entries that have arrived since. */
    void catchUp() {
        for (Seat seat : seats) {
            while (seat.oldestAhead != null && seat.oldestAhead.synced().index() <= chain.last().index()) {
                Ack ack = seat.oldestAhead;
                seat.oldestAhead = seat.newestAhead;
                seat.newestAhead = null;
                if (chain.holds(ack.synced())) {
                    matched(seat.node, ack.synced().index(), ack.voice());
                }
            }
        }
    }

    /** The highest index that a quorum holds, or the present commit. */
    long committable(Quorum quorum, Peers peers) {
        long best = chain.committed().index();
        for (Seat seat : seats) {
            if (seat.index > best) {
                wanted = seat.index;
                best = quorum.acknowledges(voiceOfHolder, peers) ? wanted : best;
            }
        }
        return best;
    }

    private @Nullable Voice voiceOfHolder(int node) {
        for (Seat seat : seats) {
            if (seat.node == node) {
                return seat.index >= wanted ? seat.voice : null;
            }
        }
        return null;
    }

    private Seat seat(int node) {
        for (Seat seat : seats) {
            if (seat.node == node) {
                return seat;
            }
        }
        seats.add(new Seat(node));
        return seats.getLast();
    }
}
