package dev.hawser.engine.requests;

import dev.hawser.api.Reply;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An append on its way through the leader. */
public final class PendingAppend extends Pending {
    final long expectedVersion;
    /** The tenant's quota on this shard, or 0. */
    final long bytesPerSecond;
    /** Until when it may wait for a leader or a proof. Once it has a place in the log, only the log decides. */
    final long deadline;
    final long arrivedAt;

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
    Position position;

    public PendingAppend(Loop loop, @Nullable String key, long checkedAtVersion, Consumer<Reply> reply,
            UnsequencedAppend unsequenced,
            long expectedVersion, long bytesPerSecond) {
        super(loop.directory, key, checkedAtVersion, reply);
        this.unsequenced = unsequenced;
        this.expectedVersion = expectedVersion;
        this.bytesPerSecond = bytesPerSecond;
        arrivedAt = loop.platform.nanos();
        deadline = arrivedAt + loop.timeouts.request();
    }

    /** The version at which the stream must be for {@link #unsequenced} to be written. */
    long expectedBeforeUnsequenced() {
        return stored == null ? expectedVersion : stored.expectedByRest(expectedVersion);
    }
}
