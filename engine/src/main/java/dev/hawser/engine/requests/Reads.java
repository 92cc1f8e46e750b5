package dev.hawser.engine.requests;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Build;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.pools.Resource;
import dev.hawser.protocol.log.Token;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.storage.NotInMemoryException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides when a replica may answer a read: it has committed the token's entry, or has been proved fresh. */
final class Reads {
    private static final long MAX_FEED_WAIT_NANOS = 60_000_000_000L;
    private static final long PROOF_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(Request.Feed.PROOF_AGE_MILLIS);
    /** Even a read of one event may take a megabyte, so a payer with more reads than this waits for its turn. */
    private static final int FEW_READS = 32;
    private static final Reply.Failure TOKEN_NOT_REACHED = Reply.Failure.of(ErrorCode.BEHIND,
            "this replica has not reached the token's entry");
    private static final Reply.Failure TOKEN_GIVEN_UP = Reply.Failure.of(ErrorCode.LOST_IN_RESTORE,
            "the token names an entry that a recovery gave up; append its events again, with the same ids");

    /** @param currentAt the page may say that nothing is new only if nothing was, anywhere, at this time */
    private record FeedRead(HostedShard shard, PendingRead pending, Request.Feed feed, @Nullable Tenant tenant,
            long deadline, long currentAt) {}

    private final ShardSet set;
    private final Loop loop;

    Reads(ShardSet set) {
        this.set = set;
        loop = set.loop;

    }

    /** From any thread. A token read of a replica that is far enough on never visits the loop. */
    void read(HostedShard shard, PendingRead pending, Request.Read read, Tenant tenant, @Nullable Token token) {
        Token own = token != null && token.shard() == shard.id ? token : null;
        Function<History, @Nullable Reply> page = history -> unlessDenied(shard, pending,
                pages(history).read(shard.id, EventLookup.resolve(history, shard.id, read, tenant), tenant, own,
                        pending));
        Runnable serve = () -> offload(shard, pending,
                history -> pages(history).isScan(shard.id, read, tenant)
                        ? scanLater(shard, pending, page)
                        : page.apply(history));
        if (own == null) {
            loop.post(() -> afterQuorumRead(shard, pending, loop.timeouts.request(), serve, shard::refusal));
        } else if (shard.isAnswering() && shard.committed() >= own.position().index()) {
            Pages.serve(shard, set, pending, _ -> fromMemory(shard, pending, read, tenant, own, serve));
        } else {
            loop.post(() -> whenCommitted(shard, pending, own.position().index(), loop.timeouts.tokenWait(), serve,
                    () -> onTokenNotReached(shard, pending, own, serve)));
        }
    }

    /** The usual read, of one event that was just written, is less work than handing it to another thread and back. */
    private @Nullable Reply fromMemory(HostedShard shard, PendingRead pending, Request.Read read, Tenant tenant,
            Token token, Runnable otherwise) {
        Pages recent = new Pages(loop, loop.store.inMemory(), loop.store.trims());
        try {
            if (read.id() == null && hasFewReads(pending) && !recent.isLongerThan(1, shard.id, read, tenant)) {
                return unlessDenied(shard, pending, recent.read(shard.id, read, tenant, token, pending));
            }
        } catch (NotInMemoryException older) {
            // The same read begins again, where it may wait.
        }
        otherwise.run();
        return null;
    }

    /** A token is called bad only after a majority has confirmed this log, since it may be this replica whose history was given up. */
    private @Nullable Reply unlessDenied(HostedShard shard, PendingRead pending, Reply reply) {
        if (!Pages.BAD_TOKEN.equals(reply)) {
            return reply;
        }
        loop.post(() -> afterQuorumRead(shard, pending, loop.timeouts.request(),
                () -> pending.answer(wasRecovered(shard) ? TOKEN_GIVEN_UP : reply), shard::refusal));
        return null;
    }

    /** After a recovery, the token's entry may never come. */
    private void onTokenNotReached(HostedShard shard, PendingRead pending, Token token, Runnable serve) {
        if (wasRecovered(shard)) {
            afterQuorumRead(shard, pending, loop.timeouts.queueing(),
                    () -> {
                        if (shard.committed() >= token.position().index()) {
                            serve.run();
                        } else {
                            pending.answer(shard.isDropped() ? TOKEN_NOT_REACHED : TOKEN_GIVEN_UP);
                        }
                    }, () -> TOKEN_NOT_REACHED);
        } else {
            pending.answer(TOKEN_NOT_REACHED);
        }
    }

    private static boolean wasRecovered(HostedShard shard) {
        return !shard.replica.history().equals(RecoveryRecord.NONE);
    }

    private Pages pages(History history) {
        return new Pages(loop, history, loop.store.trims());
    }

    private static boolean hasFewReads(PendingRead pending) {
        return pending.reservation.payersTotal(Resource.READS) <= FEW_READS;
    }

    private void offload(HostedShard shard, PendingRead pending, Function<History, @Nullable Reply> build) {
        if (hasFewReads(pending)) {
            loop.platform.offload(false, () -> Pages.serve(shard, set, pending, build));
        } else {
            inTurn(shard, pending, build);
        }
    }

    private void inTurn(HostedShard shard, PendingRead pending, Function<History, @Nullable Reply> build) {
        loop.platform.offload(pending.reservation.payer(), () -> Pages.serve(shard, set, pending,
                history -> pending.reservation.isPayerOutOfMemory() ? pending.outOfMemory() : build.apply(history)));
    }

    /** Returns the refusal, if the payer has too many long pages under way. */
    private @Nullable Reply scanLater(HostedShard shard, PendingRead pending, Function<History, @Nullable Reply> page) {
        if (!pending.reservation.add(Resource.BULK_READS, 1)) {
            return pending.reservation.refusal(Resource.BULK_READS);
        }
        inTurn(shard, pending, page);
        return null;
    }

    /** From any thread. */
    void streams(HostedShard shard, PendingRead pending, Request.Streams request, Tenant tenant) {
        if (!loop.store.listsAllStreams()) {
            pending.answer(Reply.Failure.of(ErrorCode.UNAVAILABLE,
                    "this node has been upgraded, and is still finding its streams' names; list them later"));
            return;
        }
        loop.post(() -> afterQuorumRead(shard, pending, loop.timeouts.request(),
                () -> inTurn(shard, pending, history -> StreamLists.page(history, request, tenant, pending)),
                shard::refusal));
    }

    /** From any thread. */
    void feed(HostedShard shard, PendingRead pending, Request.Feed feed, @Nullable Tenant tenant) {
        long wait = Math.min(MAX_FEED_WAIT_NANOS, feed.waitMillis() * 1_000_000L);
        long now = loop.platform.nanos();
        FeedRead read = new FeedRead(shard, pending, feed, tenant, now + wait,
                now + Math.max(0, wait - PROOF_AGE_NANOS));
        Runnable begin = () -> scan(read, feed.after(), false);
        loop.post(() -> {
            if (wait == 0) {
                prove(read, () -> scan(read, feed.after(), true));
            } else if (shard.currency.isInDoubt()) {
                prove(read, begin);
            } else {
                // Only a majority can tell a replica that lags the reader from a log shorter than the one it read.
                whenCommitted(shard, pending, feed.seen().index(), Math.min(wait, loop.settings.failureNanos()), begin,
                        () -> prove(read, begin));
            }
        });
    }

    /** Passes over neighbours' entries here, so that a quiet tenant's reader is not woken by a busy one. */
    private void scan(FeedRead read, long after, boolean proven) {
        Lineage lineage = new Lineage(loop.directory.eras(), read.shard.id,
                read.shard.replica.log().committedHistory().forks());
        // A node of an earlier release would refuse a cursor that names one.
        int name = loop.directory.level() >= Build.FOURTH_LEVEL ? lineage.name() : Anchor.UNKNOWN;
        inTurn(read.shard, read.pending, history -> {
            Pages pages = pages(history);
            Anchor seen = read.feed.seen();
            boolean held = pages.holds(read.shard, seen);
            if (!held && !proven) {
                // It may be this replica whose history was given up.
                loop.post(() -> prove(read, () -> scan(read, after, true)));
                return null;
            }
            Reply.Failure lost = held && seen.fingerprint() != Anchor.UNKNOWN ? null : lineage.lossOf(seen);
            if (lost != null || !held) {
                return Objects.requireNonNullElse(lost, Pages.OTHER_HISTORY);
            }
            Reply reply = pages.feed(read.shard, read.feed, read.tenant, after, read.pending);
            if (!(reply instanceof Reply.FeedPage unnamed)) {
                return reply;
            }
            Reply.FeedPage page = unnamed.in(name);
            if (!page.events().isEmpty() || page.more() || proven) {
                loop.counters.add(Counters.Kind.FEED_PAGES, 1);
                return pages.endAtEvents(read.feed, page);
            }
            loop.post(() -> awaitMore(read, page));
            return null;
        });
    }

    private void awaitMore(FeedRead read, Reply.FeedPage empty) {
        long left = read.deadline - loop.now();
        if (left <= 0) {
            endWait(read, empty);
        } else {
            whenCommitted(read.shard, read.pending, empty.through() + 1, left,
                    () -> scan(read, empty.through(), false), () -> endWait(read, empty));
        }
    }

    /** One proof serves all the waits that end soon after it, so idle readers cost little however many they are. */
    private void endWait(FeedRead read, Reply.FeedPage empty) {
        HostedShard shard = read.shard;
        Runnable answer = () -> {
            if (shard.committed() > empty.through()) {
                scan(read, empty.through(), true);
            } else {
                Pages.serve(shard, set, read.pending, history -> pages(history).endAtEvents(read.feed, empty));
            }
        };
        if (shard.isAnswering() && shard.currency.isProvenAt(read.currentAt)) {
            answer.run();
        } else {
            prove(read, answer);
        }
    }

    /** A replica that has just failed to prove itself will most likely fail again, so its readers soon go elsewhere. */
    private void prove(FeedRead read, Runnable then) {
        afterQuorumRead(read.shard, read.pending,
                read.shard.currency.isInDoubt() ? loop.timeouts.queueing() : loop.timeouts.request(), then,
                () -> unproven(read.shard));
    }

    private Reply.Failure unproven(HostedShard shard) {
        return shard.isAnswering() && shard.replica.isLed()
                ? Reply.Failure.of(ErrorCode.BEHIND, "node " + loop.self() + " cannot show that its replica of shard "
                        + shard.id + " is current: it has fallen behind, or a majority is slow")
                : shard.refusal();
    }

    private void afterQuorumRead(HostedShard shard, Pending pending, long patience, Runnable serve,
            Supplier<Reply.Failure> late) {
        shard.afterAudit(() -> {
            if (shard.isAnswering() && shard.replica.reachesMajority()) {
                shard.awaitQuorumRead(loop.now() + patience, serve, () -> pending.answer(late.get()));
            } else {
                pending.answer(shard.refusal());
            }
        });
    }

    private void whenCommitted(HostedShard shard, Pending pending, long index, long patience, Runnable serve,
            Runnable expired) {
        shard.afterAudit(() -> {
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
