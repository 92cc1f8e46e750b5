package dev.hawser.engine.replicas;

import dev.hawser.consensus.RaftLog;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.liveness.Heartbeat;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Message;
import dev.hawser.peer.message.Message.HistoryAnswer;
import dev.hawser.peer.message.Message.HistoryAnswer.Hold;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of shards that have moved away. Each may be the last copy: of the shard if disks were put back, or of events that a
 * recovery gave up. So it is kept, and takes part in nothing, until a new member is heard to lead. If that leader knows of a recovery, it
 * is asked for the shard's history, and what that may lack is set aside. It may also be the last sound copy of a volume, so it waits for a read-back too.
 */
public final class FormerReplicas {
    private record Question(long id, long askedAt) {}

    private final ShardSet shards;
    private final Loop loop;
    private final FailureDetector failureDetector;
    /** Those that are being set aside are halted. */
    private final Map<Integer, HostedShard> kept = new TreeMap<>();
    private final Map<Integer, Question> questions = new TreeMap<>();
    /** The last answers. A reading can take hours, so the question is put again after it. */
    private final Map<Integer, RecoveryRecord> histories = new TreeMap<>();
    private boolean linksAreStale;

    FormerReplicas(ShardSet shards, Loop loop, FailureDetector failureDetector) {
        this.shards = shards;
        this.loop = loop;
        this.failureDetector = failureDetector;
    }

    /** Whether it can go with no question. The directory's can, since every node has its entries. */
    boolean isSpare(HostedShard shard) {
        return shard.id == Shards.DIRECTORY || shard.replica.log().last().index() == 0
                || (hasLeader(shard) && !mayDiffer(shard) && !isNeeded(shard, RecoveryRecord.NONE));
    }

    private boolean mayDiffer(HostedShard shard) {
        return mayBeRecovered(shard) || !shard.replica.log().history().equals(RecoveryRecord.NONE);
    }

    /** A copy of the directory that is behind may not know of the archive. */
    private boolean isNeeded(HostedShard shard, RecoveryRecord history) {
        if (shards.mustKeepLogs()) {
            return true;
        }
        return loop.directory.archive() == null
                ? leaders(shard).map(failureDetector::of)
                        .anyMatch(heartbeat -> heartbeat != null
                                && heartbeat.directoryVersion() > loop.directory.version())
                : !(shard.equals(kept.get(shard.id))
                        && shards.archive().hasAll(shard, history.surelyShares(shard.replica.log().history()),
                                history.id()));
    }

    void keep(HostedShard shard) {
        kept.put(shard.id, shard);
    }

    public @Nullable HostedShard get(int id) {
        return kept.get(id);
    }

    @Nullable
    HostedShard take(int id) {
        questions.remove(id);
        histories.remove(id);
        return kept.remove(id);
    }

    public void tick() {
        for (HostedShard shard : all()) {
            RecoveryRecord history = histories.get(shard.id);
            if (shard.isHalted()) {
                continue;
            }
            if (history == null && isSpare(shard)) {
                delete(shard);
            } else if (history == null ? mayDiffer(shard) : !isNeeded(shard, history)) {
                leaders(shard).findFirst().ifPresent(leader -> ask(leader, shard));
            }
        }
        if (linksAreStale) {
            linksAreStale = false;
            shards.connect();
        }
    }

    private void ask(int leader, HostedShard shard) {
        Question last = questions.get(shard.id);
        if (last == null || loop.now() - last.askedAt > loop.timeouts.retry()) {
            long id = last == null ? Message.Probe.idFrom(loop.platform.random().nextLong()) : last.id;
            questions.put(shard.id, new Question(id, loop.now()));
            shards.host.send(leader, new Message.HistoryQuery(shard.id, id, shard.replica.history().id()));
        }
    }

    public void onAnswer(int from, HistoryAnswer answer) {
        HostedShard shard = kept.get(answer.shard());
        Question question = questions.get(answer.shard());
        if (shard != null && question != null && question.id == answer.id() && answer.hold() == Hold.SERVING
                && members(shard).contains(from)) {
            questions.remove(shard.id);
            histories.put(shard.id, answer.history());
            deleteUnder(answer.history(), shard);
        }
    }

    private void deleteUnder(RecoveryRecord history, HostedShard shard) {
        RaftLog log = shard.replica.log();
        long shared = history.surelyShares(log.history());
        if (isNeeded(shard, history)) {
            return;
        }
        if (shared >= log.last().index()) {
            delete(shard);
        } else {
            shard.halt();
            new OverruledLogs(shards).write(shard, shared, this::delete);
        }
    }

    private void delete(HostedShard shard) {
        take(shard.id);
        shards.delete(shard);
        linksAreStale = true;
    }

    /** Whether one of the members that the directory names is heard to lead. */
    public boolean hasLeader(HostedShard shard) {
        return leaders(shard).findAny().isPresent();
    }

    /** Whether one of them says that it knows of a recovery. */
    boolean mayBeRecovered(HostedShard shard) {
        return members(shard).stream().map(failureDetector::of)
                .anyMatch(heartbeat -> heartbeat != null && heartbeat.recovered());
    }

    private Stream<Integer> leaders(HostedShard shard) {
        return members(shard).stream().filter(node -> leads(failureDetector.of(node), shard.id));
    }

    private boolean leads(@Nullable Heartbeat heartbeat, int id) {
        return heartbeat != null && heartbeat.led().get(Shards.ordinal(id))
                && heartbeat.directoryVersion() >= loop.directory.changedAt(id);
    }

    private List<Integer> members(HostedShard shard) {
        return loop.directory.topology().placement(shard.id).current();
    }

    public List<HostedShard> all() {
        return List.copyOf(kept.values());
    }

    /** The nodes that must be heard for this, and for replicas whose move the directory lacks, with their peer addresses. */
    Map<Integer, String> peers(List<HostedShard> hosted) {
        Map<Integer, String> peers = new TreeMap<>();
        Stream.concat(kept.values().stream(),
                hosted.stream().filter(shard -> !loop.directory.hosts(shard.id, loop.self())))
                .flatMap(shard -> members(shard).stream()).map(loop.directory.topology()::node)
                .filter(node -> !node.removed()).map(NodeEntry::spec)
                .forEach(node -> peers.put(node.id(), node.peer()));
        return peers;
    }
}
