package dev.hawser.engine.archive;

import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.ArchiveComparison;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ReplicaDiagnosis;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard whose disks were all put back from going on as if nothing were lost. Its members cannot tell, but the archive can. So a
 * replica that has restarted stands for election only once the store has answered, and not at all if it lacks what is there, or its node's directory does. On the loop.
 * See {@code journal/histories-in-the-archive.md}.
 */
final class OutdatedLogs implements ArchiveComparison {
    /** After so long with no answer, the node says that it waits for the store, and heeds an operator who lets it go on. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** Others may go on, or be recovered, while a replica waits for its voters. So it asks again. */
    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final String FORKED = "the archive has entries or a recovery that a running shard lacks, as after a put-back or an"
            + " interrupted recovery, so a restore could not tell which history to take. This node's log names the shard. To keep"
            + " what the cluster serves, run `hawser node vouch --accept-loss --put-back`";

    private static final class Search {
        final long since;
        long answeredAt;
        boolean isRunning;
        /** A peer's answer covers the directory too. */
        boolean isPeers;
        @Nullable
        List<Sequels.Sequel> found;

        Search(long since) {
            this.since = since;
        }
    }

    private final ShardSet set;
    private final Loop loop;
    private final Proofs proofs;
    private final Publisher publisher;
    private final Lanes lanes;
    private final LaterEras laterEras;
    private final OutdatedDirectory directory;
    private final Map<Replica, Search> ofRestarted = new LinkedHashMap<>();
    private final Map<Ballot, Search> ofLeaders = new HashMap<>();
    /** What each shard that this node has led was then found to lack. */
    private final Map<HostedShard, List<Sequels.Sequel>> forked = new HashMap<>();
    private long answeredAt;
    /** The searches of one second share it, and so read the archived directory at most once. */
    private @Nullable StoreGate gate;

    OutdatedLogs(ShardSet set, Proofs proofs, Publisher publisher, Lanes lanes) {
        this.set = set;
        loop = set.loop;
        this.proofs = proofs;
        this.publisher = publisher;
        this.lanes = lanes;
        laterEras = new LaterEras(set, lanes.firstSearches, this::newGate);
        directory = new OutdatedDirectory(set, publisher, lanes.firstSearches,
                () -> search(new Sequels(loop, proofs, publisher.history())), this::wakeRestarted);
        answeredAt = loop.now();
        set.host.compareWithArchiveBy(this);
    }

    @Override
    public boolean mayStand(Replica replica) {
        if (loop.platform.archive() == null) {
            return true;
        } else if (isRecovered(replica)) {
            return laterEras.mayStand(replica);
        }
        Search search = ofRestarted.computeIfAbsent(replica, _ -> new Search(loop.now()));
        if (search.found == null && !search.isRunning) {
            run(set.host.succession.rank(replica, 0) == 0 ? lanes.firstSearches : lanes.searches, replica, search,
                    searchFor(replica), () -> ofRestarted.containsKey(replica) && !replica.isLed(),
                    _ -> set.timers.markDue(replica.shard()));
        }
        if (replica.shard() != Shards.DIRECTORY) {
            directory.want();
            if (awaitsOrders(replica) || isOverdue(search)) {
                directory.askDirectory();
            }
        }
        return (isAnswered(replica, search) || (isOverdue(search) && needsNoAnswer(replica))) && !isOutdated(replica)
                && !awaitsOrders(replica);
    }

    private boolean isAnswered(Replica replica, Search search) {
        return search.found != null && (replica.shard() == Shards.DIRECTORY || search.isPeers
                || directory.finding() != OutdatedDirectory.Finding.UNKNOWN);
    }

    @Override
    public boolean awaitsOrders(Replica replica) {
        return replica.shard() != Shards.DIRECTORY && !isRecovered(replica)
                && directory.finding() == OutdatedDirectory.Finding.BEHIND;
    }

    private void wakeRestarted() {
        ofRestarted.keySet().forEach(replica -> set.timers.markDue(replica.shard()));
    }

    private StoreGate newGate() {
        return new StoreGate(publisher.catalog(), loop.directory, proofs, set.histories.health::failed);
    }

    private Supplier<@Nullable List<Sequels.Sequel>> searchFor(Replica replica) {
        return search(new Sequels(loop, proofs, replica));
    }

    private Supplier<@Nullable List<Sequels.Sequel>> search(Sequels sequels) {
        if (gate == null || !gate.catalog().equals(publisher.catalog())) {
            gate = newGate();
        }
        StoreGate shared = gate;
        return () -> {
            laterEras.heed(shared);
            return sequels.find(shared);
        };
    }

    /** An operator has spoken for this log, with a vouch or by recovering from it; or the cluster is being founded, and has no events. */
    private boolean needsNoAnswer(Replica replica) {
        Incarnation own = replica.incarnation();
        return set.host.goesOnWithoutArchive()
                || (own.recoveryStatus() == RecoveryStatus.VOUCHED
                        && own.incarnationId() == replica.history().incarnationId())
                || (own.recoveryStatus() == RecoveryStatus.UNVERIFIED && replica.log().last().index() == 0
                        && loop.directory.tenantCount() == 0);
    }

    @Override
    public boolean awaitsStore(Replica replica) {
        Search search = isRecovered(replica) || replica.isLed() ? null : ofRestarted.get(replica);
        return search != null && !isAnswered(replica, search) && isOverdue(search) && !needsNoAnswer(replica);
    }

    /** The peer may stand only on an operator's word, which does not count for a folder that is known to be a copy. */
    @Override
    public void takePeersAnswer(Replica replica) {
        if (awaitsStore(replica) && !isOutdated(replica)) {
            Search answered = new Search(loop.now());
            answered.isPeers = true;
            answered.found = List.of();
            answered.answeredAt = loop.now();
            ofRestarted.put(replica, answered);
            set.timers.markDue(replica.shard());
        }
    }

    /** While the store gives no answer, only a data folder that is known to be a copy is taken to be behind it. */
    @Override
    public boolean isOutdated(Replica replica) {
        Search search = isRecovered(replica) ? null : ofRestarted.get(replica);
        return search != null && (search.found != null
                ? lacksAny(replica, search.found)
                : isOverdue(search) && loop.platform.wasPutBack());
    }

    private boolean isOverdue(Search search) {
        return loop.now() - search.since > PATIENCE_NANOS && loop.now() - answeredAt > PATIENCE_NANOS;
    }

    static boolean isRecovered(Replica replica) {
        return replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED;
    }

    private boolean lacksAny(Replica replica, List<Sequels.Sequel> sequels) {
        RecoveryRecord own = replica.hardState().history();
        return sequels.stream().anyMatch(sequel -> !own.replaces(sequel.history())
                && (sequel.entry() == null ? !own.id().equals(sequel.history()) : lacks(replica, sequel.entry())));
    }

    private boolean lacks(Replica replica, LogPosition entry) {
        LogPosition mine = replica.log().position(entry.index());
        return (mine == null ? entry.index() > replica.log().last().index() : !mine.equals(entry))
                && !loop.directory.hasApplied(replica.shard(), entry);
    }

    private void run(Lane lane, Replica replica, Search search, Supplier<@Nullable List<Sequels.Sequel>> job,
            BooleanSupplier wanted, Consumer<List<Sequels.Sequel>> then) {
        search.isRunning = true;
        lane.<List<Sequels.Sequel>>run(replica.shard(), Urgency.BLOCKING, job, wanted, found -> {
            search.isRunning = false;
            search.found = found;
            if (found != null) {
                answeredAt = loop.now();
                search.answeredAt = answeredAt;
                then.accept(found);
            }
        });
    }

    void archiveMoved() {
        ofRestarted.clear();
        ofLeaders.clear();
        directory.forget();
    }

    void eachSecond() {
        laterEras.eachSecond();
        ofRestarted.keySet().removeIf(replica -> {
            HostedShard shard = set.get(replica.shard());
            return shard == null || !shard.replica.equals(replica) || isRecovered(replica);
        });
        wakeRestarted();
        directory.expire(ANSWER_NANOS);
        ofRestarted.entrySet().removeIf(each -> each.getValue().found != null
                && loop.now() - each.getValue().answeredAt > ANSWER_NANOS && !isOutdated(each.getKey()));
        gate = null;
        if ((loop.platform.wasPutBack() || set.host.goesOnWithoutArchive())
                && set.all().stream().allMatch(shard -> isRecovered(shard.replica))) {
            set.host.goOnWithoutArchive(false);
            if (loop.platform.wasPutBack()) {
                loop.platform.caughtUp();
            }
        }
        ofLeaders.keySet().removeIf(ballot -> !ballot.equals(ballotOfLeader(set.get(ballot.shard()))));
        if (publisher.isReady()) {
            set.all().forEach(this::compareAsLeader);
        }
        if (forked.entrySet()
                .removeIf(each -> each.getKey().isDropped() || !lacksAny(each.getKey().replica, each.getValue()))
                && forked.isEmpty()) {
            loop.mended(FORKED);
        }
    }

    private static @Nullable Ballot ballotOfLeader(@Nullable HostedShard shard) {
        return shard != null && Archiver.leads(shard) ? shard.replica.log().committedBallot() : null;
    }

    /** The store may have been down at the election, or at the recovery. So each leader looks once more, and stores its history's record. */
    private void compareAsLeader(HostedShard shard) {
        Ballot ballot = ballotOfLeader(shard);
        if (ballot == null) {
            return;
        }
        Search search = ofLeaders.computeIfAbsent(ballot, _ -> new Search(loop.now()));
        if (search.found == null && !search.isRunning) {
            Supplier<@Nullable List<Sequels.Sequel>> find = searchFor(shard.replica);
            run(lanes.leadersSearches, shard.replica, search, () -> {
                if (!ballot.history().equals(RecoveryRecord.NONE)) {
                    publisher.publishDirectory().put(ballot.history(), loop.platform.random());
                }
                return find.get();
            }, () -> search.equals(ofLeaders.get(ballot)), found -> reportIfForked(shard, search, found));
        }
    }

    /** A leader that has been deposed may simply not have heard of those entries. */
    private void reportIfForked(HostedShard shard, Search search, List<Sequels.Sequel> found) {
        if (lacksAny(shard.replica, found)) {
            shard.awaitQuorumRead(loop.now() + loop.timeouts.request(), () -> {
                if (lacksAny(shard.replica, found)) {
                    forked.put(shard, found);
                    loop.platform
                            .log(ReplicaDiagnosis.name(shard.id) + " lacks entries or a recovery that the archive has");
                    loop.alarm(FORKED);
                }
            }, () -> search.found = null);
        }
    }
}
