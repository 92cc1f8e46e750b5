package dev.hawser.engine;

import org.jspecify.annotations.Nullable;

/**
 * Whether this node's copy of the directory is as new as the cluster's was when the node started. Until it is, clients
 * are turned away, since an old disk may hold a credential that has since been revoked.
 */
final class Currency {
    private final ShardSet shards;
    private volatile @Nullable String trouble = "this node has just started";

    Currency(ShardSet shards) {
        this.shards = shards;
    }

    /** Why the copy cannot be trusted yet, or null once it can. From any thread. */
    @Nullable
    String trouble() {
        return shards.anySure() ? null : trouble;
    }

    void review() {
        if (trouble() == null) {
            return;
        }
        if (shards.all().isEmpty()) {
            boolean level = !shards.liveness.peers(_ -> true).isEmpty() && !isBehindPeers();
            trouble = level ? null : "this node is still catching up on the directory";
        } else {
            trouble = "node " + shards.loop.self() + " serves none of its shards yet. For one, "
                    + shards.all().getLast().refusal().message();
        }
    }

    boolean isBehindPeers() {
        return !shards.liveness.peers(pulse -> pulse.directoryVersion() > shards.loop.directory.version()).isEmpty();
    }
}
