package dev.hawser.engine.directory;

import dev.hawser.consensus.LogResets;
import dev.hawser.consensus.RaftLog;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.List;

/**
 * Gives the directory's log back the entries that its members have lost, while other nodes' copies kept them. Those orders are in
 * force, so a log that went on without them could never be published. Nothing that is given up can be needed: the rest of such
 * a log is in the copy, or does not follow it.
 */
final class LogRefill {
    private final Loop loop;
    private final Flusher flusher;
    private final ShardSet shards;
    private final DirectorySync sync;
    private long retryAt;

    LogRefill(Loop loop, Flusher flusher, ShardSet shards, DirectorySync sync) {
        this.loop = loop;
        this.flusher = flusher;
        this.shards = shards;
        this.sync = sync;
        retryAt = loop.now();
    }

    /** Returns whether it has found a loss. A log that is only behind shows none, until it is elected. */
    boolean review(HostedShard shard) {
        Replica replica = shard.replica;
        RaftLog log = replica.log();
        // A recovered winner may only have been overtaken by a later term.
        boolean justElected = replica.leads() && log.last().term() < replica.term()
                && (loop.directory.position().term() < replica.term()
                        || replica.incarnation().recoveryStatus() != RecoveryStatus.RECOVERED);
        long index = Math.min(loop.directory.version(), justElected ? log.last().index() + 1 : log.committed().index());
        LogPosition mine = log.position(index);
        if (index <= log.last().index() && (mine == null || loop.directory.hasApplied(Shards.DIRECTORY, mine))) {
            return false;
        }
        boolean refilled = replica.history().equals(sync.history()) && isHeldByMembers(index) && refill(shard);
        if (!refilled && replica.leads()) {
            LogResets.resign(replica);
        }
        return true;
    }

    /** A recovery goes on from a member's log, so that must have every order in force. */
    void beforeRecovery(HostedShard shard) {
        if (!shard.replica.log().holds(loop.directory.position())) {
            retryAt = loop.now();
            refill(shard);
        }
    }

    /** It holds up the loop for as long as it takes to read the directory. */
    private boolean refill(HostedShard shard) {
        // It is then the copy that a recovery has given up.
        boolean replaced = shard.replica.log().history().replaces(sync.history().id());
        if (replaced || !sync.hasAllDeltas() || loop.now() - retryAt < 0) {
            return false;
        }
        retryAt = loop.now() + loop.timeouts.request();
        List<Entry> entries = sync.stored().entries();
        if (entries.size() < loop.directory.version()) {
            return false; // A damaged note is being mended.
        }
        loop.platform
                .log("the directory's log lacks entries that are in force, so it is made again from this node's copy");
        Replica replica = shards.replaceLog(shard, shard.replica.hardState()).replica;
        entries.forEach(entry -> LogResets.refill(replica,
                new SealedBatch(List.of(entry), flusher.signer().seal(entry.hash()))));
        return true;
    }

    /** Otherwise it may be the copy that is false. */
    private boolean isHeldByMembers(long index) {
        FailureDetector failureDetector = shards.failureDetector;
        List<Integer> holders = failureDetector
                .peers(heartbeat -> heartbeat.directoryVersion() >= index
                        && failureDetector.holdsDirectoryOf(heartbeat));
        List<Integer> members = loop.directory.topology().placement(Shards.DIRECTORY).current();
        return members.stream().filter(node -> node == loop.self() || holders.contains(node)).count() >= Shards
                .majority(members.size());
    }
}
