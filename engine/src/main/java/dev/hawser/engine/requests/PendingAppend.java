package dev.hawser.engine.requests;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.ReadAhead;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An append on its way through the leader. */
public final class PendingAppend extends Pending {
    /** Null for the node's own appends, which do not queue. */
    final @Nullable Payer tenant;
    private final @Nullable Tenant owner;
    /** What it counts for in the queue. */
    final long bytes;
    final long expectedVersion;
    /** The tenant's quota on this shard, or for a save its whole quota, or 0. */
    final long bytesPerSecond;

    /** Until when it may wait for a leader or a proof. Once it has a place in the log, only the log decides. */
    long deadline;
    /** The events that are not known to be stored: at first all of them, and then those after {@link #stored}. */
    UnsequencedAppend unsequenced;
    @Nullable
    StoredPrefix stored;
    /** Whether this replica has been proved fresh since the request came, as a refusal about the log requires. */
    boolean provedFresh;
    @Nullable
    AppendLookup lookup;
    /** For the save of a position: the version that it may follow, or -1. */
    long checkedAgainst = -1;
    long lastVersion;
    long proposedAt;
    @Nullable
    LogPosition position;
    boolean committed;
    /** In a batch, the next append to the same stream, until that starts. */
    @Nullable
    PendingAppend next;
    /** In a batch, the previous append to the same stream, if it had only been proposed when this one started. */
    @Nullable
    PendingAppend follows;

    /** One of the node's own. */
    public PendingAppend(LoopView loop, UnsequencedAppend unsequenced, Consumer<Reply> reply) {
        super(loop, null, reply);
        this.unsequenced = unsequenced;
        tenant = null;
        owner = null;
        bytes = 0;
        expectedVersion = Request.Append.ANY_VERSION;
        bytesPerSecond = 0;
        deadline = loop.platform.nanos() + loop.timeouts.request();
    }

    PendingAppend(LoopView loop, Request.Append request, Tenant owner, long bytes, Permit permit,
            Consumer<Reply> reply) {
        super(loop, permit, reply);
        unsequenced = new UnsequencedAppend(owner.id(), owner.name(), request.stream(),
                Id128.random(loop.platform.random()), request.events());
        tenant = Payer.tenant(owner.name());
        this.owner = owner;
        this.bytes = bytes;
        expectedVersion = request.expectedVersion();
        bytesPerSecond = Math.ceilDiv(owner.bytesPerSecond(),
                PositionSaves.isSave(unsequenced) ? 1 : owner.shards().width());
        deadline = loop.platform.nanos() + loop.timeouts.request();
    }

    /** Hands over {@link #next}, whose time starts now. */
    @Nullable
    PendingAppend takeNext(LoopView loop) {
        PendingAppend taken = next;
        next = null;
        if (taken != null) {
            taken.deadline = loop.platform.nanos() + loop.timeouts.request();
        }
        return taken;
    }

    /** The append that this one must follow, unless that has committed. */
    @Nullable
    PendingAppend awaited() {
        return follows == null || follows.committed ? null : follows;
    }

    /** By this node's directory as it is now. A frozen tenant's readers can still save their positions. */
    boolean isFrozen(Directory directory) {
        Tenant now = owner == null || !hasDirectoryChanged() ? owner : directory.tenant(owner.name());
        return now != null && now.frozen() && !PositionSaves.isSave(unsequenced);
    }

    /** The version at which the stream must be for {@link #unsequenced} to be written. */
    long expectedBeforeUnsequenced() {
        return stored == null ? expectedVersion : stored.expectedByRest(expectedVersion);
    }

    @Override
    Payer payer() {
        return tenant != null ? tenant : Payer.OPERATORS;
    }

    /** For {@link ReadAhead}. */
    long peek(int depth) {
        if (depth == 0) {
            return bytes + ReadAhead.field(position);
        }
        return unsequenced.peek(depth - 1) + (position == null ? 0 : position.index())
                + (lookup == null ? 0 : lookup.version())
                + (tenant == null ? 0 : depth == 1 ? ReadAhead.field(tenant.name()) : tenant.name().hashCode());
    }
}
