package dev.hawser.engine.requests;

import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.liveness.Heartbeat;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Settings;
import dev.hawser.engine.replicas.ShardSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node's copy of the directory can be trusted to know of revoked credentials. Clients are turned away until
 * it is as new as the cluster's was when the node started, within {@link Settings#CUT_OFF_MILLIS} of when it last
 * matched its peers', and while the node's own key is retired.
 */
public final class DirectoryFreshness {
    /** The rest is a margin for a clock that runs slower than the operator's. */
    private static final long TRUST_NANOS = TimeUnit.MILLISECONDS.toNanos(Settings.CUT_OFF_MILLIS) * 9 / 10;

    private final ShardSet shards;
    private final Flusher flusher;
    private final Loop loop;
    private volatile @Nullable String starting = "this node has just started";
    private volatile String cutOff = "this node has been paused";
    private volatile long trustedUntil;
    private volatile long knownKeyFloor;
    private volatile boolean retired;

    public DirectoryFreshness(ShardSet shards, Flusher flusher) {
        this.shards = shards;
        this.flusher = flusher;
        loop = shards.loop;
        trustedUntil = loop.now() - 1;
    }

    /** Why the copy cannot be trusted, or null if it can. From any thread, which may wake before the loop does. */
    @Nullable
    String trouble() {
        if (retired) {
            return "this node's key is retired; it has been removed, or needs `hawser keys enrol`";
        }
        if (!shards.anyRecovered() && starting != null) {
            return starting;
        }
        return loop.platform.nanos() - trustedUntil > 0 ? cutOff : null;
    }

    /** From any thread. */
    public void learnKeyFloor(long floor) {
        knownKeyFloor = floor;
    }

    void review() {
        retired = flusher.signer().keyCertificate().rank() < Math.max(knownKeyFloor,
                loop.directory.keyFloor(loop.self()));
        if (!shards.anyRecovered() && starting != null) {
            boolean level = shards.all().isEmpty() && hasPeers() && !isBehindPeers();
            starting = level ? null : explain("serves none of its shards yet", "is still catching up on the directory");
        }
        renewTrust(loop.now());
    }

    private void renewTrust(long now) {
        long earned = Math.min(trustEarned(), TimeUnit.MILLISECONDS.toNanos(loop.settings.repairGraceMillis()));
        if (earned > 0 && now + earned - trustedUntil > 0) {
            trustedUntil = now + earned;
        } else if (now - trustedUntil > 0) {
            cutOff = explain("is cut off, or behind on the directory", "is cut off from the directory");
        }
    }

    /**
     * For how many nanoseconds the present heartbeats vouch for the copy, allowing for their age. A shard's majority
     * will do, so that an outage of the directory stops no other shard. Peers that are ahead do not count towards it,
     * so one that only claims to be ahead holds nobody back.
     */
    private long trustEarned() {
        FailureDetector failureDetector = shards.failureDetector;
        if (failureDetector.mayBeStale()) {
            return 0;
        }
        long failure = loop.settings.failureNanos();
        long version = loop.directory.version();
        if (shards.all().stream().anyMatch(shard -> shard.replica
                .isMajority(node -> failureDetector.reachable(node)
                        && !failureDetector.hasSyncedDirectory(node, version + 1)))) {
            return Math.max(TRUST_NANOS - failure, failure / 2);
        }
        if (!shards.all().isEmpty()) {
            // A distance is one peer's word, which is not enough to show events by.
            return 0;
        }
        // Nodes that are cut off together pass on an old distance, which grows by a hop with each heartbeat.
        int hops = failureDetector.directoryHops();
        return hops < Heartbeat.UNREACHABLE_HOPS && !isBehindPeers() ? TRUST_NANOS - failure - hops * failure / 3 : 0;
    }

    private String explain(String withShards, String without) {
        return shards.all().isEmpty()
                ? "this node " + without
                : "node " + loop.self() + " " + withShards + ". For one, "
                        + shards.all().getLast().refusal().message();
    }

    private boolean hasPeers() {
        return !shards.failureDetector.peers(_ -> true).isEmpty();
    }

    boolean isBehindPeers() {
        return !shards.failureDetector.peers(heartbeat -> heartbeat.directoryVersion() > loop.directory.version())
                .isEmpty();
    }
}
