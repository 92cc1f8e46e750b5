package dev.hawser.engine.requests;

import dev.hawser.api.Reply;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.EventBatch;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What is to become one entry, on its way through the leader. */
public abstract sealed class PendingWrite extends Pending permits PendingAppend, PendingAtomic {
    /** Null for the node's own appends, which do not queue. */
    final @Nullable Payer tenant;
    private final @Nullable Tenant owner;
    /** What it counts for in the queue. */
    final long bytes;
    /** Until when it may wait for a leader or a proof. Once it has a place in the log, only the log decides. */
    long deadline;
    /** Whether this replica has been proved fresh since the request came, as a refusal about the log requires. */
    boolean provedFresh;

    /** As proposed. */
    List<EventBatch> sections = List.of();
    int weight;
    long proposedAt;
    @Nullable
    LogPosition position;
    boolean committed;

    PendingWrite(LoopView loop, @Nullable Tenant owner, long bytes, @Nullable Permit permit, Consumer<Reply> reply) {
        super(loop, permit, reply);
        tenant = owner == null ? null : Payer.tenant(owner.name());
        this.owner = owner;
        this.bytes = bytes;
        deadline = loop.platform.nanos() + loop.timeouts.request();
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
        return owner == null ? 0 : Math.ceilDiv(owner.bytesPerSecond(), isSave() ? 1 : owner.shards().width());
    }

    /** By this node's directory as it is now. A frozen tenant's readers can still save their positions. */
    final boolean isFrozen(Directory directory) {
        Tenant now = owner == null || !hasDirectoryChanged() ? owner : directory.tenant(owner.name());
        return now != null && now.frozen() && !isSave();
    }

    /** The version at which its entry leaves one of the streams that it writes. */
    final long lastVersion(Id128 streamKey) {
        for (int at = sections.size() - 1;; at--) {
            if (sections.get(at).unsequenced().streamKey().equals(streamKey)) {
                return sections.get(at).lastVersion();
            }
        }
    }

    @Override
    final Payer payer() {
        return tenant != null ? tenant : Payer.OPERATORS;
    }

    /** For {@link ReadAhead}. */
    long peek(int depth) {
        return bytes;
    }
}
