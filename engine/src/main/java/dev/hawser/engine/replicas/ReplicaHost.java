package dev.hawser.engine.replicas;

import dev.hawser.consensus.Backlog;
import dev.hawser.consensus.Blocks;
import dev.hawser.consensus.Elections;
import dev.hawser.consensus.Eligibility;
import dev.hawser.consensus.Host;
import dev.hawser.consensus.Peers;
import dev.hawser.consensus.Replica;
import dev.hawser.consensus.TailBudget;
import dev.hawser.consensus.Timing;
import dev.hawser.directory.Build;
import dev.hawser.engine.history.Histories;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.liveness.Heartbeat;
import dev.hawser.engine.liveness.LeaderDemand;
import dev.hawser.engine.liveness.NodeHealth;
import dev.hawser.engine.liveness.Succession;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Linger;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.Vouch;
import dev.hawser.protocol.trust.Membership;
import dev.hawser.storage.Store;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects the consensus core to this node's flusher, store and liveness. One serves all replicas. */
public final class ReplicaHost implements Host, Peers {

    /** Far more than leaders' clocks differ by. */
    private static final long HISTORY_MILLIS = 600_000;
    private static final long BACKGROUND_CHANGE_NANOS = 3_000_000;
    /** About what a move costs its leader besides the copy: four configurations, a checkpoint and a hand-over. */
    private static final long MOVE_NANOS = 8_000_000;
    private static final int BACKGROUND_CHANGES_AT_ONCE = 16;

    public final LeaderDemand leaderDemand;
    public final Succession succession;
    public final OldCopies oldCopies;

    final Histories histories;
    private final Loop loop;
    private final Flusher flusher;
    private final FailureDetector failureDetector;
    private final CatchUp catchUp;
    private final Timing timing;
    private final ResendRequests resendRequests;
    private final Map<Integer, Vouch> vouches = new HashMap<>();
    /** The incarnation ids under which the founders of histories count. */
    private final Set<Long> founders = new HashSet<>();
    private final Linger linger;
    private final long startedAtMillis;
    private final TailBudget tails;
    private final Blocks blocks;
    private long nextBackgroundChangeAt;
    private long stallLoggedAt;
    private Consumer<Backlog> baseOffers = _ -> {};
    private IntPredicate leaversMayGo = _ -> false;
    private @Nullable ArchiveComparison comparison;
    private Consumer<Consumer<Boolean>> directoryReads = current -> current.accept(false);
    private boolean withoutArchive;
    private boolean mayFound;

    public ReplicaHost(Loop loop, ShardTable hosted, Flusher flusher, FailureDetector failureDetector, CatchUp catchUp,
            Linger linger) {
        this.linger = linger;
        startedAtMillis = loop.platform.wallMillis();
        leaderDemand = new LeaderDemand(loop.settings, loop.now());
        this.loop = loop;
        histories = new Histories(loop);
        this.flusher = flusher;
        this.failureDetector = failureDetector;
        this.catchUp = catchUp;
        timing = new Timing(loop.settings.failureNanos());
        resendRequests = new ResendRequests(timing.retry() / 3);
        nextBackgroundChangeAt = loop.now();
        stallLoggedAt = loop.now();
        tails = new TailBudget(loop.settings.tailBytes(), sender -> loop.alarm("node " + sender + " has sent more"
                + " uncommitted entries than this node has room for. If its shards are down, start their other members"
                + " or raise `memory` here; if not, suspect that node"));
        blocks = new Blocks(this, hosted::row);
        flusher.flushWith(blocks, id -> {
            HostedShard shard = hosted.get(id);
            return shard == null ? Id128.ZERO : shard.replica.history().id();
        });
        succession = new Succession(loop, failureDetector);
        oldCopies = new OldCopies(loop, failureDetector);
    }

    public void remember(Vouch vouch) {
        vouches.put(vouch.node(), vouch);
    }

    /** For a history of which this node is a founder, so that it counts the others. */
    public void remember(RecoveryRecord history) {
        founders.add(history.incarnationId());
    }

    @Nullable
    Vouch ownVouch() {
        return vouches.get(self());
    }

    @Override
    public int self() {
        return loop.self();
    }

    @Override
    public long keyRank() {
        return flusher.signer().keyCertificate().rank();
    }

    @Override
    public Membership membership() {
        return loop.directory;
    }

    @Override
    public Peers peers() {
        return this;
    }

    @Override
    public Timing timing() {
        return timing;
    }

    @Override
    public long now() {
        return loop.now();
    }

    @Override
    public long resendAfter() {
        return failureDetector.congestion() ? timing.patience() : timing.retry();
    }

    @Override
    public long random() {
        return loop.platform.random().nextLong();
    }

    @Override
    public void send(int node, Message message) {
        if (!resendRequests.isRepeat(message, loop.now())) {
            flusher.send(node, message);
        }
    }

    @Override
    public void seal(Hash statement, Consumer<Seal> then) {
        flusher.seal(statement, then);
    }

    @Override
    public void flushSoon(Replica replica) {
        flusher.atFlush(replica);
    }

    @Override
    public void append(SealedBatch batch) {
        loop.counters.add(Counters.Kind.ENTRIES_STORED, batch.entries().size());
        loop.counters.add(Counters.Kind.BYTES_STORED, batch.weight());
        countIfHistory(batch.timeMillis(), batch.weight());
        loop.store.append(batch);
    }

    @Override
    public void append(Run run) {
        loop.counters.add(Counters.Kind.ENTRIES_STORED, run.size());
        loop.counters.add(Counters.Kind.BYTES_STORED, run.entries().encodedBytes());
        countIfHistory(run.timeMillis(), run.entries().encodedBytes());
        loop.store.append(run);
    }

    /** Copying old entries says nothing of how fast the log grows. */
    private void countIfHistory(long timeMillis, int bytes) {
        if (timeMillis < Math.max(startedAtMillis, loop.platform.wallMillis() - HISTORY_MILLIS)) {
            loop.counters.add(Counters.Kind.HISTORY_BYTES_STORED, bytes);
        }
    }

    @Override
    public long committableNow(int shard, long index) {
        return loop.store.committableNow(shard, index);
    }

    @Override
    public void readBack(int shard, Consumer<Boolean> then) {
        loop.<@Nullable Runnable>offload(() -> catchUp.reader.readBack(shard), restore -> {
            if (restore != null) {
                restore.run();
            }
            then.accept(restore != null);
        });
    }

    @Override
    public void append(Block block, BitSet entries, BlockSeal seal) {
        int count = entries.cardinality();
        int bytes = 0;
        for (int entry = entries.nextSetBit(0); entry >= 0; entry = entries.nextSetBit(entry + 1)) {
            bytes += block.end(entry) - block.start(entry);
        }
        loop.counters.add(Counters.Kind.ENTRIES_STORED, count);
        loop.counters.add(Counters.Kind.BYTES_STORED, bytes);
        loop.budget.countLiveEntries(count);
        leaderDemand.stored(count, bytes);
        failureDetector.score.meter.stored(seal.onRoot().node(), count, bytes);
        if (entries.get(0) && seal.onRoot().node() != self()) {
            linger.tookBlock();
        }
        loop.store.append(block, entries, seal);
    }

    @Override
    public void commit(int shard, long index) {
        loop.store.commit(shard, index);
    }

    @Override
    public Blocks blocks() {
        return blocks;
    }

    @Override
    public boolean peersMayLeap() {
        return loop.directory.level() < Build.FOURTH_LEVEL;
    }

    @Override
    public boolean mayLoseMembers() {
        return loop.directory.level() >= Build.FOURTH_LEVEL;
    }

    @Override
    public boolean mayGoOnFrom(Replica replica) {
        return (mayFound || replica.shard() == Shards.DIRECTORY || !replica.isFounding())
                && comparison().mayStand(replica);
    }

    @Override
    public void standsOnPartOf(Replica replica, long directoryVersion) {
        // Below that level it may be of a release that stands without an answer. With an older directory it may know of no archive.
        if (loop.directory.level() >= Build.FIFTH_LEVEL && directoryVersion == loop.directory.version()) {
            comparison().takePeersAnswer(replica);
        }
    }

    @Override
    public boolean awaitsRecord(int shard) {
        return loop.directory.awaitsFounding(shard);
    }

    /** This node's directory has been current, so a replica that is still blank is of a new shard. */
    public void allowFounding() {
        mayFound = true;
    }

    public void compareWithArchiveBy(ArchiveComparison archive) {
        comparison = archive;
    }

    ArchiveComparison comparison() {
        return Objects.requireNonNull(comparison);
    }

    public void confirmDirectoryBy(Consumer<Consumer<Boolean>> reads) {
        directoryReads = reads;
    }

    /** Tells whether this node's copy has all that the directory had committed before the call. */
    public void confirmDirectory(Consumer<Boolean> current) {
        directoryReads.accept(current);
    }

    /** Whether this replica has restarted, and lacks what the archive has. */
    public boolean isBehindArchive(Replica replica) {
        return comparison().isOutdated(replica);
    }

    /** Whether this replica has restarted, and does not stand because the archive's store gives no answer. */
    public boolean awaitsArchive(Replica replica) {
        return comparison().awaitsStore(replica);
    }

    /** An operator's word that this disk lacks nothing that the archive has. */
    public void goOnWithoutArchive(boolean allowed) {
        withoutArchive = allowed;
    }

    public boolean goesOnWithoutArchive() {
        return withoutArchive;
    }

    /** Whether a shard cannot go on from this replica's log without a recovery. */
    public boolean isOutdated(Replica replica) {
        return Eligibility.isOutdated(replica) || isBehindArchive(replica);
    }

    @Override
    public boolean areFew(Configuration configuration) {
        return oldCopies.areFew(configuration);
    }

    @Override
    public boolean hasListened(Replica replica) {
        return oldCopies.hasListened(replica);
    }

    @Override
    public boolean canAppend() {
        return loop.store.health() == Store.Health.OK;
    }

    @Override
    public boolean hasSpareRoom() {
        return loop.store.spareBytes() > 0;
    }

    @Override
    public boolean isSwamped() {
        return failureDetector.isSwamped();
    }

    @Override
    public TailBudget tails() {
        return tails;
    }

    @Override
    public void save(int shard, HardState hardState) {
        loop.store.save(shard, hardState);
    }

    @Override
    public void afterSync(Runnable task) {
        flusher.afterSync(task);
    }

    @Override
    public @Nullable LogPosition storedPosition(int shard, long index) {
        Store.Slot slot = loop.store.slot(shard, index);
        return slot == null ? histories.trimmedPosition(shard, index) : slot.position();
    }

    @Override
    public long trimmed(int shard) {
        return loop.store.trims().trimmed(shard);
    }

    @Override
    public void offerBase(Backlog backlog) {
        loop.later(() -> baseOffers.accept(backlog));
    }

    @Override
    public boolean mayGiveUpCopies(int shard) {
        return leaversMayGo.test(shard);
    }

    public void trimWith(Consumer<Backlog> offers, IntPredicate mayGo) {
        baseOffers = offers;
        leaversMayGo = mayGo;
    }

    @Override
    public void catchUp(Backlog backlog) {
        catchUp.add(backlog);
    }

    @Override
    public void stalled(int shard, Supplier<String> details) {
        if (loop.now() - stallLoggedAt >= loop.timeouts.request()) {
            stallLoggedAt = loop.now();
            loop.platform.log(ReplicaDiagnosis.name(shard) + ": " + details.get());
        }
    }

    @Override
    public void reconsider(Backlog backlog) {
        catchUp.reconsider(backlog);
    }

    @Override
    public Elections elections() {
        return succession;
    }

    @Override
    public boolean mayStartBackgroundChange() {
        long waited = Math.min(loop.now() - nextBackgroundChangeAt,
                BACKGROUND_CHANGES_AT_ONCE * BACKGROUND_CHANGE_NANOS);
        if (waited >= 0) {
            nextBackgroundChangeAt = loop.now() - waited + BACKGROUND_CHANGE_NANOS;
        }
        return waited >= 0;
    }

    @Override
    public boolean mayStartCopy() {
        // While a shard is moving it has blocks and acks of its own, so a busy node moves few at a time.
        return (loop.budget.isUnlimited()
                || !(catchUp.isCopying(Urgency.REDUNDANCY) || catchUp.isCopying(Urgency.MOVE)))
                && mayStartBackgroundChange() && loop.budget.tryCharge(Urgency.MOVE, MOVE_NANOS);
    }

    @Override
    public boolean reachable(int node) {
        return failureDetector.reachable(node);
    }

    @Override
    public boolean wasCutOff() {
        return failureDetector.wasCutOff();
    }

    @Override
    public boolean healthy(int node) {
        return failureDetector.healthy(node);
    }

    @Override
    public boolean isSlow(int node) {
        return failureDetector.health(node) == NodeHealth.SLOW;
    }

    @Override
    public void acked(long sealedAt) {
        failureDetector.score.acked(sealedAt);
    }

    @Override
    public boolean isLate(int node) {
        return failureDetector.isLate(node);
    }

    @Override
    public boolean diskFull(int node) {
        return failureDetector.diskFull(node);
    }

    @Override
    public boolean keepsUp(int node) {
        Heartbeat heartbeat = failureDetector.of(node);
        return heartbeat != null && !heartbeat.condition().congested() && !diskFull(node)
                && failureDetector.healthy(node);
    }

    @Override
    public boolean leads(int node, int shard) {
        Heartbeat heartbeat = failureDetector.of(node);
        return heartbeat != null && heartbeat.led().get(Shards.ordinal(shard));
    }

    @Override
    public boolean hasDirectory(int node, long version) {
        return failureDetector.hasSyncedDirectory(node, version);
    }

    @Override
    public long boot(int node) {
        Heartbeat heartbeat = failureDetector.of(node);
        return heartbeat == null ? 0 : heartbeat.boot();
    }

    @Override
    public boolean hasRoom(int node) {
        return flusher.hasRoom(node);
    }

    @Override
    public boolean vouched(int node, long incarnationId) {
        if (founders.contains(incarnationId)) {
            return true;
        }
        Vouch vouch = vouches.get(node);
        return vouch != null && vouch.boot() == boot(node)
                && (incarnationId == vouch.boot() || incarnationId == vouch.incarnationId());
    }
}
