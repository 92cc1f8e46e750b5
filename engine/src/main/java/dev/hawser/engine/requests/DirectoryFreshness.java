package dev.hawser.engine.requests;

import dev.hawser.api.KeyRank;
import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.liveness.Heartbeat;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Settings;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node's copy of the directory can be trusted to know of revoked credentials. Clients are turned away until
 * it is as new as the cluster's was when the node started, within {@link Settings#CUT_OFF_MILLIS} of when it last
 * matched its peers', and while the node's own key is retired. Each shard also needs its own majority's word, so that
 * a liar who completes one shard's majority keeps no other shard serving.
 */
public final class DirectoryFreshness {
    /** The rest is a margin for a clock that runs slower than the operator's. */
    private static final long TRUST_NANOS = TimeUnit.MILLISECONDS.toNanos(Settings.CUT_OFF_MILLIS) * 9 / 10;

    /** A shard's members are counted again once this part of its trust is spent, and not at every tick. */
    private static final int RENEWALS = 20;
    private static final int STAGGERS = 32;

    private final ShardSet shards;
    private final AtomicLongArray shardsTrustedUntil;
    private final Flusher flusher;
    private final Loop loop;
    private volatile @Nullable String starting = "this node has just started";
    private volatile String cutOff = "this node has been paused";
    private volatile long trustedUntil;
    /** The same, on a majority's word alone. */
    private volatile long vouchedUntil;
    private volatile long knownKeyFloor;
    private volatile boolean retired;
    private volatile boolean enrolledUnawares;
    private volatile boolean outvoted;
    private volatile boolean behindArchive;
    private volatile List<Id128> requiredOrders = List.of();

    public DirectoryFreshness(ShardSet shards, Flusher flusher) {
        this.shards = shards;
        this.flusher = flusher;
        loop = shards.loop;
        trustedUntil = loop.now() - 1;
        vouchedUntil = trustedUntil;
        shardsTrustedUntil = new AtomicLongArray(
                LongStream.generate(() -> trustedUntil).limit(loop.directory.shardCount()).toArray());
    }

    /** Whether a majority of this shard's members has lately been no further on than the copy. From any thread. */
    boolean isVouchedFor(int shard, long now) {
        return now - shardsTrustedUntil.get(shard) <= 0;
    }

    /** Whether the majority of any of this node's shards has. Without that it shows nothing of any tenant. */
    boolean isVouchedFor(long now) {
        return now - vouchedUntil <= 0;
    }

    /** Whether a revocation that has returned can have missed this node only together with a majority. From any thread. */
    boolean isInTouch(long now) {
        return now - trustedUntil <= 0;
    }

    /** Why the copy cannot be trusted, or null if it can. From any thread, which may wake before the loop does. */
    @Nullable
    String trouble(long now) {
        if (retired) {
            return "this node's key is retired; it has been removed, or needs `hawser keys enrol`";
        }
        if (!loop.directory.hasReachedPin()) {
            return "this node's copy of the directory has not reached entry " + loop.directory.pinned().index()
                    + ", which its keys/trust names";
        }
        if (behindArchive) {
            return "the archive has orders that this node's directory lacks, so a key may have been revoked; see `hawser status`";
        }
        if (!requiredOrders.isEmpty()) {
            return "this node waits for the holds and revocations that a recovery takes from the archive";
        }
        if (enrolledUnawares) {
            return "this node has been enrolled again, and has yet to hear what was retired with its old key";
        }
        if (outvoted) {
            return "this node's peers have a directory that its own does not lead to; its disk may be an old copy";
        }
        if (!shards.anyRecovered() && starting != null) {
            return starting;
        }
        return isInTouch(now) ? null : cutOff;
    }

    /** From any thread. */
    public void learnKeyFloor(long floor) {
        knownKeyFloor = floor;
    }

    /** Turns clients away until the copy has these orders. */
    public void require(List<Id128> orders) {
        requiredOrders = orders;
    }

    void review() {
        if (!requiredOrders.isEmpty() && requiredOrders.stream().allMatch(id -> loop.directory.outcome(id) != null)) {
            requiredOrders = List.of();
        }
        retired = flusher.signer().keyCertificate().rank() < Math.max(knownKeyFloor,
                loop.directory.keyFloor(loop.self()));
        HostedShard directory = shards.get(Shards.DIRECTORY);
        behindArchive = directory != null && shards.host.isBehindArchive(directory.replica);
        outvoted = shards.host.oldCopies.isOutvoted(shards.all());
        enrolledUnawares = skipsAKey(flusher.signer().keyCertificate().rank());
        if (!shards.anyRecovered() && starting != null) {
            boolean level = shards.all().isEmpty() && hasPeers() && !isBehindPeers();
            starting = level ? null : explain("serves none of its shards yet", "is still catching up on the directory");
        }
        renewTrust(loop.now());
    }

    /** A revocation does not wait for its node to hear. The key that ends it is not the next by an older copy. */
    private boolean skipsAKey(long rank) {
        Topology topology = loop.directory.topology();
        return topology.hasNode(loop.self()) && rank > topology.node(loop.self()).newestRank() + 1
                && KeyRank.epoch(topology.node(loop.self()).newestRank()) > 0;
    }

    private void renewTrust(long now) {
        long earned = Math.min(trustEarned(), TimeUnit.MILLISECONDS.toNanos(loop.settings.repairGraceMillis()));
        if (earned > 0 && !shards.all().isEmpty()) {
            vouchedUntil = now + earned;
            renewShards(now + earned, earned / RENEWALS);
        }
        if (earned > 0 && now + earned - trustedUntil > 0) {
            trustedUntil = now + earned;
        } else if (now - trustedUntil > 0) {
            cutOff = explain("is cut off, or behind on the directory", "is cut off from the directory");
        }
    }

    /** Shards wait for up to twice the least gain. Thousands that fell due at one tick would hold up appends for milliseconds. */
    private void renewShards(long until, long leastGain) {
        for (int id = 0; id < shardsTrustedUntil.length(); id++) {
            long gain = leastGain + leastGain / STAGGERS * (id % STAGGERS);
            HostedShard shard = until - shardsTrustedUntil.get(id) > gain ? shards.get(id) : null;
            if (shard != null && hasLevelMajority(shard)) {
                shardsTrustedUntil.set(id, until);
            }
        }
    }

    /** Peers that are ahead, or have another history, do not count. So one that only claims that holds nobody back. */
    private boolean hasLevelMajority(HostedShard shard) {
        FailureDetector failureDetector = shards.failureDetector;
        IntPredicate level = node -> {
            Heartbeat heartbeat = failureDetector.of(node);
            return heartbeat != null && heartbeat.hearsYou() && failureDetector.holdsDirectoryOf(heartbeat);
        };
        if (shard.replica.isSuperseded()) {
            List<Integer> members = loop.directory.topology().placement(shard.id).current();
            return members.stream().filter(level::test).count() >= Shards.majority(members.size());
        }
        return shard.replica.isMajority(level);
    }

    /**
     * For how many nanoseconds the present heartbeats vouch for the copy, allowing for their age. A shard's majority
     * will do, so that an outage of the directory stops no other shard.
     */
    private long trustEarned() {
        FailureDetector failureDetector = shards.failureDetector;
        if (failureDetector.mayBeStale()) {
            return 0;
        }
        long failure = loop.settings.failureNanos();
        if (shards.all().stream().anyMatch(this::hasLevelMajority)) {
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

    private boolean isBehindPeers() {
        return !shards.failureDetector.peers(heartbeat -> !shards.failureDetector.holdsDirectoryOf(heartbeat))
                .isEmpty();
    }
}
