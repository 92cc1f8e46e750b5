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
    private final Loop loop;
    private final long graceNanos;
    private volatile @Nullable String starting = "this node has just started";
    private volatile String cutOff = "this node has been paused for longer than repair-grace";
    private volatile long trustedUntil;
    private long reviewedAt;
    private long wokeAt;
    private long outOfTouchAt;

    Currency(ShardSet shards) {
        this.shards = shards;
        loop = shards.loop;
        graceNanos = TimeUnit.MILLISECONDS.toNanos(loop.settings.repairGraceMillis());
        reviewedAt = loop.now();
        wokeAt = reviewedAt;
        outOfTouchAt = reviewedAt;
        trustedUntil = reviewedAt + graceNanos;
    }

    /** Why the copy cannot be trusted, or null if it can. From any thread, which may wake before the loop does. */
    @Nullable
    String trouble() {
        if (!shards.anySure() && starting != null) {
            return starting;
        }
        return loop.platform.nanos() - trustedUntil > 0 ? cutOff : null;
    }

    void review() {
        if (!shards.anySure() && starting != null) {
            boolean level = shards.all().isEmpty() && hasPeers() && !isBehindPeers();
            starting = level ? null : explain("serves none of its shards yet", "is still catching up on the directory");
        }
        renewTrust(loop.now());
    }

    private void renewTrust(long now) {
        long failure = loop.settings.failureNanos();
        wokeAt = now - reviewedAt > failure ? now : wokeAt;
        reviewedAt = now;
        // Pulses from before a pause seem recent for a while after it.
        boolean inTouch = now - wokeAt > failure * 3 / 2 && isInTouch();
        outOfTouchAt = inTouch ? outOfTouchAt : now;
        boolean lapsed = now - trustedUntil > 0;
        // A peer's directory version is only its word, so it cannot hold this node back for ever.
        if (inTouch && (!lapsed || !isBehindPeers() || now - outOfTouchAt > graceNanos)) {
            trustedUntil = now + graceNanos;
        } else if (lapsed) {
            cutOff = explain("has been out of touch for longer than repair-grace", "is cut off from the directory");
        }
    }

    /** A shard's majority will do, so that an outage of the directory stops no other shard. */
    private boolean isInTouch() {
        return shards.liveness.directoryHops() < Pulse.UNREACHABLE_HOPS
                || shards.all().stream().anyMatch(shard -> shard.replica.reachesMajority());
    }

    private String explain(String withShards, String without) {
        return shards.all().isEmpty()
                ? "this node " + without
                : "node " + loop.self() + " " + withShards + ". For one, "
                        + shards.all().getLast().refusal().message();
    }

    private boolean hasPeers() {
        return !shards.liveness.peers(_ -> true).isEmpty();
    }

    boolean isBehindPeers() {
        return !shards.liveness.peers(pulse -> pulse.directoryVersion() > loop.directory.version()).isEmpty();
    }
}
