package dev.hawser.engine;

import dev.hawser.api.EraseOrder;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.engine.archive.ArchiveReport;
import dev.hawser.engine.archive.Archiver;
import dev.hawser.engine.archive.LocalWipe;
import dev.hawser.engine.directory.DirectoryReporter;
import dev.hawser.engine.directory.DirectorySync;
import dev.hawser.engine.directory.DirectoryWriter;
import dev.hawser.engine.directory.Endorser;
import dev.hawser.engine.directory.Farewell;
import dev.hawser.engine.directory.Foundings;
import dev.hawser.engine.directory.PastEntries;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.directory.RollCallTree;
import dev.hawser.engine.flow.Quotas;
import dev.hawser.engine.history.Histories;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.liveness.Vitals;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Linger;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Platform;
import dev.hawser.engine.loop.Settings;
import dev.hawser.engine.loop.StorePacer;
import dev.hawser.engine.loop.Timeouts;
import dev.hawser.engine.recovery.DirectoryRewind;
import dev.hawser.engine.recovery.HistoryPolls;
import dev.hawser.engine.recovery.LostMoves;
import dev.hawser.engine.recovery.LostTenants;
import dev.hawser.engine.recovery.RecoverySteps;
import dev.hawser.engine.removals.Approvals;
import dev.hawser.engine.removals.Enforcer;
import dev.hawser.engine.removals.ErasureKeeper;
import dev.hawser.engine.removals.PurgeLog;
import dev.hawser.engine.removals.RemovalFlushes;
import dev.hawser.engine.removals.Stopwatches;
import dev.hawser.engine.replicas.Balancer;
import dev.hawser.engine.replicas.CatchUp;
import dev.hawser.engine.replicas.CopyMeter;
import dev.hawser.engine.replicas.Credits;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.Repairs;
import dev.hawser.engine.replicas.ReplicaHost;
import dev.hawser.engine.replicas.RequestRefusedException;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.engine.replicas.ShardTable;
import dev.hawser.engine.replicas.Vouching;
import dev.hawser.engine.requests.Appends;
import dev.hawser.engine.requests.DirectoryFreshness;
import dev.hawser.engine.requests.DirectoryReads;
import dev.hawser.engine.requests.PositionLags;
import dev.hawser.engine.requests.Proposals;
import dev.hawser.engine.requests.RequestHandler;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.pools.Reservation;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.PurgeProgress;
import dev.hawser.protocol.log.RulesInForce;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.LostDisk;
import dev.hawser.protocol.quorum.Vouch;
import dev.hawser.storage.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node, without sockets, threads or a clock of its own. A frame passes the gate on the thread that brought it;
 * the one thread that calls {@link #step()} owns all replicas. Every other method is safe from any thread.
 */
public final class Engine {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final long boot;
    private final Loop loop;
    private final FailureDetector failureDetector;
    private final Flusher flusher;
    private final Linger linger;
    private final CatchUp catchUp;
    private final ShardSet shards;
    private final Balancer balancer;
    private final DirectoryFreshness freshness;
    private final DirectoryReads directoryReads;
    private final RequestHandler requestHandler;
    private final DirectorySync sync;
    private final DirectoryWriter directoryWriter;
    private final DirectoryReporter directoryReporter;
    private final Foundings foundings;
    private final Endorser endorser;
    private final RollCallTree rollCalls;
    private final Publisher publisher;
    private final Archiver archiver;
    private final Stopwatches stopwatches;
    private final Enforcer enforcer;
    private final ErasureKeeper erasureKeeper;
    private final PurgeLog purgeLog;
    private final Inbound inbound;
    private final Vouching vouching;
    private final RecoverySteps recoveries;
    private final HistoryPolls polls;
    private final DirectoryRewind rewind;
    private final LostMoves lostMoves;
    private final LostTenants lostTenants;
    private final Reporter reporter;
    private final DutyCycle dutyCycle;

    private volatile boolean founded;

    private long secondAt;

    /**
     * Recovers from the store.
     *
     * @param directory fresh from the genesis; the stored deltas are applied to it here
     * @param firstBoot true only until {@link #founded()} has once been seen true for this node
     */
    public Engine(Settings settings, Signer signer, Directory directory, Store store, Platform platform,
            boolean firstBoot) {
        boot = platform.random().nextLong();
        ShardTable hosted = new ShardTable(directory.shardCount());
        loop = new Loop(settings, platform, directory, store);
        Proofs proofs = new Proofs(directory, settings.rememberedSignatures());
        flusher = new Flusher(loop, signer);
        failureDetector = new FailureDetector(loop, flusher, boot);
        linger = new Linger(settings, loop.now());
        Repairs repairs = new Repairs(loop, hosted, flusher);
        CopyMeter copyMeter = new CopyMeter(loop);
        catchUp = new CatchUp(loop, hosted, flusher, repairs, copyMeter);
        Appends.Shared proposing = new Appends.Shared(new Proposals(directory.shardCount(), boot),
                failureDetector.score.meter, new Quotas());
        shards = new ShardSet(loop, hosted, failureDetector,
                new ReplicaHost(loop, hosted, flusher, failureDetector, catchUp, linger),
                repairs,
                (shard, set) -> new Appends(shard, set, proposing));
        balancer = new Balancer(shards, shards.host.succession);
        freshness = new DirectoryFreshness(shards, flusher);
        directoryReads = new DirectoryReads(shards, flusher);
        sync = new DirectorySync(loop, flusher, failureDetector, this::directoryAdvanced);
        lostTenants = new LostTenants(shards, sync);
        shards.keepLogsWhile(lostTenants::isSearchDue);
        stopwatches = new Stopwatches(loop);
        Approvals approvals = new Approvals(shards, stopwatches,
                then -> directoryReads.await(current -> then.accept(current && isCurrent())));
        enforcer = new Enforcer(shards, approvals, stopwatches);
        erasureKeeper = new ErasureKeeper(shards, approvals);
        purgeLog = new PurgeLog(loop, approvals);
        requestHandler = new RequestHandler(loop, shards, freshness, directoryReads, lostTenants, approvals,
                new RemovalFlushes(shards, shard -> archiveFlush(shard, Archiver.Depth.EVENTS)));
        directoryWriter = new DirectoryWriter(loop, flusher, shards, sync);
        foundings = new Foundings(shards, flusher, directoryWriter::report, directoryReads::await);
        directoryReporter = new DirectoryReporter(loop, flusher, failureDetector, directoryWriter);
        publisher = new Publisher(loop, sync);
        archiver = new Archiver(shards, proofs, publisher);
        endorser = new Endorser(loop, flusher, directoryWriter);
        rollCalls = new RollCallTree(loop, flusher, failureDetector);
        recoveries = new RecoverySteps(shards, proofs, sync, directoryWriter);
        polls = new HistoryPolls(shards);
        rewind = new DirectoryRewind(shards, sync);
        lostMoves = new LostMoves(shards, sync);
        inbound = new Inbound(shards, proofs, catchUp, new Credits(loop, flusher, copyMeter), sync, directoryWriter,
                directoryReads, archiver, rollCalls, polls, rewind, approvals);
        vouching = new Vouching(shards, flusher, proofs, boot);
        reporter = new Reporter(loop, hosted, shards.host, shards.former, failureDetector, requestHandler, sync,
                directoryWriter,
                directoryReporter,
                copyMeter);
        dutyCycle = new DutyCycle(loop, flusher, linger, catchUp, failureDetector, this::tick);
        secondAt = loop.now();
        store.paceWith(new StorePacer(loop));
        sync.replay();
        shards.start(boot, firstBoot, directoryWriter::report, directoryWriter::publish);
        flusher.afterSync(() -> founded = true);
        loop.later(() -> directoryAdvanced(Set.of()));
    }

    /** Does one turn's work, and returns the nanoseconds until the next is due, unless a wake comes first. */
    public long step() {
        return dutyCycle.step();
    }

    private boolean tick(long late) {
        Timeouts timeouts = loop.timeouts;
        Vitals vitals = new Vitals(flusher.diskStillNanos(), flusher.syncWaitNanos(), inbound.takeLongestWaitNanos(),
                late);
        int leaders = shards.host.leaderDemand.leadersWanted(shards.all().size(), loop.now());
        failureDetector.look(vitals, leaders, shards.led(), shards.hasLedRecovered(), shards.timers);
        loop.budget.observe(loop.platform.machineLoad(), vitals.isQueueing(timeouts), late, loop.now());
        shards.waits.tick();
        shards.histories.tick();
        shards.host.blocks().tick();
        boolean due = balancer.tick();
        due |= shards.timers.tick();
        loop.runDeferred();
        requestHandler.tick(shards, flusher.diskStillNanos() > timeouts.queueing());
        sync.tick();
        rewind.tick();
        lostTenants.tick();
        shards.former.tick();
        foundings.tick();
        stopwatches.tick();
        directoryReads.tick();
        directoryWriter.tick();
        endorser.review();
        linger.observe(loop.counters.get(Counters.Kind.ENTRIES_STORED), flusher.statementsSealed(),
                loop.platform.machineLoad(), loop.now());
        if (loop.now() - secondAt >= 0) {
            secondAt = loop.now() + SECOND_NANOS;
            loop.store.tick();
            catchUp.eachSecond(failureDetector.room(loop.self()));
            shards.fairQueue.eachSecond();
            shards.repairs.eachSecond();
            directoryWriter.eachSecond();
            directoryReporter.eachSecond();
            foundings.eachSecond();
            rollCalls.eachSecond();
            archiver.eachSecond();
            enforcer.eachSecond();
            erasureKeeper.eachSecond();
            vouching.eachSecond();
            recoveries.eachSecond();
            polls.eachSecond();
            lostMoves.eachSecond();
            shards.host.succession.eachSecond();
        }
        return due;
    }

    private void directoryAdvanced(Set<Integer> changedShards) {
        shards.reconcile(changedShards);
        foundings.review();
        directoryWriter.answerApplied();
        endorser.review();
        shards.connect();
        failureDetector.followDirectory();
        loop.platform.directoryChanged();
        directoryReads.review();
        long version = loop.directory.version();
        flusher.afterSync(() -> failureDetector.directorySynced(version));
    }

    /** Takes one frame from a peer. The buffer is not kept. */
    public void receive(Peer from, ByteBuffer frame) {
        inbound.receive(from, frame);
    }

    /** The same, but drops the frame unread if too many signatures from that key have been checked in vain. */
    public void offer(Peer from, ByteBuffer frame) {
        inbound.offer(from, frame);
    }

    /** While this is true, the transport should stop reading peers' frames. */
    public boolean backlogged() {
        long bound = loop.settings.queueBytes();
        return inbound.waitingBytes() > bound || loop.store.backlogBytes() > bound;
    }

    /** A node has shown its certificate, though it may then refuse this one's. */
    public void calledBy(Peer caller) {
        loop.post(() -> shards.host.oldCopies.calledBy(caller));
    }

    /** A data lane to the node has opened. */
    public void linked(int node) {
        loop.post(() -> vouching.show(node));
    }

    /**
     * Answers any request but a {@link Request.Call}, once, on any thread. The reservation has admitted the request,
     * and grows with its page; the caller closes it.
     */
    public void handle(Request request, Reservation reservation, Consumer<Reply> reply) {
        requestHandler.handle(request, reservation, reply);
    }

    /** At the directory's leader, appends a record. The reply's version is its index, once it is applied here. */
    public CompletableFuture<Reply> submit(byte[] record) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        loop.post(() -> directoryWriter.append(List.of(record), reply::complete));
        return reply;
    }

    /** Gives true once this node's directory has all that was committed before now, or false if that cannot be shown in time. */
    public CompletableFuture<Boolean> syncDirectory() {
        CompletableFuture<Boolean> current = new CompletableFuture<>();
        loop.post(() -> directoryReads.await(current::complete));
        return current;
    }

    /** Has the orders that the cluster was founded with appended, once this node leads the directory. */
    public void holdFirstOrders(List<byte[]> orders) {
        loop.post(() -> directoryWriter.holdFirstOrders(orders));
    }

    /** The same for a recovery's orders. Until the directory has them, this node serves no client. */
    public void requireOrders(List<byte[]> orders) {
        List<Id128> ids = orders.stream().map(order -> loop.directory.openOrder(order, loop.platform.wallMillis()).id())
                .toList();
        loop.post(() -> freshness.require(ids));
        holdFirstOrders(orders);
    }

    /** Applies an operator's statement about this boot. The result's body is how many replicas it changed, in text. */
    public CompletableFuture<Reply> vouch(Vouch vouch) {
        return onLoop(() -> vouching.apply(vouch));
    }

    /** Hands an operator's statements to the replicas that share a shard with those nodes. */
    public CompletableFuture<Reply> declareLost(List<LostDisk> statements) {
        return onLoop(() -> vouching.apply(statements));
    }

    /** Takes one step of a recovery, and gives its result once what it stored is durable. */
    public <T> CompletableFuture<T> recover(Function<RecoverySteps, T> step) {
        CompletableFuture<T> durable = new CompletableFuture<>();
        loop.post(() -> {
            T result = step.apply(recoveries);
            flusher.afterSync(() -> durable.complete(result));
        });
        return durable;
    }

    /**
     * Gathers a checkpoint on a committed entry, or, with index 0, on a commit that is at least as new as this call.
     * It fails with {@link RequestRefusedException} if this replica cannot.
     */
    public CompletableFuture<Checkpoint> checkpoint(int shard, long index) {
        return atReplica(shard, (hosted, result) -> hosted.checkpoint(index, result));
    }

    /**
     * A committed position that covers all that was committed anywhere before this call, proved as for a fresh read.
     * It fails with {@link RequestRefusedException} if this replica cannot prove one.
     */
    public CompletableFuture<LogPosition> freshCommit(int shard) {
        return atReplica(shard, HostedShard::freshCommit);
    }

    /**
     * Completes once the archive has all that the shard had committed anywhere before this call. It fails with
     * {@link RequestRefusedException} unless this node leads the shard until then.
     */
    public CompletableFuture<Void> archiveFlush(int shard) {
        return archiveFlush(shard, Archiver.Depth.EVENTS);
    }

    public CompletableFuture<Void> archiveFlush(int shard, Archiver.Depth depth) {
        return atReplica(shard, (hosted, done) -> archiver.flush(hosted, depth, done));
    }

    /** Begins to rid this node's files of each shard's entries through an index, once they are archived. */
    public CompletableFuture<LocalWipe.Wait> wipe(Map<Integer, Long> through) {
        return onLoop(() -> archiver.wipe.want(through));
    }

    /** It fails with {@link RequestRefusedException} if this replica cannot prove its answer as new as this call. */
    public CompletableFuture<RulesInForce> rulesInForce(int shard, Tenant tenant, long voidThrough) {
        return atReplica(shard, (hosted, result) -> enforcer.report(hosted, tenant, voidThrough, result));
    }

    /** The last index that this replica would now let a retention of that age remove, or 0. */
    public CompletableFuture<Long> olderThan(int shard, long ageMillis) {
        return atReplica(shard, (hosted, result) -> result.complete(stopwatches.olderThan(ageMillis, hosted)));
    }

    public CompletableFuture<Void> commitPurge(int shard, Ruling record, EraseOrder order) {
        return atReplica(shard, (hosted, done) -> purgeLog.commit(hosted, record, order, done));
    }

    public CompletableFuture<PurgeProgress> purgeProgress(int shard) {
        return atReplica(shard, purgeLog::read);
    }

    /** What this node owes the archive's old place. Empty if it knows of none, or may publish nothing yet. */
    public CompletableFuture<Optional<Farewell>> farewell() {
        return onLoop(() -> Optional.ofNullable(publisher.farewell()).filter(_ -> publisher.isReady()));
    }

    public CompletableFuture<ArchiveReport> archiveReport() {
        return onLoop(archiver::report);
    }

    private <T> CompletableFuture<T> atReplica(int shard, BiConsumer<HostedShard, CompletableFuture<T>> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.post(() -> {
            HostedShard hosted = shards.get(shard);
            if (hosted == null) {
                result.completeExceptionally(new RequestRefusedException(shards.misrouted(shard)));
            } else {
                work.accept(hosted, result);
            }
        });
        return result;
    }

    public RollCallTree rollCalls() {
        return rollCalls;
    }

    public CompletableFuture<NodeReport> report() {
        return onLoop(() -> reporter.report(boot, signer().keyCertificate().rank(), recoveries.isLossAccepted()));
    }

    /** A replica, for reading its state on the thread that calls {@link #step()}, as the simulator's checkers do. */
    public @Nullable Replica replica(int shard) {
        HostedShard hosted = shards.get(shard);
        return hosted == null ? null : hosted.replica;
    }

    private <T> CompletableFuture<T> onLoop(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, loop::post);
    }

    /** See {@link PastEntries#after}. */
    public List<Entry> directoryEntriesAfter(long index) {
        return PastEntries.after(index, sync);
    }

    /** Tells the node of its own key floor, which a node that its peers shut out cannot learn from the directory. */
    public void learnKeyFloor(long floor) {
        freshness.learnKeyFloor(floor);
    }

    /** Whether this node's key is in force, and its copy of the directory is recent enough to serve clients by. */
    public boolean isCurrent() {
        return requestHandler.isCurrent();
    }

    /** Whether it has lately been level with a majority, even one that cannot serve. Otherwise any key may be revoked. */
    public boolean mayHonourKeys() {
        return requestHandler.mayHonourKeys();
    }

    /** Whether it is current on the word of a shard's majority. A node with no shards only passes requests on. */
    public boolean mayShowTenants() {
        return requestHandler.mayShowTenants();
    }

    /** Whether the replicas made at start are durable, so that the first-boot marker can go. */
    public boolean founded() {
        return founded;
    }

    /** The newest key ordered for this node that is safe to take up. {@link Platform#directoryChanged} announces it. */
    public @Nullable IssuedKey issuedKey() {
        return directoryReporter.issuedKey();
    }

    public void useSigner(Signer newer) {
        flusher.use(newer);
        loop.post(shards.timers::markAllDue);
    }

    public Signer signer() {
        return flusher.signer();
    }

    public FailureDetector failureDetector() {
        return failureDetector;
    }

    public long boot() {
        return boot;
    }

    /** A new one, for a thread of the caller's own. */
    public PositionLags positionLags() {
        return new PositionLags(shards, loop.store);
    }

    /** See {@link Loop#afterPaying}. */
    public void afterPaying(Urgency urgency, long nanos, Runnable next) {
        loop.afterPaying(urgency, nanos, next);
    }

    /** For reading what may be archived. */
    public Histories histories() {
        return shards.histories;
    }

    public Directory directory() {
        return loop.directory;
    }

    public Store store() {
        return loop.store;
    }

    public Counters counters() {
        return loop.counters;
    }
}
