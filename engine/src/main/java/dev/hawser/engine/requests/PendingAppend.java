package dev.hawser.engine.requests;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An append on its way through the leader. */
final class PendingAppend extends PendingWrite {
    final long expectedVersion;
    /** The events that are not known to be stored: at first all of them, and then those after {@link #stored}. */
    UnsequencedAppend unsequenced;
    @Nullable
    StoredPrefix stored;
    @Nullable
    AppendLookup lookup;
    /** For the save of a position: the version that it may follow, or -1. */
    long checkedAgainst = -1;
    /** In a batch, the next append to the same stream, until that starts. */
    @Nullable
    PendingAppend next;
    /** In a batch, the previous append to the same stream, if it had only been proposed when this one started. */
    @Nullable
    PendingAppend follows;
    /** In a batch, whether it is to be decided in the turn of its pack. For the loop alone. */
    boolean isDueWithPack;
    /** In a batch, the keys of all its streams, for the first append that needs the archive. */
    Supplier<List<Id128>> streamsOfBatch = List::of;
    /** In a batch, what was looked up ahead for the previous append to the same stream. */
    private @Nullable AppendLookup ofStream;
    private long lastVersion;
    private int written;

    /** One of the node's own. */
    PendingAppend(LoopView loop, Appends appends, UnsequencedAppend unsequenced, Consumer<Reply> reply) {
        super(loop, appends, reply);
        this.unsequenced = unsequenced;
        expectedVersion = Request.Append.ANY_VERSION;
    }

    PendingAppend(LoopView loop, Request.Append request, Admitted admitted, long bytes, Consumer<Reply> reply) {
        super(loop, admitted, bytes, reply);
        Tenant owner = admitted.owner();
        unsequenced = new UnsequencedAppend(owner.id(), owner.name(), request.stream(),
                Id128.random(loop.platform.random()), request.events());
        expectedVersion = request.expectedVersion();
    }

    @Override
    void lookAhead(History history, HostedShard shard) {
        lookup = AppendLookup.ahead(history, shard, unsequenced, ofStream);
        if (next != null) {
            next.ofStream = lookup;
        }
    }

    @Override
    void lookUp(History history, HostedShard shard) {
        history.expectHeads(shard.id, streamsOfBatch);
        AppendLookup pastTheTrim = isSave() && (lookup == null || !lookup.repeats())
                ? PositionSaves.pastTheTrim(loop, history, shard.id, this)
                : null;
        lookup = AppendLookup.of(history, shard, unsequenced, pastTheTrim != null ? pastTheTrim : lookup);
    }

    @Override
    boolean isSave() {
        return PositionSaves.isSave(unsequenced);
    }

    @Override
    Reply written(String token) {
        return new Reply.Appended(lastVersion, token, written);
    }

    /** It has its place in the log, so the next may start: with its pack if this one kept to its own, and otherwise alone. */
    void placed(Loop loop, EventBatch section) {
        lastVersion = section.lastVersion();
        written = unsequenced.eventKeys().size();
        PendingAppend following = takeNext(loop);
        if (following != null) {
            following.follows = this;
            following.isDueWithPack = isDueWithPack;
            if (!isDueWithPack) {
                loop.later(following);
            }
        }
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

    /** The version at which the stream must be for {@link #unsequenced} to be written. */
    long expectedBeforeUnsequenced() {
        return stored == null ? expectedVersion : stored.expectedByRest(expectedVersion);
    }
}
