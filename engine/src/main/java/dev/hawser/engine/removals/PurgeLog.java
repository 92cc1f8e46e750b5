package dev.hawser.engine.removals;

import dev.hawser.api.EraseOrder;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.RequestRefusedException;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.PurgeOrders;
import dev.hawser.protocol.log.PurgeProgress;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.Rulings;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Commits and reads a shard's {@link PurgeRecord}s. Each result may fail with {@link RequestRefusedException}. On the loop. */
public record PurgeLog(Loop loop, Approvals approvals) {
    /** Only a leader can. After a failure it may commit all the same, and a repeat does no harm. */
    public void commit(HostedShard shard, Ruling record, EraseOrder order, CompletableFuture<Void> done) {
        Consumer<Reply.Failure> refuse = why -> done.completeExceptionally(new RequestRefusedException(why));
        Runnable unknown = () -> refuse.accept(shard.refusal());
        if (shard.id == Shards.DIRECTORY || !shard.replica.takesProposals()) {
            refuse.accept(Reply.Failure.of(ErrorCode.UNAVAILABLE, "this node does not lead that shard"));
            return;
        } else if (!(record instanceof PurgeRecord) && PurgeOrders.lostName(record) == null) {
            refuse.accept(Reply.Failure.of(ErrorCode.BAD_REQUEST, "no purge needs that ruling"));
            return;
        }
        approvals.propose(shard, record, order,
                position -> shard.awaitCommit(position.index(), loop.now() + loop.timeouts.request(), () -> {
                    if (shard.isDropped() || !shard.replica.log().holds(position)) {
                        unknown.run();
                    } else {
                        done.complete(null);
                    }
                }, unknown), refuse);
    }

    public void read(HostedShard shard, CompletableFuture<PurgeProgress> result) {
        Runnable refuse = () -> result.completeExceptionally(new RequestRefusedException(shard.refusal()));
        if (!shard.isAnswering()) {
            refuse.run();
            return;
        }
        shard.awaitQuorumRead(loop.now() + loop.timeouts.request(), () -> {
            Rulings rulings = loop.store.rulings(shard.id);
            PurgeRecord gone = rulings.purge(PurgeRecord.Stage.GONE);
            if (shard.isAnswering()) {
                result.complete(new PurgeProgress(rulings.purgedThrough(PurgeRecord.Stage.BEGUN),
                        gone != null && gone.place().equals(loop.directory.archivePlace()) ? gone : null));
            } else {
                refuse.run();
            }
        }, refuse);
    }
}
