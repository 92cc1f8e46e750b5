package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.consensus.DiskSpace;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.replicas.ReplicaDiagnosis;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.storage.Store;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Refuses an append that full disks would keep from committing, before it has a place in the log. */
final class FullDisks {
    /** An order that is larger, such as a thousand new tenants, must not use up the room kept for revocations. */
    private static final int SMALL_ORDER_BYTES = 16 << 10;

    private FullDisks() {}

    /** Null if the append may go on. {@link ErrorCode#DISK_FULL} says that no other member would take it either. */
    static Reply.@Nullable Failure refusal(Replica replica, ShardSet set, int bytes) {
        Store store = set.loop.store;
        boolean fullHere = store.health() != Store.Health.OK;
        if (!fullHere && !set.failureDetector.anyDiskFull()) {
            return null;
        }
        if (replica.shard() == Shards.DIRECTORY) {
            return fullHere && bytes > SMALL_ORDER_BYTES
                    ? Reply.Failure.of(ErrorCode.DISK_FULL, "only small orders are taken while " + store.trouble())
                    : null;
        }
        if (DiskSpace.isExhausted(replica)) {
            return Reply.Failure.of(ErrorCode.DISK_FULL, explain(replica, set.failureDetector));
        }
        if (!replica.takesProposals()) {
            return null;
        }
        if (!DiskSpace.allowsCommits(replica)) {
            return Reply.Failure.of(ErrorCode.UNAVAILABLE,
                    ReplicaDiagnosis.name(replica.shard()) + " has too few members that are up and have disk space");
        }
        return fullHere
                ? Reply.Failure.of(ErrorCode.UNAVAILABLE,
                        "node " + set.loop.self() + " has a full disk, and is handing its shards over")
                : null;
    }

    private static String explain(Replica replica, FailureDetector failureDetector) {
        return ReplicaDiagnosis.name(replica.shard()) + " takes no writes until room is made on the full disks of "
                + replica.log().configuration().members().stream().map(Configuration.Member::node)
                        .filter(failureDetector::diskFull)
                        .sorted().map(node -> "node " + node).collect(Collectors.joining(", "));
    }
}
