package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StreamAppend;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An atomic append on its way through the leader. {@link AtomicAppends} decides it. */
final class PendingAtomic extends PendingWrite {
    /** One stream's part. If that is only checked, it has no events. */
    static final class Part {
        final long expectedVersion;
        final UnsequencedAppend events;
        @Nullable
        AppendLookup lookup;
        /** At which the proposal leaves the stream. */
        long lastVersion;

        private Part(long expectedVersion, UnsequencedAppend events) {
            this.expectedVersion = expectedVersion;
            this.events = events;
        }

        boolean isWritten() {
            return !events.eventKeys().isEmpty();
        }

        boolean allows(long version) {
            return expectedVersion == Request.Append.ANY_VERSION || expectedVersion == version;
        }
    }

    final List<Part> parts;

    PendingAtomic(LoopView loop, Request.Atomic request, Admitted admitted, long bytes, Consumer<Reply> reply) {
        super(loop, admitted, bytes, reply);
        Tenant owner = admitted.owner();
        // Each section has a seed of its own, since the receipt of a lone event shows it.
        parts = request.appends().stream().map(part -> new Part(part.expectedVersion(),
                new UnsequencedAppend(owner.id(), owner.name(), part.stream(), Id128.random(loop.platform.random()),
                        part.events())))
                .toList();
    }

    /** Returns why a node refuses the request whatever its streams hold, or null. */
    static Reply.@Nullable Failure problem(Request.Atomic request, Tenant tenant) {
        Reply.Failure problem = Limits.check(request);
        ShardRange range = tenant.shards();
        if (problem != null || range.isOneShard(request.appends())) {
            return problem;
        }
        String other = request.appends().stream().map(StreamAppend::stream)
                .filter(stream -> range.shardOf(stream) != range.shardOf(request.stream())).findFirst().orElseThrow();
        return Reply.Failure.of(ErrorCode.BAD_REQUEST, "an atomic append cannot span shards, and the streams '"
                + request.stream()
                + "' and '" + other + "' are on different shards; " + (range.keyDelimiter().isEmpty()
                        ? "use a tenant with one shard, or create one with --key-delimiter and give related streams the same key"
                        : "give them names that agree up to the first '" + range.keyDelimiter()
                                + "', the tenant's key delimiter"));
    }

    @Override
    void lookAhead(History history, HostedShard shard) {
        parts.forEach(part -> part.lookup = AppendLookup.ahead(history, shard, part.events, null));
    }

    @Override
    void lookUp(History history, HostedShard shard) {
        history.expectHeads(shard.id, () -> parts.stream().map(part -> part.events.streamKey()).toList());
        parts.forEach(part -> part.lookup = AppendLookup.of(history, shard, part.events, part.lookup));
    }

    @Override
    boolean isSave() {
        return false;
    }

    @Override
    Reply written(String token) {
        return new Reply.Atomic(parts.stream().map(part -> part.lastVersion).toList(), token, false);
    }
}
