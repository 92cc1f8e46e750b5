package dev.hawser.engine.requests;

import dev.hawser.api.Guard;
import dev.hawser.api.Reply;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.flow.FairQueue;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.pools.Payer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What is written whole or not at all, on its way through the leader. Posted to the loop, it joins the queue. */
abstract sealed class PendingWrite extends Pending implements Runnable, FairQueue.Waiter
        permits PendingAppend, PendingAtomic {
    private final Appends appends;
    /** Null for the node's own appends, which do not queue. */
    final @Nullable Payer tenant;
    private final @Nullable Tenant owner;
    final Guard guard;
    /** What it counts for in the queue. */
    final long bytes;
    /** Until when it may wait for a leader or a proof. Once it has a place in the log, only the log decides. */
    long deadline;
    /** Whether this replica has been proved fresh since the request came, as a refusal about the log requires. */
    boolean provedFresh;

    /** As proposed. */
    int weight;
    long term;
    long index;
    @Nullable
    PendingWrite nextInEntry;
    boolean committed;

    PendingWrite(LoopView loop, Admitted admitted, long bytes, Consumer<Reply> reply) {
        super(loop, admitted.permit(), reply);
        appends = admitted.appends();
        tenant = admitted.payer();
        owner = admitted.owner();
        guard = admitted.guard();
        this.bytes = bytes;
        deadline = admitted.permit().checkedAt() + loop.timeouts.request();
    }

    /** One of the node's own. */
    PendingWrite(LoopView loop, Appends appends, Consumer<Reply> reply) {
        super(loop, null, reply);
        this.appends = appends;
        tenant = null;
        owner = null;
        guard = Guard.NONE;
        bytes = 0;
        deadline = loop.platform.nanos() + loop.timeouts.request();
    }

    @Override
    public final void run() {
        appends.submit(this);
    }

    @Override
    public final void proceed(long waitedNanos) {
        appends.takeTurn(this, waitedNanos);
    }

    @Override
    public final void refuse(Reply.Failure refusal) {
        answer(refusal);
    }

    /** Looks up its streams and ids before it reaches the loop, as {@link AppendLookup#ahead} does. */
    abstract void lookAhead(History history, HostedShard shard);

    /** Brings those lookups up to date, on a thread that may wait for the archive. */
    abstract void lookUp(History history, HostedShard shard);

    /** Whether it saves a named position. */
    abstract boolean isSave();

    /** The reply once its entry has committed. */
    abstract Reply written(String token);

    /** The tenant's quota on this shard, or for a save its whole quota, or 0. */
    final long bytesPerSecond() {
        return owner == null || owner.bytesPerSecond() == 0
                ? 0
                : Math.ceilDiv(owner.bytesPerSecond(), isSave() ? 1 : owner.shards().width());
    }

    final boolean isOfDeletedTenant(Directory directory) {
        return owner != null && directory.rules().isDeleted(owner.name());
    }

    /** By this node's directory as it is now. A frozen tenant's readers can still save their positions. */
    final boolean isFrozen(Directory directory) {
        Tenant now = owner == null || !hasDirectoryChanged() ? owner : directory.tenant(owner.name());
        return now != null && now.frozen() && !isSave();
    }

    @Override
    final Payer payer() {
        return tenant != null ? tenant : Payer.OPERATORS;
    }
}
