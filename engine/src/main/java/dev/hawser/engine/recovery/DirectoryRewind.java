package dev.hawser.engine.recovery;

import dev.hawser.engine.directory.DirectorySync;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.liveness.Heartbeat;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A node that was away while the directory was recovered may have applied entries that were given up, or have pinned one. It could
 * never follow the directory again, and may hold shards by moves that never happened. So it gives its copy up on any of these:
 * <ul>
 * <li>All its ways to the directory's leader are through peers of another history, which is thus served while its own is not.
 * <li>Most of its peers, or of the directory's members, show one. There may be no leader, since a voter asks for its own version.
 * <li>Its own replica of the directory has joined one.
 * </ul>
 */
public final class DirectoryRewind {
    private record Shown(Id128 history, long at) {}

    private final ShardSet shards;
    private final Loop loop;
    private final FailureDetector failureDetector;
    private final DirectorySync sync;
    /** By peer, when it last showed another history, and when it was last shown this node's. */
    private final Map<Integer, Shown> shownBy = new TreeMap<>();
    private final Map<Integer, Long> shownTo = new TreeMap<>();
    private long reached;
    /** When the copy last came further, or no peer showed another history. */
    private long advancedAt;
    private boolean givingUp;

    public DirectoryRewind(ShardSet shards, DirectorySync sync) {
        this.shards = shards;
        loop = shards.loop;
        failureDetector = shards.failureDetector;
        this.sync = sync;
        advancedAt = loop.now();
    }

    public void tick() {
        noteProgress();
        shownTo.values().removeIf(at -> loop.now() - at > loop.timeouts.retry());
        if (!sync.history().equals(RecoveryRecord.NONE)) {
            show(sync.history());
        }
        followOwnReplica();
    }

    private void noteProgress() {
        shownBy.values().removeIf(shown -> loop.now() - shown.at > loop.timeouts.request());
        advancedAt = shownBy.isEmpty() || sync.reached() > reached ? loop.now() : advancedAt;
        reached = Math.max(reached, sync.reached());
    }

    private void show(RecoveryRecord history) {
        Predicate<Heartbeat> follows = heartbeat -> heartbeat.directoryVersion() > history.from().index()
                && failureDetector.holdsDirectoryOf(heartbeat);
        int hops = failureDetector.directoryHops();
        boolean served = hops == 0
                || !failureDetector.peers(follows.and(heartbeat -> heartbeat.directoryHops() < hops)).isEmpty();
        failureDetector.peers(follows.negate()).stream().filter(peer -> shownTo.putIfAbsent(peer, loop.now()) == null)
                .forEach(peer -> shards.host.send(peer, new Message.DirectoryHistory(history, served)));
    }

    public void onShown(int from, RecoveryRecord history, boolean served) {
        Heartbeat sender = failureDetector.of(from);
        if (sender == null || history.equals(sync.history()) || sync.history().replaces(history.id())) {
            return;
        }
        // After a pause this comes before any tick, and the copy has had no time to catch up.
        noteProgress();
        shownBy.put(from, new Shown(history.id(), loop.now()));
        List<Integer> nearest = failureDetector.peers(heartbeat -> heartbeat.directoryHops() <= sender.directoryHops());
        // A pin shows no fork, and nor does a short copy that parted from the other in a put-back.
        boolean stuck = loop.now() - advancedAt > 2 * loop.timeouts.stragglers();
        boolean prevails = (served && failureDetector.directoryHops() > 0 && shownBy.keySet().containsAll(nearest))
                || isShownByMost(loop.directory.peersOf(loop.self()).keySet(), history)
                || isShownByMost(loop.directory.topology().placement(Shards.DIRECTORY).current(), history);
        if (prevails && (hasForked(history) || stuck)) {
            rewind(history);
        }
    }

    private boolean isShownByMost(Collection<Integer> nodes, RecoveryRecord history) {
        return 2 * nodes.stream().map(shownBy::get).filter(shown -> shown != null && shown.history.equals(history.id()))
                .count() > nodes.size();
    }

    /** A founder, or a replica with nothing, may be in a history that never took effect, until it commits there. */
    private void followOwnReplica() {
        HostedShard own = shards.get(Shards.DIRECTORY);
        if (own == null || !own.replica.history().replaces(sync.history().id())) {
            return;
        }
        RecoveryRecord history = own.replica.history();
        boolean proved = own.replica.log().committedHistory().equals(history)
                || !(own.replica.hardState().lostData() || history.founders().contains(loop.self()));
        if (proved && holdsTheChoice(history) && hasForked(history)) {
            rewind(history);
        }
    }

    private boolean hasForked(RecoveryRecord history) {
        LogPosition kept = history.keptOf(sync.history().id());
        return sync.hasAllDeltas()
                && (kept == null
                        || (loop.directory.version() >= kept.index() && !loop.directory.position().equals(kept)));
    }

    private boolean holdsTheChoice(RecoveryRecord history) {
        return loop.directory.hasApplied(Shards.DIRECTORY, history.from());
    }

    private void rewind(RecoveryRecord history) {
        if (givingUp) {
            return;
        }
        givingUp = true;
        List.copyOf(shards.all()).forEach(shard -> shards.restart(shard, shard.replica.hardState()).halt());
        long shared = history.sharesThrough(sync.history());
        loop.directory.audit().stream().filter(order -> order.index() > shared && order.refusal() == null)
                .forEach(order -> loop.platform.log("a recovery gave up this order: " + order.summary()));
        long kept = holdsTheChoice(history) ? history.from().index() : 0;
        loop.offload(() -> giveUp(history.from(), kept), done -> givingUp = done);
    }

    private boolean giveUp(LogPosition pin, long kept) {
        try {
            loop.platform.giveUpDirectory(pin, kept);
            return true;
        } catch (IOException e) {
            loop.post(() -> loop.alarm("this node cannot give up its copy of the directory: " + e.getMessage()));
            return false;
        }
    }
}
