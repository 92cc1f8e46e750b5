package dev.hawser.engine.requests;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Guard;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Credential;
import dev.hawser.engine.flow.Admission;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.engine.removals.Approvals;
import dev.hawser.engine.removals.RemovalFlushes;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.engine.replicas.ShardsView;
import dev.hawser.pools.Footprint;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Reservation;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Token;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks a client's request on the thread that brought it: credential, limits, route and load. */
public final class RequestHandler {
    public static final Reply.Failure UNAUTHENTICATED = Reply.Failure.of(ErrorCode.UNAUTHENTICATED,
            "the credential is not known to this cluster, or has been revoked");
    /** The same whether or not the tenant exists. */
    private static final Reply.Failure FORBIDDEN = Reply.Failure.of(ErrorCode.FORBIDDEN,
            "the credential does not allow this on that tenant, or there is no such tenant");
    private static final Reply.Failure MAY_BE_BEHIND = Reply.Failure.of(ErrorCode.BEHIND,
            "this node's copy of the directory may be behind");
    private static final Reply.Failure TOO_MANY_AWAITING = Reply.Failure
            .burst("too many requests wait for this node to look up their credential or tenant");
    private static final Reply.Failure ONE_STREAM_ONLY = Reply.Failure.of(ErrorCode.BAD_REQUEST,
            "a batch or an atomic append needs level 4; finish the upgrade with 'hawser cluster upgrade'");
    private static final Reply.Failure DISK_STUCK = Reply.Failure.of(ErrorCode.UNAVAILABLE,
            "this node's disk has stopped; ask another member");
    private static final Reply.Failure NO_TIMES_YET = Reply.Failure.of(ErrorCode.BAD_REQUEST,
            "occurred_at needs level 4; leave it out, or finish the upgrade with 'hawser cluster upgrade'");
    private static final Reply.Failure NO_ERASURE_YET = Reply.Failure.of(ErrorCode.BAD_REQUEST,
            "erasing needs level 4; finish the upgrade with 'hawser cluster upgrade'");
    private static final Reply.Failure NO_CLAIMS_YET = Reply.Failure.of(ErrorCode.BAD_REQUEST,
            Limits.CLAIMS + " needs level 5; finish the upgrade with 'hawser cluster upgrade'");
    private static final int MAX_AWAITING_DIRECTORY = 1024;

    /** What a request's wait for the directory has shown of this node's copy. */
    private enum Sync {
        NOT_YET, CURRENT, IN_DOUBT
    }

    private final LoopView loop;
    private final ShardsView shards;
    private final Directory directory;
    private final DirectoryFreshness freshness;
    private final DirectoryReads directoryReads;
    private final LostTokens lostTokens;
    private final Reads reads;
    private final FeedReads feeds;
    private final Erasures erasures;
    private final Admission admission;
    private final AtomicInteger awaitingDirectory = new AtomicInteger();
    /** Whether the disk's queue is full and it has lately finished nothing, which overload alone does not cause. */
    private volatile boolean diskStuck;

    public RequestHandler(Loop loop, ShardSet shards, DirectoryFreshness freshness, DirectoryReads directoryReads,
            LostTokens lostTokens, Approvals approvals, RemovalFlushes archived) {
        this.lostTokens = lostTokens;
        this.loop = loop;
        this.shards = shards;
        directory = loop.directory;
        this.freshness = freshness;
        this.directoryReads = directoryReads;
        reads = new Reads(shards);
        feeds = new FeedReads(shards, reads, lostTokens, directoryReads);
        erasures = new Erasures(shards, approvals, archived);
        admission = new Admission(shards.fairQueue, loop.now());
    }

    /** On the loop. */
    public void tick(ShardSet set, boolean diskStill) {
        diskStuck = diskStill && set.loop.store.backlogBytes() > loop.settings.queueBytes();
        if (diskStuck) {
            // This node is about to lose its shards, or has.
            set.fairQueue.refuseOlderThan(0, (_, _) -> DISK_STUCK);
        }
        admission.tick(set.loop.now());
        freshness.review();
    }

    /** For a key that {@link Directory#authenticate} did not take. */
    public static Reply.Failure refusalOfKey(Directory directory, String key, long nowMillis) {
        Credential known = directory.unrevoked(key);
        return known != null && known.hasExpired(nowMillis) ? expired(known) : UNAUTHENTICATED;
    }

    static Reply.Failure expired(Credential credential) {
        return Reply.Failure.of(ErrorCode.UNAUTHENTICATED, "the credential expired at " + credential.expires());
    }

    public boolean isCurrent() {
        return freshness.trouble(loop.platform.nanos()) == null;
    }

    public boolean mayHonourKeys() {
        return freshness.isInTouch(loop.platform.nanos());
    }

    public boolean mayShowTenants() {
        return isCurrent() && freshness.isVouchedFor(loop.platform.nanos());
    }

    public void handle(Request request, Reservation reservation, Consumer<Reply> client) {
        Consumer<Reply> reply = new Answer(client);
        try {
            handle(request, reservation, Sync.NOT_YET, reply);
        } catch (RuntimeException | InternalError unexpected) {
            Reply.Failure refusal = loop.requestFailed(unexpected);
            // A mapping's fault is thrown some time after the access, so an append may be on its way by then.
            reply.accept(request instanceof Request.Write
                    ? Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, refusal.message())
                    : refusal);
        }
    }

    /** Passes on the first reply to a request, and counts it if it is a refusal. */
    private final class Answer extends AtomicBoolean implements Consumer<Reply> {
        private final Consumer<Reply> client;

        Answer(Consumer<Reply> client) {
            this.client = client;
        }

        @Override
        public void accept(Reply reply) {
            if (compareAndSet(false, true)) {
                if (reply instanceof Reply.Failure failure) {
                    loop.counters.countRefusal(failure.code());
                }
                client.accept(reply);
            }
        }
    }

    private void handle(Request request, Reservation reservation, Sync sync, Consumer<Reply> reply) {
        long now = loop.platform.nanos();
        String trouble = freshness.trouble(now);
        if (request instanceof Request.Keyless || Request.Routes.KEYLESS.equals(request)) {
            reply.accept(answerKeyless(request, trouble));
            return;
        }
        long version = directory.version();
        Credential credential = directory.authenticate(request.key(), loop.platform.wallMillis());
        if (trouble != null) {
            reply.accept(Reply.Failure.of(ErrorCode.UNAVAILABLE,
                    credential == null ? "this node is starting, or is cut off" : trouble));
            return;
        }
        if (credential == null) {
            if (Directory.notBefore(request.key()) > version) {
                retryAfterDirectorySync(request, reservation, version, sync, UNAUTHENTICATED, reply);
            } else {
                reply.accept(refusalOfKey(directory, request.key(), loop.platform.wallMillis()));
            }
            return;
        }
        String name = switch (request) {
            case Request.Write write -> write.tenant();
            case Request.Read read -> read.tenant();
            case Request.Locate locate -> locate.tenant();
            case Request.Feed feed -> feed.tenant();
            case Request.OfShard ofShard -> ofShard.tenant();
            case Request.Routes _,Request.History _,Request.Keyless _,Request.OpenTunnel _,Request.Call _ -> null;
        };
        Tenant tenant = name == null ? null : directory.tenant(name);
        if (!allows(credential, request)) {
            reply.accept(FORBIDDEN);
        } else if (name != null && !freshness.isVouchedFor(now)
                && (credential.allTenants() || request instanceof Request.Locate)) {
            // On one peer's word the key may be a revoked one, so it is not told which tenants exist. A key that
            // names its tenants learns nothing from being sent on to their shards.
            reply.accept(new Reply.Failure(ErrorCode.MISROUTED, "this node serves no shard", 0, version));
        } else if (request instanceof Request.Write write && isOfAnotherDirectory(write.guard())) {
            retryAfterDirectorySync(request, reservation, version, sync, Reply.Failure.ofAnotherDirectory(), reply);
        } else if (name != null && tenant == null) {
            retryAfterDirectorySync(request, reservation, version, sync, FORBIDDEN, reply);
        } else if (directory.level() < Build.FOURTH_LEVEL && request instanceof Request.Write write
                && write.hasTimes()) {
            retryAfterDirectorySync(request, reservation, version, sync, NO_TIMES_YET, reply);
        } else if (directory.level() < Build.FOURTH_LEVEL
                && (request instanceof Request.Atomic || request instanceof Request.Batch)) {
            retryAfterDirectorySync(request, reservation, version, sync, ONE_STREAM_ONLY, reply);
        } else if (directory.level() < Build.FOURTH_LEVEL && request instanceof Request.Erase) {
            retryAfterDirectorySync(request, reservation, version, sync, NO_ERASURE_YET, reply);
        } else if (directory.level() < Build.FIFTH_LEVEL && makesClaim(request)) {
            retryAfterDirectorySync(request, reservation, version, sync, NO_CLAIMS_YET, reply);
        } else if (name != null && directory.rules().isDeleted(name) && !(request instanceof Request.Locate)) {
            reply.accept(Removed.TENANT_DELETED);
        } else {
            Reply immediate = enter(request, reservation, tenant, new Permit(request.key(), credential, version, now),
                    reply);
            if (immediate != null) {
                reply.accept(immediate);
            }
        }
    }

    /** A proof holds whoever gives it, and nobody takes routes for more than hints. A confirmation must be current. */
    private Reply answerKeyless(Request request, @Nullable String trouble) {
        return switch (request) {
            case Request.ProveRoutes(long knownMap) -> directory.prover().routes(knownMap);
            case Request.Confirm(long knownMap) ->
                trouble == null
                        ? directory.prover().confirm(knownMap)
                        : Reply.Failure.of(ErrorCode.UNAVAILABLE, trouble);
            default -> directory.routes();
        };
    }

    /** A leader that is still copying the directory's history lets the write pass, and its writer's next question finds the loss. */
    private boolean isOfAnotherDirectory(Guard guard) {
        if (guard.isNone() || guard.isOfName()) {
            return false;
        }
        int recoveries = lostTokens.directoryHistory();
        // Its writer has seen level 5, so a current directory that is below that has been put back.
        return directory.level() < Build.FIFTH_LEVEL
                || (recoveries != Anchor.UNKNOWN && recoveries != guard.directory());
    }

    private static boolean makesClaim(Request request) {
        return request instanceof Request.Batch batch
                ? batch.appends().stream().anyMatch(append -> append.stream().equals(Limits.CLAIMS))
                : request instanceof Request.Append append && append.stream().equals(Limits.CLAIMS);
    }

    private static boolean allows(Credential credential, Request request) {
        return switch (request) {
            case Request.Append append -> credential.mayAppend(append.tenant(), append.stream());
            case Request.Erase erase -> credential.mayErase(erase.tenant());
            case Request.Write several -> credential.mayWrite(several.tenant());
            case Request.Read read -> credential.mayRead(read.tenant());
            case Request.OfShard ofShard -> credential.mayRead(ofShard.tenant());
            case Request.Locate locate -> credential.mayRead(locate.tenant()) || credential.mayWrite(locate.tenant());
            case Request.Feed feed ->
                feed.tenant() == null ? credential.allTenants() : credential.mayRead(feed.tenant());
            case Request.Routes _,Request.History _,Request.Keyless _,Request.OpenTunnel _ -> true;
            case Request.Call _ -> false;
        };
    }

    /** What is missing may be a moment old and still on its way here, so look once more before refusing. */
    private void retryAfterDirectorySync(Request request, Reservation reservation, long version, Sync sync,
            Reply.Failure refusal,
            Consumer<Reply> reply) {
        if (sync != Sync.NOT_YET) {
            reply.accept(sync == Sync.CURRENT ? refusal : MAY_BE_BEHIND);
        } else if (awaitingDirectory.incrementAndGet() > MAX_AWAITING_DIRECTORY) {
            awaitingDirectory.decrementAndGet();
            reply.accept(TOO_MANY_AWAITING);
        } else {
            Consumer<Boolean> again = current -> {
                awaitingDirectory.decrementAndGet();
                if (directory.version() == version) {
                    // A second look would find the same, and may cost the loop a signature.
                    reply.accept(current ? refusal : MAY_BE_BEHIND);
                } else {
                    handle(request, reservation, current ? Sync.CURRENT : Sync.IN_DOUBT, reply);
                }
            };
            shards.post(_ -> directoryReads.await(again));
        }
    }

    /** Returns the reply if there is one at once. */
    private @Nullable Reply enter(Request request, Reservation reservation, @Nullable Tenant tenant, Permit permit,
            Consumer<Reply> reply) {
        return switch (request) {
            case Request.Write write -> write(write, Objects.requireNonNull(tenant), reservation, permit, reply);
            case Request.Read read -> read(read, Objects.requireNonNull(tenant),
                    new PendingRead(loop, permit, reservation, reply));
            case Request.Feed feed ->
                feed(feed, tenant, new PendingRead(loop, permit, reservation, reply));
            case Request.Usage usage -> usage(usage.shard(), Objects.requireNonNull(tenant),
                    new PendingRead(loop, permit, reservation, reply));
            case Request.History history ->
                history(history.shard(), permit.credential(), new PendingRead(loop, permit, reservation, reply));
            case Request.Streams streams -> streams(streams, Objects.requireNonNull(tenant),
                    new PendingRead(loop, permit, reservation, reply));
            case Request.Locate locate ->
                directory.prover().locate(Objects.requireNonNull(tenant), locate.provenTenants());
            case Request.Routes _,Request.Keyless _,Request.OpenTunnel _,Request.Call _ -> directory.routes();
        };
    }

    private @Nullable Reply write(Request.Write write, Tenant tenant, Reservation reservation, Permit permit,
            Consumer<Reply> reply) {
        Reply.Failure problem = switch (write) {
            case Request.Append append -> Limits.check(append);
            case Request.Erase erase -> Erasures.problem(erase);
            case Request.Batch batch -> PendingBatch.problem(batch, tenant);
            case Request.Atomic atomic -> PendingAtomic.problem(atomic, tenant);
        };
        if (problem != null) {
            return problem;
        }
        int id = tenant.shards().shardOf(write.stream());
        HostedShard shard = shards.get(id);
        if (shard == null) {
            return shards.misrouted(id);
        }
        Reply.Failure elsewhere = shard.redirection();
        if (elsewhere != null) {
            return elsewhere;
        }
        if (!freshness.isVouchedFor(id, permit.checkedAt())) {
            loop.post(() -> reply.accept(shard.refusal()));
            return null;
        }
        if (diskStuck) {
            return DISK_STUCK;
        }
        long bytes = Footprint.of(write);
        Admitted admitted = new Admitted(Appends.of(shard), tenant, Payer.tenant(tenant.name()), permit, write.guard());
        Reply.Failure refusal = admission.admit(admitted.payer(), admitted.appends().proposer, reservation, bytes,
                permit.checkedAt());
        if (refusal != null) {
            return refusal;
        }
        switch (write) {
            case Request.Append append -> start(shard, new PendingAppend(loop,
                    PositionSaves.withRights(append, permit.credential(), directory.level()), admitted, bytes, reply));
            case Request.Batch batch ->
                new PendingBatch(loop, batch, admitted, reply).start(append -> lookAhead(shard, append));
            case Request.Erase erase -> erasures.start(shard, erase, admitted, reply);
            case Request.Atomic atomic -> start(shard, new PendingAtomic(loop, atomic, admitted, bytes, reply));
        }
        return null;
    }

    private void start(HostedShard shard, PendingWrite pending) {
        lookAhead(shard, pending);
        loop.post(pending);
    }

    private void lookAhead(HostedShard shard, PendingWrite pending) {
        try {
            pending.lookAhead(shards.histories().inMemory, shard);
        } catch (RuntimeException | InternalError unexpected) {
            pending.answer(loop.requestFailed(unexpected));
        }
    }

    private @Nullable Reply read(Request.Read read, Tenant tenant, PendingRead pending) {
        String problem = Limits.nameProblem("stream name", read.stream());
        if (problem == null && read.id() != null) {
            problem = Limits.nameProblem("event id", read.id());
        }
        if (problem != null || read.limit() < 1 || read.limit() > Limits.PAGE_EVENTS) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST,
                    problem != null ? problem : "the limit must be from 1 to " + Limits.PAGE_EVENTS);
        }
        Token token = read.token() == null ? null : Token.decode(read.token(), loop.cluster(), tenant.id());
        if (read.token() != null && (token == null || !tenant.shards().contains(token.shard()))) {
            return Objects.requireNonNullElse(lostTokens.lossOf(tenant, read.token()), Pages.BAD_TOKEN);
        }
        Reply.Failure lost = token == null ? null : Lineage.lossOf(directory.eras(), token);
        if (lost != null) {
            return lost;
        }
        return startRead(tenant.shards().shardOf(read.stream()), pending,
                shard -> reads.read(shard, pending, read, tenant, token));
    }

    private @Nullable Reply feed(Request.Feed feed, @Nullable Tenant tenant, PendingRead pending) {
        Id128 tenantId = tenant == null ? null : tenant.id();
        Reply.Failure refusal = feeds.refusal(feed, tenant);
        return refusal != null
                ? refusal
                : startRead(feed.shard(), pending, shard -> feeds.feed(shard, pending, feed, tenantId));
    }

    private @Nullable Reply streams(Request.Streams request, Tenant tenant, PendingRead pending) {
        String problem = StreamLists.problem(request, tenant);
        return problem != null
                ? Reply.Failure.of(ErrorCode.BAD_REQUEST, problem)
                : startRead(request.shard(), pending, shard -> reads.streams(shard, pending, request, tenant));
    }

    private @Nullable Reply usage(int id, Tenant tenant, PendingRead pending) {
        return tenant.shards().contains(id)
                ? startRead(id, pending, shard -> reads.usage(shard, pending, tenant))
                : Reply.Failure.of(ErrorCode.BAD_REQUEST, "that shard is not one of the tenant's");
    }

    private @Nullable Reply history(int id, Credential credential, PendingRead pending) {
        int recoveries = lostTokens.directoryHistory();
        if (recoveries == Anchor.UNKNOWN) {
            return Reply.Failure.of(ErrorCode.BEHIND, "this node is still copying the directory's history");
        }
        return id < directory.shardCount()
                ? startRead(id, pending,
                        shard -> reads.history(shard, recoveries, hasTenantOn(credential, id), pending))
                : Reply.Failure.of(ErrorCode.BAD_REQUEST, "the cluster has no shard " + id);
    }

    private boolean hasTenantOn(Credential credential, int shard) {
        return credential.tenants().isEmpty()
                ? credential.allTenants() || credential.access() == Access.WRITE
                : credential.tenants().stream().map(directory::tenant)
                        .anyMatch(tenant -> tenant != null && tenant.shards().contains(shard));
    }

    private @Nullable Reply startRead(int id, PendingRead pending, Consumer<HostedShard> start) {
        HostedShard shard = shards.get(id);
        if (shard == null) {
            return shards.misrouted(id);
        }
        if (freshness.isVouchedFor(id, loop.platform.nanos())) {
            start.accept(shard);
        } else {
            loop.post(() -> pending.answer(shard.refusal()));
        }
        return null;
    }
}
