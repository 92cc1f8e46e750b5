package dev.hawser.consensus;

import dev.hawser.peer.message.Message;
import dev.hawser.peer.message.Message.Ack;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import org.jspecify.annotations.Nullable;

/**
 * A leader's stream of entries to one member: straight from the flush while the member keeps up, and from the store
 * when it does not. What it believes of the member only steers sending; commits come from the {@link AckTracker}.
 */
final class Progress implements Backlog {
    /** A member this close to the end will not hold up a commit for long. */
    private static final int NEAR_ENTRIES = 256;

    final int node;
    /** The incarnation id that the newest configuration seats for the member, or 0. */
    long seatedId;
    private final Replica replica;
    private final Leader owner;
    private final Host host;
    private final RaftLog log;
    private final Row row;
    private final ElectionCertificate proof;

    private long boot;
    private @Nullable Incarnation incarnation;
    /** The id of {@link #incarnation} if that is recovered, and otherwise 0. It spares each ack a cache miss. */
    private long recoveredId;
    private long sent;
    private long matched;
    /** The term of the member's last entry if that entry is not in this log, otherwise 0. */
    private long divergedTerm;
    private boolean loading;
    private boolean proving;
    private long rewoundTo = -1;
    private long rewoundAt;
    private long activeAt;
    private long offerAt;
    /** One entry at a time is timed from its sending to its ack. */
    private long timedIndex;
    private long timedAt;
    /** How long the last of those took. */
    private long ackTook = Long.MAX_VALUE;
    /** When it was last sent entries from the store. */
    private long loadedAt;

    Progress(Replica replica, Leader owner, ElectionCertificate proof, int node) {
        this.replica = replica;
        this.proof = proof;
        this.node = node;
        this.owner = owner;
        host = replica.host;
        log = replica.log;
        row = replica.row;
        offerAt = host.now();
        loadedAt = offerAt;
        boot = host.peers().boot(node);
        sent = log.lastIndex();
        probe();
    }

    /**
     * Returns whether to send the member the entry just sealed. It gets it from the store instead if it is still being
     * sent earlier ones, or its link is full.
     */
    boolean offer(long index) {
        if (sent != index - 1 || loading || !host.peers().hasRoom(node)) {
            load();
            return false;
        }
        if (matched == sent) {
            activeAt = host.now();
        }
        if (matched >= timedIndex) {
            timedIndex = index;
            timedAt = host.now();
        }
        sent = index;
        return true;
    }

    /** For a block's ack of an entry that follows the newest configuration. */
    void onSeatedAck(long index) {
        if (seatedId != 0) {
            onRecoveredAck(index, seatedId);
        }
    }

    void onRecoveredAck(long index, long incarnationId) {
        if (recoveredId != incarnationId) {
            hear(new Incarnation(incarnationId, RecoveryStatus.RECOVERED));
        }
        match(index);
    }

    private void hear(Incarnation heard) {
        if (incarnation == null || incarnation.incarnationId() != heard.incarnationId()) {
            matched = 0;
            ackTook = Long.MAX_VALUE;
        }
        if (!heard.equals(incarnation)) {
            setIncarnation(heard);
        }
    }

    private void setIncarnation(@Nullable Incarnation heard) {
        incarnation = heard;
        recoveredId = heard != null && heard.recoveryStatus() == RecoveryStatus.RECOVERED ? heard.incarnationId() : 0;
    }

    private void match(long index) {
        if (index > matched) {
            if (matched < timedIndex && index >= timedIndex) {
                ackTook = host.now() - timedAt;
            }
            matched = index;
            divergedTerm = 0;
            activeAt = host.now();
        }
    }

    void onAck(Ack ack, boolean held) {
        hear(ack.incarnation());
        if (held) {
            match(ack.synced().index());
        }
        rewind(ack, held);
        if (ack.wantsProof() && !proving) {
            prove();
        }
    }

    void rewind(Ack ack, boolean held) {
        long after = held ? ack.synced().index() : ack.resendAfter();
        // Each sealed batch that was in flight when the gap opened brings the same request.
        boolean repeat = after == rewoundTo && !isOverdue(rewoundAt);
        if (ack.resendAfter() >= 0 && after <= log.lastIndex() && !repeat) {
            sent = after;
            divergedTerm = held ? 0 : ack.synced().term();
            rewoundTo = after;
            rewoundAt = host.now();
            load();
        }
    }

    /** Whether to stop waiting for an answer. Congestion is no reason to wait longer for a member that commits wait for. */
    private boolean isOverdue(long since) {
        long waited = host.now() - since;
        return waited > host.resendAfter() || (waited > host.timing().retry() && matched < sent
                && host.peers().keepsUp(node) && !isLearner() && isNeededToCommit());
    }

    private void load() {
        if (loading || sent >= log.lastIndex() || !host.peers().healthy(node)) {
            return;
        }
        if (sent >= host.trimmed(replica.shard)) {
            // A full member would spend on a long backlog the room that it keeps for votes, and still not catch up.
            if (DiskSpace.hasRoom(replica, node) || sent + NEAR_ENTRIES >= log.committedIndex()) {
                loading = true;
                host.catchUp(this);
            }
        } else if (host.now() - offerAt >= 0) {
            offerAt = host.now() + host.resendAfter();
            host.offerBase(this);
        }
    }

    @Override
    public int shard() {
        return replica.shard;
    }

    @Override
    public int node() {
        return node;
    }

    /**
     * A node that has left must not get the entry that says so. If the leader then lost it, that node would have the
     * longest log and no seat, so it would neither vote nor stand.
     */
    @Override
    public boolean isWanted() {
        return owner.equals(replica.role()) && equals(owner.progress(node));
    }

    @Override
    public Urgency urgency() {
        Configuration configuration = log.configuration();
        boolean justDropped = incarnation != null && incarnation.recoveryStatus() == RecoveryStatus.RECOVERED
                && sent + NEAR_ENTRIES >= log.lastIndex();
        if (replica.shard == Shards.DIRECTORY || justDropped || (configuration.isVoter(node) && isNeededToCommit())) {
            return Urgency.BLOCKING;
        }
        return configuration.isVoter(node) || ConfChangeSchedule.isShortOfCopies(replica)
                ? Urgency.REDUNDANCY
                : Urgency.MOVE;
    }

    @Override
    public boolean isLearner() {
        return !log.configuration().isVoter(node);
    }

    @Override
    public boolean isStraggler() {
        return recoveredId != 0 && replica.shard != Shards.DIRECTORY && !isLearner() && !isNeededToCommit();
    }

    @Override
    public boolean wouldRestoreMajority() {
        RecoveryStatus least = owner.passOver.isNeeded() ? RecoveryStatus.UNVERIFIED : RecoveryStatus.VOUCHED;
        return incarnation != null && incarnation.recoveryStatus().compareTo(least) >= 0 && isNeededToCommit();
    }

    /** Whether the members that are ahead of this one make no majority. */
    private boolean isNeededToCommit() {
        Peers peers = host.peers();
        if (owner.passOver.isNeeded()) {
            return !replica.quorum().isMajority(this::isAhead);
        }
        return !replica.quorum().confirms(member -> {
            Progress other = owner.progress(member);
            if (other == null) {
                return replica.incarnation();
            }
            return isAhead(member) ? other.incarnation : null;
        }, peers);
    }

    private boolean isAhead(int member) {
        Progress other = owner.progress(member);
        return other == null || ((other.sent > sent || (other.sent == sent && member < node))
                && host.peers().healthy(member) && !host.peers().diskFull(member));
    }

    @Override
    public long from() {
        return sent + 1;
    }

    @Override
    public long last() {
        return log.lastIndex();
    }

    @Override
    public long pastTerm() {
        return divergedTerm;
    }

    @Override
    public void send(long from, Slice slice) {
        loading = false;
        activeAt = host.now();
        loadedAt = activeAt;
        if (!isWanted() || slice.isEmpty()) {
            return;
        }
        if (from == from()) {
            slice.messages(replica.shard, replica.term()).forEach(message -> host.send(node, message));
            sent = slice.end().index();
            divergedTerm = slice.end().term() > divergedTerm ? 0 : divergedTerm;
        }
        load();
    }

    private void prove() {
        LogPosition position = log.position(Math.min(matched, log.committedIndex()));
        if (position != null && position.index() > 0) {
            proving = true;
            replica.checkpoint(position, checkpoint -> {
                proving = false;
                if (checkpoint != null) {
                    host.send(node, new Message.CheckpointMessage(replica.shard, checkpoint));
                }
            });
        }
    }

    void tick() {
        if (!host.peers().reachable(node)) {
            return;
        }
        if (host.peers().boot(node) != boot) {
            boot = host.peers().boot(node);
            setIncarnation(null);
            matched = 0;
            rewoundTo = -1;
            sent = log.lastIndex();
            probe();
        }
        if (loading) {
            host.reconsider(this);
        }
        load();
        if (!hasEverything() && !loading && isOverdue(activeAt) && host.peers().hasRoom(node)) {
            probe();
        }
    }

    private boolean hasEverything() {
        return matched == row.lastIndex() && recoveredId != 0;
    }

    boolean isAtRest() {
        return (hasEverything() && !loading) || !host.peers().reachable(node);
    }

    private void probe() {
        activeAt = host.now();
        host.send(node, new Message.AnnounceTerm(replica.shard, sent, proof));
    }

    @Nullable
    Incarnation incarnation() {
        return incarnation;
    }

    long matched() {
        return matched;
    }

    /** Whether the member gets entries as they are sealed, and waits for none from the store. */
    boolean isStreaming() {
        return sent == log.lastIndex() && !loading;
    }

    /**
     * Whether commits could count on this member: it takes the live stream, and its acks are prompt. One that has stayed on the
     * stream for a while will get no faster, and may be as slow as {@code bearableLag}.
     */
    boolean isLevel(long bearableLag) {
        boolean steady = host.now() - loadedAt > host.timing().patience();
        return isStreaming() && (matched == sent || lag() <= (steady ? bearableLag : host.timing().retry() / 2));
    }

    /** How long its acks take, or {@link Long#MAX_VALUE} until one has been timed. */
    long lag() {
        return matched < timedIndex ? Math.max(ackTook, host.now() - timedAt) : ackTook;
    }

    String describe() {
        Peers peers = host.peers();
        return "node " + node + " has acked " + matched + " of " + sent + " sent"
                + (loading ? " and waits for stored entries" : "")
                + (!peers.healthy(node) ? " (down)" : peers.hasRoom(node) ? "" : " (its link is full)");
    }

    /** Holds the newest configuration, and nearly all that is committed. */
    boolean isNear() {
        return matched >= log.activeConfiguration().index() && matched + NEAR_ENTRIES >= log.committedIndex();
    }

    /** Near, or as near as it can come: a member on the live stream trails a busy shard by all that is on its way. */
    boolean hasCaughtUp() {
        return isNear() || (matched >= log.activeConfiguration().index() && isStreaming()
                && lag() < host.timing().patience());
    }

    /** Healthy, recovered, caught up and no shorter of space than the rest: fit to be counted on in a new majority. */
    boolean isFit() {
        return incarnation != null && incarnation.recoveryStatus() == RecoveryStatus.RECOVERED
                && log.configuration().seats(node, incarnation.incarnationId())
                && hasCaughtUp() && host.peers().healthy(node)
                && (DiskSpace.hasRoom(replica, node) || DiskSpace.isExhausted(replica));
    }
}
