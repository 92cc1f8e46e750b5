package dev.hawser.engine.replicas;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.engine.flow.FairQueue;
import dev.hawser.engine.history.Histories;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.engine.loop.Waits;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The replicas that this node holds: it makes and drops them as the directory says, and brings them their messages. */
public final class ShardSet implements ShardsView {
    public final Loop loop;
    final ShardTable hosted;
    private final Function<HostedShard, HostedShard.Listener> listeners;
    public final FailureDetector failureDetector;
    public final ReplicaHost host;
    public final Histories histories;
    public final Waits waits;
    public final Timers timers;
    public final Repairs repairs;
    public final FairQueue fairQueue;
    public final FormerReplicas former;
    public final RequiredErasures requiredErasures = new RequiredErasures();

    private final TermAudit termAudit;
    private final BitSet led = new BitSet();
    private BitSet ledSnapshot = new BitSet();
    private Consumer<byte[]> reports = _ -> {};
    private Runnable directoryCommits = () -> {};
    private List<NodeEntry> auditedNodes = List.of();
    private BooleanSupplier logsNeeded = () -> false;
    private @Nullable ArchiveEvidence archive;
    private boolean ledRecovered;
    private long deletions;
    private volatile boolean anyRecovered;

    public ShardSet(Loop loop, ShardTable hosted, FailureDetector failureDetector, ReplicaHost host, Repairs repairs,
            BiFunction<HostedShard, ShardSet, HostedShard.Listener> listeners) {
        this.loop = loop;
        this.hosted = hosted;
        this.listeners = shard -> listeners.apply(shard, this);
        this.failureDetector = failureDetector;
        this.host = host;
        histories = host.histories;
        this.repairs = repairs;
        waits = new Waits(loop);
        fairQueue = new FairQueue(loop.settings, loop::now,
                () -> loop.store.backlogBytes() <= loop.settings.queueBytes(),
                node -> node == loop.self() ? 0 : failureDetector.roundTrip(node),
                loop::later);
        timers = new Timers(loop, hosted);
        termAudit = new TermAudit(this, loop);
        former = new FormerReplicas(this, loop, failureDetector);
    }

    /** Only a node's first boot may take an empty disk for new shards; at any other, it has lost them. */
    public void start(long boot, boolean firstBoot, Consumer<byte[]> reports, Runnable directoryCommits) {
        this.reports = reports;
        this.directoryCommits = directoryCommits;
        new TreeMap<>(loop.store.takeRecovered()).forEach((id, saved) -> add(id, saved, boot));
        for (int id : loop.directory.hostedShards(loop.self())) {
            if (get(id) == null) {
                boolean founding = firstBoot && loop.directory.orderedGeneration(id) == 0;
                addEmpty(id, founding ? HardState.FOUNDING : HardState.LOST, boot);
            }
        }
        reconcile(all().stream().map(shard -> shard.id).toList());
    }

    public void reconcile(Collection<Integer> ids) {
        for (int id : new TreeSet<>(ids)) {
            HostedShard shard = get(id);
            if (loop.directory.hosts(id, loop.self())) {
                timers.markDue(id);
                if (shard == null) {
                    join(id);
                }
            } else if (shard != null
                    && shard.replica.log().configuration().target() <= loop.directory.orderedGeneration(id)) {
                // A directory copy that is older than the replica's own configuration is no reason to delete anything.
                leave(shard);
            }
        }
        List<NodeEntry> nodes = loop.directory.topology().nodes();
        if (!nodes.equals(auditedNodes)) {
            auditedNodes = nodes;
            all().stream().filter(shard -> loop.directory.hosts(shard.id, loop.self()))
                    .forEach(shard -> shard.audit.review());
        }
    }

    private void join(int id) {
        HostedShard kept = former.take(id);
        if (kept == null) {
            addEmpty(id, HardState.LOST, loop.platform.random().nextLong());
        } else {
            hosted.add(kept);
            restart(kept, kept.replica.hardState()).audit.review();
        }
    }

    private void leave(HostedShard shard) {
        if (former.isSpare(shard)) {
            drop(shard);
        } else {
            HostedShard idle = restart(shard, shard.replica.hardState());
            hosted.remove(idle);
            former.keep(idle);
        }
    }

    public void deleteOnlyOn(ArchiveEvidence evidence) {
        archive = evidence;
    }

    ArchiveEvidence archive() {
        return Objects.requireNonNull(archive);
    }

    /** While this holds, no entry is given up unless it has been set aside. */
    public void keepLogsWhile(BooleanSupplier needed) {
        logsNeeded = needed;
    }

    public boolean mustKeepLogs() {
        return logsNeeded.getAsBoolean();
    }

    /** Names the peers that this node wants links to. */
    public void connect() {
        Map<Integer, String> peers = former.peers(all());
        peers.putAll(loop.directory.peersOf(loop.self()));
        loop.platform.connect(peers);
    }

    private void drop(HostedShard shard) {
        hosted.remove(shard);
        delete(shard);
    }

    void delete(HostedShard shard) {
        shard.drop();
        loop.store.drop(shard.id);
        deletions++;
    }

    /** How many replicas' logs this process has deleted. */
    public long deletions() {
        return deletions;
    }

    /** For a replica whose log is false. It is then as one whose disk was lost. */
    public void replaceWithEmpty(HostedShard shard) {
        drop(shard);
        reconcile(List.of(shard.id));
    }

    /** Starts a replica again with no log. */
    public HostedShard replaceLog(HostedShard shard, HardState hardState) {
        drop(shard);
        addEmpty(shard.id, hardState, loop.platform.random().nextLong());
        return Objects.requireNonNull(get(shard.id));
    }

    /** Starts a replica again on its log. As at a restart of the node, it gives up its seat and all work under way. */
    public HostedShard restart(HostedShard shard, HardState hardState) {
        hosted.remove(shard);
        shard.drop();
        loop.store.save(shard.id, hardState);
        HostedShard next = new HostedShard(shard.id, this,
                observer -> new Replica(shard.replica, observer, hardState, loop.platform.random().nextLong()),
                listeners);
        hosted.add(next);
        return next;
    }

    private void addEmpty(int id, HardState hardState, long incarnationId) {
        loop.store.save(id, hardState);
        add(id, SavedReplica.empty(loop.cluster(), id, hardState), incarnationId);
    }

    private void add(int id, SavedReplica saved, long incarnationId) {
        hosted.add(new HostedShard(id, this, observer -> new Replica(id, host, observer, saved, incarnationId),
                listeners));
    }

    @Override
    public LoopView loop() {
        return loop;
    }

    @Override
    public Histories histories() {
        return histories;
    }

    @Override
    public void found(DamagedException damage) {
        repairs.found(damage);
        if (damage.index() == 0 && loop.store.health() != Store.Health.FAILED) {
            loop.requestFailed(damage); // The index is sound by its own checks, and yet wrong.
        }
    }

    @Override
    public void post(Consumer<ShardSet> task) {
        loop.post(() -> task.accept(this));
    }

    @Override
    public @Nullable HostedShard get(int id) {
        return hosted.get(id);
    }

    public List<HostedShard> all() {
        return hosted.all();
    }

    @Nullable
    public Rejection receive(Verified verified, Message.ForShard message) {
        HostedShard shard = get(message.shard());
        if (shard == null) {
            return Rejection.MISROUTED;
        }
        boolean inDoubt = shard.audit.isOpen();
        if (inDoubt) {
            shard.audit.compare(verified.from().node(), message);
        }
        if (message instanceof Message.AnnounceTerm || message instanceof Message.VoteResponse) {
            shard.audit.onWaiting();
        }
        Rejection rejection = deliver(shard, verified, message);
        if (rejection == Rejection.STALE_TERM) {
            termAudit.onStaleTerm(shard, verified.from().node(), message);
        }
        // These two judge the sender by this replica's log, which may itself be what is wrong.
        return inDoubt && (rejection == Rejection.FALSE_ACK || rejection == Rejection.NOT_LEADER)
                ? Rejection.CONFLICT
                : rejection;
    }

    private @Nullable Rejection deliver(HostedShard shard, Verified verified, Message.ForShard message) {
        return switch (message) {
            case Message.CosignRequest ask when histories.needsResolving(shard.id, ask.body().position().index()) -> {
                histories.resolve(shard.id, ask.body().position().index(), () -> {
                    if (!shard.isDropped()) {
                        shard.replica.receive(verified);
                    }
                });
                yield null;
            }
            case Message.RepairRequest repairRequest -> {
                repairs.onRepairRequest(verified.from().node(), shard.id, repairRequest.index(), false);
                yield null;
            }
            case Message.RunRepairRequest repairRequest -> {
                repairs.onRepairRequest(verified.from().node(), shard.id, repairRequest.from(), true);
                yield null;
            }
            case Message.RepairResponse repairResponse -> {
                repairs.onRepairResponse(verified.from().node(), repairResponse.batch());
                yield null;
            }
            default -> shard.replica.receive(verified);
        };
    }

    @Override
    public Reply.Failure misrouted(int id) {
        List<Integer> voters = loop.directory.voters(id, loop.directory.orderedGeneration(id));
        int hint = voters == null ? 0 : voters.stream().filter(node -> node != loop.self()).findFirst().orElse(0);
        return new Reply.Failure(ErrorCode.MISROUTED, "this node does not serve " + ReplicaDiagnosis.name(id), hint,
                loop.directory.version());
    }

    void leadershipChanged(int id, boolean leads) {
        led.set(Shards.ordinal(id), leads);
        HostedShard shard = get(id);
        ledRecovered |= leads && shard != null && !shard.replica.history().equals(RecoveryRecord.NONE);
        if (leads && id == Shards.DIRECTORY) {
            loop.later(this::directoryCommitted);
        }
    }

    /** Whether this process has led any shard that has been through a recovery. */
    public boolean hasLedRecovered() {
        return ledRecovered;
    }

    /** A copy that is safe to hand to another thread. */
    public BitSet led() {
        if (!ledSnapshot.equals(led)) {
            ledSnapshot = (BitSet) led.clone();
        }
        return ledSnapshot;
    }

    void becameRecovered() {
        anyRecovered = true;
    }

    /** Once any replica is recovered, this node's directory is no older than the cluster's was when this node started. */
    public boolean anyRecovered() {
        return anyRecovered;
    }

    void report(byte[] record) {
        reports.accept(record);
    }

    void directoryCommitted() {
        directoryCommits.run();
    }
}
