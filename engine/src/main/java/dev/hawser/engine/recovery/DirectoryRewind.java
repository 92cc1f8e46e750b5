package dev.hawser.engine.recovery;

import dev.hawser.engine.directory.DirectorySync;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A node that was away while the directory was recovered may have applied entries that were given up, and could never follow it
 * again. It gives up its copy once most of its peers show that theirs are in another history, unless its own has replaced that one.
 */
public final class DirectoryRewind {
    private record Shown(RecoveryRecord history, long at) {}

    private final ShardSet shards;
    private final Loop loop;
    private final DirectorySync sync;
    private final Map<Integer, Shown> shown = new TreeMap<>();
    private boolean givingUp;

    public DirectoryRewind(ShardSet shards, DirectorySync sync) {
        this.shards = shards;
        loop = shards.loop;
        this.sync = sync;
    }

    public void eachSecond() {
        followOwnReplica();
        shown.values().removeIf(each -> loop.now() - each.at > loop.timeouts.stragglers());
        if (sync.hasAllDeltas() && !sync.history().equals(RecoveryRecord.NONE)) {
            shards.failureDetector.peers(heartbeat -> !shards.failureDetector.holdsDirectoryOf(heartbeat))
                    .forEach(peer -> shards.host.send(peer, new Message.DirectoryHistory(sync.history())));
        }
    }

    public void onShown(int from, RecoveryRecord history) {
        shown.put(from, new Shown(history, loop.now()));
        if (!sync.history().replaces(history.id()) && isShownByMost(history)) {
            rewind(history, 0);
        }
    }

    /** A returning node may have brought the members' copies past the chosen position, before they could publish their own. */
    private void followOwnReplica() {
        HostedShard own = shards.get(Shards.DIRECTORY);
        RecoveryRecord history = own == null ? RecoveryRecord.NONE : own.replica.log().committedHistory();
        if (history.replaces(sync.history().id()) && loop.directory.hasApplied(Shards.DIRECTORY, history.from())) {
            rewind(history, history.from().index());
        }
    }

    private void rewind(RecoveryRecord history, long kept) {
        long shared = history.sharesThrough(sync.history());
        if (!givingUp && sync.hasAllDeltas() && loop.directory.version() > shared) {
            givingUp = true;
            loop.directory.audit().stream().filter(order -> order.index() > shared && order.refusal() == null)
                    .forEach(order -> loop.platform.log("a recovery gave up this order: " + order.summary()));
            loop.offload(() -> giveUp(history.from(), kept), done -> givingUp = done);
        }
    }

    private boolean isShownByMost(RecoveryRecord history) {
        Set<Integer> peers = loop.directory.peersOf(loop.self()).keySet();
        return 2 * peers.stream().map(shown::get).filter(each -> each != null && each.history.equals(history))
                .count() > peers.size();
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
