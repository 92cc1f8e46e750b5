package dev.hawser.engine;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node's copy of the directory can be trusted to know of revoked credentials. Clients are turned away until
 * it is as new as the cluster's was when the node started, and again once the node has been cut off for so long that the
 * others would replace it.
 */
final class Currency {
    private final ShardSet shards;
    private volatile @Nullable String starting = "this node has just started";
    private volatile @Nullable String cutOff;
    private long inTouchAt;

    Currency(ShardSet shards) {
        this.shards = shards;
        inTouchAt = shards.loop.now();
    }

    /** Why the copy cannot be trusted, or null if it can. From any thread. */
    @Nullable
    String trouble() {
        return shards.anySure() || starting == null ? cutOff : starting;
    }

    void review() {
        if (!shards.anySure() && starting != null) {
            boolean level = shards.all().isEmpty() && hasPeers() && !isBehindPeers();
            starting = level ? null : explain("serves none of its shards yet", "is still catching up on the directory");
        }
        long now = shards.loop.now();
        if (isInTouch()) {
            inTouchAt = now;
        }
        cutOff = now - inTouchAt > TimeUnit.MILLISECONDS.toNanos(shards.loop.settings.repairGraceMillis())
                ? explain("has reached no majority for longer than repair-grace", "has no peers")
                : null;
    }

    /** A shard's majority will do, so that an outage of the directory stops no other shard. */
    private boolean isInTouch() {
        return shards.liveness.directoryHops() < Pulse.UNREACHABLE_HOPS || (shards.all().isEmpty()
                ? hasPeers()
                : shards.all().stream().anyMatch(shard -> shard.replica.reachesMajority()));
    }

    private String explain(String withShards, String without) {
        return shards.all().isEmpty()
                ? "this node " + without
                : "node " + shards.loop.self() + " " + withShards + ". For one, "
                        + shards.all().getLast().refusal().message();
    }

    private boolean hasPeers() {
        return !shards.liveness.peers(_ -> true).isEmpty();
    }

    boolean isBehindPeers() {
        return !shards.liveness.peers(pulse -> pulse.directoryVersion() > shards.loop.directory.version()).isEmpty();
    }
}
