package dev.hawser.engine.removals;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.PurgeOrders;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.Removal;
import java.util.function.Consumer;

/** A member's part in a round of {@link Approvals}, and the leader's own: it seals what it has no objection to. On the loop. */
final class Approver {
    private static final int MOST_WAITING = 1024;
    private static final Reply.Failure IN_DOUBT = Reply.Failure.of(ErrorCode.UNAVAILABLE,
            "this node cannot confirm that its copy of the directory is current");
    private static final Reply.Failure UNSETTLED = Reply.Failure.of(ErrorCode.UNAVAILABLE,
            "the shard's leader or members are changing");

    private final ShardSet shards;
    private final Stopwatches stopwatches;
    private final Consumer<Consumer<Boolean>> directoryReads;
    private int waiting;

    Approver(ShardSet shards, Stopwatches stopwatches, Consumer<Consumer<Boolean>> directoryReads) {
        this.shards = shards;
        this.stopwatches = stopwatches;
        this.directoryReads = directoryReads;
    }

    /** A removal or a purge is judged only by a directory that is as new as the request, so a withdrawn right or rule is known. */
    void consider(HostedShard shard, Message.ApprovalRequest request, Consumer<Seal> approved,
            Consumer<Reply.Failure> refused) {
        if (isKept(shard, request) || !(request.ruling() instanceof Removal || request.ruling() instanceof PurgeRecord
                || PurgeOrders.lostName(request.ruling()) != null)) {
            judge(shard, request, approved, refused);
        } else if (waiting == MOST_WAITING) {
            refused.accept(IN_DOUBT);
        } else {
            waiting++;
            directoryReads.accept(current -> shards.loop.later(() -> {
                waiting--;
                if (current) {
                    judge(shard, request, approved, refused);
                } else {
                    refused.accept(IN_DOUBT);
                }
            }));
        }
    }

    /** It was judged in the history that a recovery has given up, so any hold was released or came later. */
    private boolean isKept(HostedShard shard, Message.ApprovalRequest request) {
        return shards.requiredErasures.has(shard, request.ruling());
    }

    private void judge(HostedShard shard, Message.ApprovalRequest request, Consumer<Seal> approved,
            Consumer<Reply.Failure> refused) {
        // Having committed that control entry, it knows every hold that can be acknowledged before the next.
        boolean knowsHolds = shard.isSound() && request.term() == shard.replica.term()
                && request.control() == shard.replica.log().committedControlIndex();
        Reply.Failure objection = UNSETTLED;
        if (knowsHolds && isKept(shard, request)) {
            objection = null;
        } else if (knowsHolds && shard.isAnswering()) {
            objection = new Objections(shards.loop, stopwatches, shard).to(request.ruling(), request.order());
        }
        if (objection == null) {
            shards.host.seal(request.statement(shards.loop.cluster()), approved);
        } else {
            refused.accept(objection);
        }
    }
}
