package dev.hawser.engine.recovery;

import dev.hawser.engine.directory.DirectorySync;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.liveness.Heartbeat;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.OverruledLogs;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.quorum.RecoveryRecord;

/**
 * A recovery of the directory may give up the move that brought a replica here. If the shard is served by its earlier members, this
 * replica must go: a later move could otherwise revive its history, under the same generation's number.
 */
public final class LostMoves {
    private final ShardSet shards;
    private final Loop loop;
    private final DirectorySync sync;
    /** When the copy of the directory was last behind, or out of touch. Such a copy is no reason to give anything up. */
    private long behindAt;

    public LostMoves(ShardSet shards, DirectorySync sync) {
        this.shards = shards;
        loop = shards.loop;
        this.sync = sync;
        behindAt = loop.now();
    }

    public void eachSecond() {
        FailureDetector peers = shards.failureDetector;
        if (sync.history().equals(RecoveryRecord.NONE) || !loop.directory.hasReachedPin()
                || peers.directoryHops() >= Heartbeat.UNREACHABLE_HOPS
                || !peers.peers(heartbeat -> heartbeat.directoryVersion() > loop.directory.version()).isEmpty()) {
            behindAt = loop.now();
        } else if (loop.now() - behindAt > loop.timeouts.stragglers()) {
            shards.all().stream().filter(this::isServedElsewhere).toList()
                    .forEach(shard -> new OverruledLogs(shards).setAside(shard, 0, shards::replaceWithEmpty));
        }
    }

    /** Only a replica that names an unknown generation is held against the directory's word. */
    private boolean isServedElsewhere(HostedShard shard) {
        return !shard.isHalted() && !loop.directory.hosts(shard.id, loop.self()) && shards.former.hasLeader(shard);
    }
}
