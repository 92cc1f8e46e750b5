package dev.hawser.consensus;

import dev.hawser.peer.message.Message.Ack;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The members' acks of the current term's entries. Every replica keeps one, and derives the commit from it. A node
 * counts five acks for each entry, over thousands of replicas, so the seats lie in one array, in the configuration's
 * order: as objects, their cache misses were a third of the event loop's time.
 */
final class AckTracker {
    /** A seat's words: its node and seated incarnation id, then the index, id and status of its newest matched ack. */
    private static final int NODE = 0;
    private static final int SEATED_INCARNATION_ID = 1;
    private static final int INDEX = 2;
    private static final int INCARNATION_ID = 3;
    private static final int RECOVERY_STATUS = 4;
    private static final int WORDS = 5;

    private static final RecoveryStatus[] RECOVERY_STATUSES = RecoveryStatus.values();

    /** Acks of entries that have not arrived. With only the newest, a slow replica would never match one. */
    private record Ahead(Ack oldest, @Nullable Ack newest) {}

    /** The seats that have stood aside for the term's first entry, and those of them that are empty. */
    private record Aside(long firstIndex, int seats, int lostData) {}

    private final RaftLog log;
    private final Peers peers;
    private final Quorum quorum;
    private final int members;
    private final long[] seats;
    private @Nullable Map<Integer, Ahead> ahead;
    private @Nullable Aside aside;

    /** Starts with no acks, for the chain's newest configuration. */
    AckTracker(RaftLog log, Peers peers) {
        this.log = log;
        this.peers = peers;
        List<Configuration.Member> seated = log.configuration().members();
        members = seated.size();
        seats = new long[members * WORDS];
        for (int seat = 0; seat < members; seat++) {
            seats[seat * WORDS + NODE] = seated.get(seat).node();
            seats[seat * WORDS + SEATED_INCARNATION_ID] = seated.get(seat).incarnationId();
        }
        quorum = new Quorum(log.configuration(), LostMembers.ofLastElection(log));
    }

    /** The same acks, counted in the chain's newest configuration. */
    AckTracker reseated() {
        AckTracker next = new AckTracker(log, peers);
        for (int from = 0; from < seats.length; from += WORDS) {
            int to = next.find((int) seats[from + NODE]);
            if (to >= 0) {
                System.arraycopy(seats, from + INDEX, next.seats, to + INDEX, WORDS - INDEX);
            }
        }
        next.ahead = ahead;
        return next;
    }

    Quorum quorum() {
        return quorum;
    }

    int members() {
        return members;
    }

    int member(int seat) {
        return (int) seats[seat * WORDS + NODE];
    }

    boolean isMember(int node) {
        return find(node) >= 0;
    }

    /** Records a node's ack of an entry that this replica holds. */
    void matched(int node, long index, Incarnation incarnation) {
        int at = find(node);
        if (at >= 0 && (seats[at + INCARNATION_ID] != incarnation.incarnationId() || index >= seats[at + INDEX])) {
            seats[at + INDEX] = index;
            seats[at + INCARNATION_ID] = incarnation.incarnationId();
            seats[at + RECOVERY_STATUS] = Quorum.provenRecoveryStatus(node, incarnation, peers).ordinal();
        }
    }

    /** Records that a node has stood aside for the term's first entry, which this replica holds at this index. */
    void stoodAside(int node, Incarnation incarnation, long firstIndex) {
        if (Quorum.holdsSeat(seatedIncarnationId(node), incarnation.incarnationId())) {
            int bit = 1 << (find(node) / WORDS);
            Aside before = aside == null ? new Aside(firstIndex, 0, 0) : aside;
            aside = new Aside(firstIndex, before.seats | bit,
                    before.lostData | (incarnation.recoveryStatus() == RecoveryStatus.EMPTY ? bit : 0));
        }
    }

    /** Whether a node has acked any entry of this term. */
    boolean hasAcked(int node) {
        int at = find(node);
        return at >= 0 && seats[at + INDEX] > 0;
    }

    /** The incarnation id that the newest configuration seats for a node; 0 if it seats none. */
    long seatedIncarnationId(int node) {
        int at = find(node);
        return at < 0 ? 0 : seats[at + SEATED_INCARNATION_ID];
    }

    /** Keeps an ack of an entry past the end of this log. It counts for nothing until that entry arrives. */
    void ahead(int node, Ack ack) {
        if (ahead == null) {
            ahead = new TreeMap<>();
        }
        ahead.merge(node, new Ahead(ack, null), (kept, _) -> ack.synced().index() <= kept.oldest.synced().index()
                ? new Ahead(ack, kept.newest)
                : new Ahead(kept.oldest, ack));
    }

    boolean hasAhead() {
        return ahead != null;
    }

    /** Compares the kept acks with the entries that have arrived since, and returns whether there were any. */
    boolean catchUp() {
        Map<Integer, Ahead> kept = ahead;
        if (kept != null) {
            ahead = null;
            kept.forEach((node, acks) -> {
                reconsider(node, acks.oldest);
                if (acks.newest != null) {
                    reconsider(node, acks.newest);
                }
            });
        }
        return kept != null;
    }

    private void reconsider(int node, Ack ack) {
        if (ack.synced().index() > log.lastIndex()) {
            ahead(node, ack);
        } else if (log.holds(ack.synced())) {
            matched(node, ack.synced().index(), ack.incarnation());
        }
    }

    /** The highest index that a quorum holds, or the present commit. */
    long committable() {
        long best = log.committedIndex();
        if (aside != null && aside.firstIndex > best && isHeld(aside.firstIndex)) {
            best = aside.firstIndex;
        }
        for (int at = 0; at < seats.length; at += WORDS) {
            if (seats[at + INDEX] > best && isHeld(seats[at + INDEX])) {
                best = seats[at + INDEX];
            }
        }
        return best;
    }

    private boolean isHeld(long index) {
        int counted = 0;
        int seated = 0;
        int lostData = 0;
        for (int at = 0, bit = 1; at < seats.length; at += WORDS, bit <<= 1) {
            if (seats[at + INDEX] >= index) {
                RecoveryStatus recoveryStatus = RECOVERY_STATUSES[(int) seats[at + RECOVERY_STATUS]];
                boolean isSeated = Quorum.holdsSeat(seats[at + SEATED_INCARNATION_ID], seats[at + INCARNATION_ID]);
                counted |= Quorum.counts(recoveryStatus, isSeated) ? bit : 0;
                seated |= isSeated ? bit : 0;
                lostData |= recoveryStatus == RecoveryStatus.EMPTY ? bit : 0;
            }
        }
        return quorum.isMet(counted, seated, lostData) || (aside != null && index == aside.firstIndex
                && quorum.isMetPassingOver(seated, aside.seats, lostData | aside.lostData));
    }

    private int find(int node) {
        for (int at = 0; at < seats.length; at += WORDS) {
            if (seats[at + NODE] == node) {
                return at;
            }
        }
        return -1;
    }
}
