package dev.hawser.engine.requests;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Build;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.pools.Resource;
import dev.hawser.protocol.group.JoinedSaves;
import dev.hawser.protocol.log.Token;
import dev.hawser.protocol.log.Usage;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.storage.NotInMemoryException;
import dev.hawser.storage.UnfinishedCountException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides when a replica may answer a read: it has committed the token's entry, or has been proved fresh. */
final class Reads {
    /** Even a read of one event may take a megabyte, so a payer with more reads than this waits for its turn. */
    private static final int FEW_READS = 32;
    private static final Reply.Failure TOKEN_NOT_REACHED = Reply.Failure.of(ErrorCode.BEHIND,
            "this replica has not reached the token's entry");
    private static final Reply.Failure TOKEN_GIVEN_UP = Reply.Failure.of(ErrorCode.LOST_IN_RESTORE,
            "the token names an entry that a recovery gave up; append its events again, with the same ids");
    private static final Reply.Failure STILL_COUNTING = Reply.Failure.of(ErrorCode.UNAVAILABLE,
            "this tenant's usage is still being counted; ask again, and that goes on");

    private final ShardSet set;
    private final Loop loop;
    private final RemovedUsage removedUsage = new RemovedUsage();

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
            new Turns(shard, set, pending, _ -> fromMemory(shard, pending, read, tenant, own, serve)).onThisThread();
        } else {
            loop.post(() -> whenCommitted(shard, pending, own.position().index(), loop.timeouts.tokenWait(), serve,
                    () -> onTokenNotReached(shard, pending, own, serve)));
        }
    }

    /** The usual read, of one event that was just written, is less work than handing it to another thread and back. */
    private @Nullable Reply fromMemory(HostedShard shard, PendingRead pending, Request.Read read, Tenant tenant,
            Token token, Runnable otherwise) {
        Pages recent = new Pages(loop, loop.store.inMemory());
        try {
            if (read.id() == null && !JoinedSaves.isAskedBy(read) && hasFewReads(pending)
                    && !recent.isLongerThan(1, shard.id, read, tenant)) {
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
                () -> pending.answer(denial(shard)), shard::refusal));
        return null;
    }

    /** After a recovery, the token's entry may never come. */
    private void onTokenNotReached(HostedShard shard, PendingRead pending, Token token, Runnable serve) {
        if (wasRecovered(shard)) {
            afterQuorumRead(shard, pending, proofNanos(shard),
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

    /** A replica that has just failed to prove itself will most likely fail again, so its readers soon go elsewhere. */
    long proofNanos(HostedShard shard) {
        return shard.currency.isInDoubt() ? loop.timeouts.queueing() : loop.timeouts.request();
    }

    /** For a token that this log does not hold, once a majority has confirmed the log. */
    static Reply.Failure denial(HostedShard shard) {
        return wasRecovered(shard) ? TOKEN_GIVEN_UP : Pages.BAD_TOKEN;
    }

    private static boolean wasRecovered(HostedShard shard) {
        return !shard.replica.history().equals(RecoveryRecord.NONE);
    }

    private Pages pages(History history) {
        return new Pages(loop, history);
    }

    private static boolean hasFewReads(PendingRead pending) {
        return pending.reservation.payersTotal(Resource.READS) <= FEW_READS;
    }

    private void offload(HostedShard shard, PendingRead pending, Function<History, @Nullable Reply> build) {
        if (hasFewReads(pending)) {
            new Turns(shard, set, pending, build).amongShortReads();
        } else {
            inTurn(shard, pending, build);
        }
    }

    void inTurn(HostedShard shard, PendingRead pending, Function<History, @Nullable Reply> build) {
        new Turns(shard, set, pending,
                history -> pending.reservation.isPayerOutOfMemory() ? pending.outOfMemory() : build.apply(history))
                .amongScans();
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
    void usage(HostedShard shard, PendingRead pending, Tenant tenant) {
        loop.post(() -> afterQuorumRead(shard, pending, loop.timeouts.request(),
                () -> countUsage(shard, pending, tenant, loop.store.rulings(shard.id).lastRemoval(),
                        loop.now() + loop.timeouts.archiveRead()),
                shard::refusal));
    }

    private void countUsage(HostedShard shard, PendingRead pending, Tenant tenant, long lastRemoval, long deadline) {
        inTurn(shard, pending, history -> {
            if (history.rulings(shard.id).isDeleted(tenant.id())) {
                return Removed.TENANT_DELETED;
            }
            Reply.Usage usage = usage(history, shard, tenant, lastRemoval);
            if (usage != null || loop.platform.nanos() - deadline > 0) {
                return usage != null ? usage : STILL_COUNTING;
            }
            countUsage(shard, pending, tenant, lastRemoval, deadline);
            return null;
        });
    }

    /** Null if the count takes another turn. */
    private Reply.@Nullable Usage usage(History history, HostedShard shard, Tenant tenant, long lastRemoval) {
        Usage removed = removedUsage.of(history, shard, tenant.id(), lastRemoval);
        if (removed == null) {
            return null;
        }
        try {
            Usage usage = history.usage(shard.id, tenant.id(), shard.committed());
            return new Reply.Usage(usage.events(), usage.bytes(), Math.max(0, usage.events() - removed.events()),
                    Math.max(0, usage.bytes() - removed.bytes()));
        } catch (UnfinishedCountException more) {
            return null;
        }
    }

    /**
     * From any thread. A leader of an earlier release would not know a guard, so none is offered below level 5.
     *
     * @param tellsLength false for a caller with no tenant on the shard, who could otherwise count the appends of others
     */
    void history(HostedShard shard, int directory, boolean tellsLength, PendingRead pending) {
        loop.post(() -> afterQuorumRead(shard, pending, loop.timeouts.request(),
                () -> pending.answer(Lineage.toCommit(loop, shard).forWriters(
                        directory, loop.directory.level() >= Build.FIFTH_LEVEL, tellsLength ? shard.committed() : 0)),
                shard::refusal));
    }

    void afterQuorumRead(HostedShard shard, Pending pending, long patience, Runnable serve,
            Supplier<Reply.Failure> late) {
        shard.afterAudit(() -> {
            if (shard.isAnswering() && shard.replica.reachesMajority()) {
                shard.awaitQuorumRead(loop.now() + patience, serve, () -> pending.answer(late.get()));
            } else {
                pending.answer(shard.refusal());
            }
        });
    }

    void whenCommitted(HostedShard shard, Pending pending, long index, long patience, Runnable serve,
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
