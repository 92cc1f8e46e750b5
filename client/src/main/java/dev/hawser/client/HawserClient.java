package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.Retirements;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import dev.hawser.protocol.trust.ClusterMap;
import io.netty.handler.ssl.SslContext;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a Hawser cluster. It is thread-safe: make one and share it.
 *
 * <p>Every operation has an asynchronous form, whose future fails with a {@link HawserException}, and a blocking form,
 * which throws it. Futures complete on the client's I/O threads, so what depends on them must not block. A call
 * copies the lists and arrays that it is given, so they can be used again as soon as it returns.
 *
 * <p>The client finds leaders and retries by itself until the deadline. A failed append wrote nothing, unless the
 * failure is an {@link OutcomeUnknownException}.
 */
public final class HawserClient implements AutoCloseable {
    private final IoThreadGroup ioThreads;
    private final ClientThreads scheduler;
    private final String key;
    private final long timeoutNanos;
    private final int node;
    private final PageEnds pageEnds;

    private HawserClient(IoThreadGroup ioThreads, ClientThreads scheduler, PageEnds pageEnds, String key,
            long timeoutNanos, int node) {
        this.ioThreads = ioThreads;
        this.scheduler = scheduler;
        this.key = key;
        this.timeoutNanos = timeoutNanos;
        this.node = node;
        this.pageEnds = pageEnds;
    }

    public static HawserClient connect(Profile profile) {
        return connect(profile, ClientOptions.defaults());
    }

    /** Returns at once: each node is dialled when a request first needs it. */
    public static HawserClient connect(Profile profile, ClientOptions options) {
        SslContext tls = profile.tls();
        return over(() -> new NettyIo(() -> tls), profile.cluster(), profile.seeds(), profile.retirements(), options)
                .withKey(profile.key());
    }

    /**
     * A client with no credential and no seeds, for a server that passes on its callers' requests with {@link #send}.
     *
     * @param tls asked for each new connection, so that certificates can change
     * @param options must name a source of routes
     */
    public static HawserClient forwarding(String cluster, Supplier<SslContext> tls, ForwardingServer server,
            ClientOptions options) {
        if (options.routes() == null) {
            throw new IllegalArgumentException(
                    "a forwarding client has no seeds, so it needs ClientOptions.withRoutes");
        }
        Shared shared = new Shared(cluster, List.of(), server.known(), options, new Locations(server::locate));
        return start(new IoThreadGroup(shared, () -> new NettyIo(tls), server::routesProof), options);
    }

    /** For the simulator: a client with no credential, each of whose threads is taken from {@code threads}. */
    public static HawserClient over(Supplier<Io> threads, String cluster, List<String> seeds, Retirements known,
            ClientOptions options) {
        Shared shared = new Shared(cluster, seeds, known, options, new Locations((key, tenant) -> null));
        return start(new IoThreadGroup(shared, threads, null), options);
    }

    private static HawserClient start(IoThreadGroup ioThreads, ClientOptions options) {
        return new HawserClient(ioThreads, new ClientThreads(ioThreads::onIoThread, ioThreads::isLinkBusy),
                new PageEnds(), "",
                options.timeout().toNanos(), 0);
    }

    /** The cluster's id, in hex. */
    public String cluster() {
        return ioThreads.cluster();
    }

    /** The credential that this client puts in its requests. */
    public String key() {
        return key;
    }

    /** The threads on which this client's feeds run. */
    public Scheduler scheduler() {
        return scheduler;
    }

    /** A view that shares this client's connections, under another credential. */
    public HawserClient withKey(String credential) {
        return new HawserClient(ioThreads, scheduler, pageEnds, credential, timeoutNanos, node);
    }

    /** A view that shares this client's connections, with another deadline for each call. */
    public HawserClient withTimeout(Duration timeout) {
        return new HawserClient(ioThreads, scheduler, pageEnds, key, ClientOptions.checkTimeout(timeout).toNanos(),
                node);
    }

    /** A view whose requests go to one node only, and report that node's refusal. With 0, any node may serve. */
    public HawserClient atNode(int id) {
        return new HawserClient(ioThreads, scheduler, pageEnds, key, timeoutNanos, id);
    }

    /** Appends the events to a stream, all or none. Repeating them returns the first result. */
    public Reply.Appended append(String tenant, String stream, List<Event> events) {
        return append(tenant, stream, Request.Append.ANY_VERSION, events);
    }

    /** Appends only if the stream is at {@code expectedVersion}, which is 0 for an empty stream. */
    public Reply.Appended append(String tenant, String stream, long expectedVersion, List<Event> events) {
        return await(() -> appendAsync(tenant, stream, expectedVersion, events), ErrorCode.OUTCOME_UNKNOWN);
    }

    public CompletableFuture<Reply.Appended> appendAsync(String tenant, String stream, List<Event> events) {
        return appendAsync(tenant, stream, Request.Append.ANY_VERSION, events);
    }

    public CompletableFuture<Reply.Appended> appendAsync(String tenant, String stream, long expectedVersion,
            List<Event> events) {
        return ask(new Request.Append(key, tenant, stream, expectedVersion, events), Reply.Appended.class);
    }

    /**
     * Appends to up to 100 streams of one shard, all or none. Repeating the call returns the first result. It throws
     * {@link VersionConflictException} unless every stream is at its expected version, also those that it only
     * {@linkplain StreamAppend#check checks}.
     */
    public Reply.Atomic appendAtomic(String tenant, List<StreamAppend> appends) {
        return await(() -> appendAtomicAsync(tenant, appends), ErrorCode.OUTCOME_UNKNOWN);
    }

    public CompletableFuture<Reply.Atomic> appendAtomicAsync(String tenant, List<StreamAppend> appends) {
        return ask(new Request.Atomic(key, tenant, appends), Reply.Atomic.class);
    }

    /**
     * Makes up to 1,000 independent appends, on any of a tenant's shards, and returns a result for each. An append is
     * written only after the earlier ones to its stream, so what follows a failure there is {@code SKIPPED}. Send again
     * those that did not succeed, in their order. This throws only if the call fails as a whole.
     */
    public Reply.Batch appendBatch(String tenant, List<StreamAppend> appends) {
        return await(() -> appendBatchAsync(tenant, appends), ErrorCode.OUTCOME_UNKNOWN);
    }

    public CompletableFuture<Reply.Batch> appendBatchAsync(String tenant, List<StreamAppend> appends) {
        return ask(new Request.Batch(key, tenant, appends), Reply.Batch.class);
    }

    /** Erases a stream for good. It takes a credential that may erase, and is safe to repeat. */
    public Reply.Erased erase(String tenant, String stream) {
        return await(() -> eraseAsync(tenant, stream), ErrorCode.OUTCOME_UNKNOWN);
    }

    public CompletableFuture<Reply.Erased> eraseAsync(String tenant, String stream) {
        return ask(new Request.Erase(key, tenant, stream), Reply.Erased.class);
    }

    /** Reads one page of a stream from any replica. {@link ReadOptions#after} gives the next. */
    public Reply.Page read(String tenant, String stream, ReadOptions options) {
        return await(() -> readAsync(tenant, stream, options), ErrorCode.UNAVAILABLE);
    }

    public CompletableFuture<Reply.Page> readAsync(String tenant, String stream, ReadOptions options) {
        return ask(new Request.Read(key, tenant, stream, options.from(), options.limit(), options.descending(),
                options.token()), Reply.Page.class);
    }

    /** The stream's event with this id, if it has one. The answer is linearizable. */
    public Optional<StoredEvent> event(String tenant, String stream, String id) {
        return event(tenant, stream, id, null);
    }

    /** With a token, any replica answers once it has that write. */
    public Optional<StoredEvent> event(String tenant, String stream, String id, @Nullable String token) {
        return await(() -> eventAsync(tenant, stream, id, token), ErrorCode.UNAVAILABLE);
    }

    public CompletableFuture<Optional<StoredEvent>> eventAsync(String tenant, String stream, String id,
            @Nullable String token) {
        return ask(Request.Read.byId(key, tenant, stream, Objects.requireNonNull(id), token), Reply.Page.class,
                page -> page.events().stream().findFirst());
    }

    /**
     * The pages of a stream as it stood when the first was read, fetched several at a time. For one thread.
     *
     * @param options where to start, and the most events in a page
     * @param most the most events in all
     */
    public Iterable<Reply.Page> scan(String tenant, String stream, ReadOptions options, long most) {
        return () -> new Scan(range -> readAsync(tenant, stream, range),
                page -> await(() -> page, ErrorCode.UNAVAILABLE), options, most);
    }

    /**
     * Reads one shard's events after an index, in log order. Saves of positions are left out, so a page may have none.
     *
     * @param tenant null for every tenant, which takes a credential for all of them
     * @param stream null for every stream
     * @param after 0, or a page's {@code through}. Only this client knows which history that was read in, so keep a cursor instead across
     *     restarts: any other index gets {@code LOST_IN_RESTORE} past the cut of a restore or a recovery.
     * @param wait how long to wait if there are none, on top of the timeout; with zero the read is linearizable
     */
    public Reply.FeedPage feed(@Nullable String tenant, @Nullable String stream, int shard, long after, int limit,
            Duration wait) {
        return await(() -> feedAsync(tenant, stream, shard, after, limit, wait), ErrorCode.UNAVAILABLE);
    }

    public CompletableFuture<Reply.FeedPage> feedAsync(@Nullable String tenant, @Nullable String stream, int shard,
            long after, int limit, Duration wait) {
        int waitMillis = (int) Math.min(wait.toMillis(), Integer.MAX_VALUE);
        PageEnds.End from = new PageEnds.End(tenant, stream, shard, after);
        return ask(new Request.Feed(key, tenant, stream, shard, after, limit, waitMillis, pageEnds.at(from)),
                Reply.FeedPage.class,
                reply -> pageEnds.note(from, reply),
                page -> page.part(place -> !page.events().get(place).stream().startsWith(Limits.RESERVED_PREFIX), 0,
                        page.through(), page.more()));
    }

    /**
     * Lists a page of a tenant's streams, without reading their events.
     *
     * @param prefix empty for every stream
     * @param after null for the first page, and then the last page's {@link StreamList#next()}
     */
    public StreamList streams(String tenant, String prefix, @Nullable String after, int limit) {
        return await(() -> streamsAsync(tenant, prefix, after, limit), ErrorCode.UNAVAILABLE);
    }

    public CompletableFuture<StreamList> streamsAsync(String tenant, String prefix, @Nullable String after, int limit) {
        return StreamList.fetch(this::send, key, tenant, prefix, after, limit);
    }

    /** How many events and bytes the tenant has appended, and how many are stored. */
    public TenantUsage usage(String tenant) {
        return await(() -> usageAsync(tenant), ErrorCode.UNAVAILABLE);
    }

    public CompletableFuture<TenantUsage> usageAsync(String tenant) {
        return TenantUsage.fetch(this::send, key, tenant);
    }

    /** Asks where a tenant lives. Appends and reads do this for themselves, once for each tenant. */
    public ShardRange locate(String tenant) {
        return await(() -> locateAsync(tenant), ErrorCode.UNAVAILABLE);
    }

    public CompletableFuture<ShardRange> locateAsync(String tenant) {
        return ask(new Request.Locate(key, tenant), Reply.Located.class, Reply.Located::shards);
    }

    /** Asks for the cluster's nodes and each shard's members. */
    public Reply.Routes routes() {
        return await(this::routesAsync, ErrorCode.UNAVAILABLE);
    }

    public CompletableFuture<Reply.Routes> routesAsync() {
        return ask(new Request.Routes(key), Reply.Routes.class);
    }

    /** For the admin commands: the latest map that has been proved to this client, or null before the first. */
    public @Nullable ClusterMap provenMap() {
        return ioThreads.provenMap();
    }

    /** Proof, as JSON, that the event with this version was committed. {@code hawser verify} checks it offline. */
    public String receipt(String tenant, String stream, long version) {
        return receipt(Request.Call.receipt(key, tenant, stream, version, null));
    }

    public String receipt(String tenant, String stream, String eventId) {
        return receipt(Request.Call.receipt(key, tenant, stream, 0, eventId));
    }

    private String receipt(Request.Call request) {
        return new String(call(0, request.operation(), request.body()), StandardCharsets.UTF_8);
    }

    /**
     * Runs a named operation at one node, or with 0 at whichever takes it. An operation that may have run is never
     * sent again, unless it is a {@linkplain Request.Call#isQuery() query}: its outcome is then unknown.
     */
    public byte[] call(int at, String operation, byte[] body) {
        return await(() -> callAsync(at, operation, body), ErrorCode.OUTCOME_UNKNOWN);
    }

    public CompletableFuture<byte[]> callAsync(int at, String operation, byte[] body) {
        return atNode(at).ask(new Request.Call(key, operation, body), Reply.Result.class, Reply.Result::body);
    }

    /** Routes a request that carries its own credential. The future never fails: a refusal is a reply. */
    public CompletableFuture<Reply> send(Request request) {
        CompletableFuture<Reply> result = scheduler.newFuture();
        send(request, result::complete);
        return result;
    }

    /** The cheapest form. {@code onReply} runs exactly once: on an I/O thread, or here if the request is refused. */
    public void send(Request request, Consumer<Reply> onReply) {
        ioThreads.send(request, false, false, node, timeoutNanos, onReply);
    }

    /** The same, but a duplicate that this call's own earlier attempt may have written is an unknown outcome. */
    public void sendStrictly(Request request, Consumer<Reply> onReply) {
        ioThreads.send(request, false, true, node, timeoutNanos, onReply);
    }

    /** For an append whose JSON has been checked, and whose list and arrays nobody will change. */
    void sendParsed(Request request, Consumer<Reply> onReply) {
        ioThreads.send(request, true, false, node, timeoutNanos, onReply);
    }

    /** Fails the calls in progress, ends the followers and closes the connections, for every view of this client. */
    @Override
    public void close() {
        ioThreads.close();
        scheduler.close();
    }

    private <R extends Reply> CompletableFuture<R> ask(Request request, Class<R> type) {
        return ask(request, type, reply -> reply);
    }

    private <R extends Reply, T> CompletableFuture<T> ask(Request request, Class<R> type, Function<R, T> value) {
        return ask(request, type, reply -> {}, value);
    }

    private <R extends Reply, T> CompletableFuture<T> ask(Request request, Class<R> type, Consumer<Reply> first,
            Function<R, T> value) {
        CompletableFuture<T> result = scheduler.newFuture();
        send(request, reply -> {
            first.accept(reply);
            if (reply instanceof Reply.Failure failure) {
                result.completeExceptionally(HawserException.of(failure));
            } else {
                result.complete(value.apply(type.cast(reply)));
            }
        });
        return result;
    }

    private <T> T await(Supplier<CompletableFuture<T>> start, ErrorCode ifInterrupted) {
        scheduler.requireMayBlock();
        try {
            return start.get().get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw HawserException.of(Reply.Failure.of(ifInterrupted, "interrupted while waiting for the answer"));
        } catch (ExecutionException e) {
            // Made again here, so that the stack trace is the caller's.
            throw HawserException.of(((HawserException) Objects.requireNonNull(e.getCause())).failure());
        }
    }
}
