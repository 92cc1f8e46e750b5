package dev.hawser.engine;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Tenant;
import dev.hawser.protocol.log.Token;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides when a replica may answer a read: it has committed the token's entry, or has been proved fresh. */
final class Reads {
    private static final long MAX_FEED_WAIT_NANOS = 60_000_000_000L;

    private final ShardSet set;
    private final Loop loop;
    private final Pages pages;

    Reads(ShardSet set) {
        this.set = set;
        loop = set.loop;
        pages = new Pages(loop);
    }

    /** From any thread. A token read of a replica that is far enough on never visits the loop. */
    void read(HostedShard shard, Pending pending, Request.Read read, Tenant tenant, @Nullable Token token) {
        Token own = token != null && token.shard() == shard.id ? token : null;
        Runnable serve = () -> loop.platform.offload(false, () -> Pages.serve(shard, set, pending, () -> {
            Supplier<@Nullable Reply> page = () -> pages.read(shard.id, read, tenant, own);
            if (!pages.isScan(shard.id, read, tenant)) {
                return page.get();
            }
            loop.platform.offload(true, () -> Pages.serve(shard, set, pending, page));
            return null;
        }));
        if (own == null) {
            whenFresh(shard, pending, serve);
        } else if (shard.isAnswering() && shard.committed() >= own.position().index()) {
            serve.run();
        } else {
            whenCommitted(shard, pending, own.position().index(), 2 * loop.settings.failureNanos(), serve,
                    () -> pending.refuse(ErrorCode.BEHIND, "this replica has not reached the token's entry"));
        }
    }

    /** From any thread. */
    void feed(HostedShard shard, Pending pending, Request.Feed feed, @Nullable Tenant tenant) {
        if (feed.waitMillis() == 0) {
            whenFresh(shard, pending, () -> loop.platform.offload(true, () -> Pages.serve(shard, set, pending,
                    () -> feed.after() > shard.committed()
                            ? Pages.BAD_TOKEN
                            : pages.feed(shard, feed, tenant, feed.after()))));
        } else {
            long deadline = loop.platform.nanos() + Math.min(MAX_FEED_WAIT_NANOS, feed.waitMillis() * 1_000_000L);
            poll(shard, pending, feed, tenant, feed.after(), deadline);
        }
    }

    /** Passes over neighbours' entries here, so that a quiet tenant's reader is not woken by a busy one. */
    private void poll(HostedShard shard, Pending pending, Request.Feed feed, @Nullable Tenant tenant, long after,
            long deadline) {
        Runnable scan = () -> loop.platform.offload(true, () -> Pages.serve(shard, set, pending, () -> {
            Reply.FeedPage page = pages.feed(shard, feed, tenant, after);
            if (page.events().isEmpty() && !page.more() && deadline - loop.platform.nanos() > 0) {
                poll(shard, pending, feed, tenant, page.through(), deadline);
                return null;
            }
            return page;
        }));
        // A replica that has lost its leader would look like a quiet shard for ever.
        whenCommitted(shard, pending, after + 1, deadline - loop.platform.nanos(), scan, () -> pending.answer(
                shard.isAnswering() && shard.replica.isLed()
                        ? new Reply.FeedPage(List.of(), after, false)
                        : shard.refusal()));
    }

    private void whenFresh(HostedShard shard, Pending pending, Runnable serve) {
        loop.post(() -> {
            if (shard.isAnswering() && shard.replica.reachesMajority()) {
                shard.awaitFresh(loop.now() + 3 * loop.settings.failureNanos(), serve,
                        () -> pending.answer(shard.refusal()));
            } else {
                pending.answer(shard.refusal());
            }
        });
    }

    private void whenCommitted(HostedShard shard, Pending pending, long index, long patience, Runnable serve,
            Runnable expired) {
        loop.post(() -> {
            if (!shard.isAnswering()) {
                pending.answer(shard.refusal());
            } else if (shard.committed() >= index) {
                serve.run();
            } else {
                shard.awaitCommit(index, loop.now() + patience, serve, expired);
            }
        });
    }
}
