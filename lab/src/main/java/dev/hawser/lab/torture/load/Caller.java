package dev.hawser.lab.torture.load;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.ClientOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Item;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.lab.torture.history.Seen;
import dev.hawser.lab.torture.history.StreamName;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Makes requests in each of the three ways, and records them with their replies. Thread-safe, and it blocks. */
public final class Caller implements AutoCloseable {
    record Answer(Call call, Reply reply) {}

    private static final Duration ATTEMPT_LIMIT = Duration.ofSeconds(4);
    /** As long as the Java client waits, and longer than a node takes to give up on a call that it passes on. */
    private static final Duration HTTPS_LIMIT = Duration.ofSeconds(10);
    private static final int READS_PER_NEWCOMER = 256;

    final Recorder recorder;
    final HawserClient client;
    private final Profile profile;
    private final DirectLinks direct;
    private final HttpLinks http;
    private final Map<Integer, NodeSpec> nodes = new ConcurrentHashMap<>();
    private final AtomicLong clientReads = new AtomicLong();
    /** When each call that is under way began, by its thread. */
    private final Map<Thread, Long> underWay = new ConcurrentHashMap<>();
    private final Set<String> seedsLeft = ConcurrentHashMap.newKeySet();
    private volatile List<Integer> ids = List.of();
    private volatile @Nullable HawserClient lateClient;

    public Caller(Profile profile, Recorder recorder) throws IOException, GeneralSecurityException {
        // Without the authority's secrets, a client checks its routes as a tenant's does.
        this.profile = profile.withKey(profile.key());
        this.recorder = recorder;
        seedsLeft.addAll(profile.seeds());
        http = new HttpLinks(profile);
        direct = new DirectLinks(profile);
        client = HawserClient.connect(this.profile);
    }

    /** Sets the nodes to send single attempts to, which should include removed ones that still run. */
    public void aimAt(List<NodeSpec> targets) {
        targets.forEach(node -> nodes.put(node.id(), node));
        ids = targets.stream().map(NodeSpec::id).toList();
    }

    /** The node may be gone from now on. Once every founding seed is, a new client could not find the cluster. */
    public void expectToLose(NodeSpec node) {
        seedsLeft.remove(node.client());
    }

    /** Returns once every call that began before then has ended. */
    public void awaitCallsBefore(long time) throws InterruptedException {
        while (underWay.values().stream().anyMatch(start -> start < time)) {
            Thread.sleep(10);
        }
    }

    /** Whether a load balancer would send it calls. */
    public boolean isReady(NodeSpec node) throws InterruptedException {
        return http.isReady(node, ATTEMPT_LIMIT);
    }

    /** From now on, half of the client's requests go through one that learns of every change of routes late. */
    public void addLateClient(Duration lag) {
        AtomicReference<Reply.Routes> routes = new AtomicReference<>(client.routes());
        HawserClient late = HawserClient.connect(profile,
                ClientOptions.defaults().withRoutes(() -> Objects.requireNonNull(routes.get())));
        lateClient = late;
        Executor later = CompletableFuture.delayedExecutor(lag.toMillis(), TimeUnit.MILLISECONDS);
        Thread.startVirtualThread(() -> {
            while (late.equals(lateClient)) {
                client.routesAsync().thenAcceptAsync(routes::set, later);
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            }
        });
    }

    /** From now on, HTTPS calls trust the {@code ca.pem} and {@code crl.pem} that are in the folder now. */
    public void renewHttpsTrust(Path trustFolder) throws IOException {
        http.renewTrust(trustFolder);
    }

    public boolean usesRevocationLists() {
        return http.usesRevocationLists();
    }

    int anyNode(RandomGenerator random) {
        List<Integer> known = ids;
        return known.get(random.nextInt(known.size()));
    }

    boolean knows(int node) {
        return nodes.containsKey(node);
    }

    /** Leaves the recording to its caller. */
    Answer ask(Call.Via via, int node, Request request) throws InterruptedException {
        long start = recorder.now();
        underWay.put(Thread.currentThread(), start);
        try {
            return answer(start, via, node, send(start, via, node, request));
        } finally {
            underWay.remove(Thread.currentThread());
        }
    }

    private Reply send(long start, Call.Via via, int node, Request request) throws InterruptedException {
        HawserClient late = lateClient;
        return switch (via) {
            case CLIENT -> request instanceof Request.Read && clientReads.incrementAndGet() % READS_PER_NEWCOMER == 0
                    && !seedsLeft.isEmpty()
                            ? askAsNewcomer(request)
                            : (late != null && start % 2 == 0 ? late : client).send(request).join();
            case DIRECT -> direct.send(Objects.requireNonNull(nodes.get(node)), request, ATTEMPT_LIMIT);
            case HTTP -> http.send(Objects.requireNonNull(nodes.get(node)), request, HTTPS_LIMIT);
        };
    }

    /** The same, through a client of the caller's own. */
    Answer askThrough(HawserClient own, Request request) {
        long start = recorder.now();
        return answer(start, Call.Via.CLIENT, 0, own.send(request).join());
    }

    /** A reply that has just come. */
    Answer answer(long start, Call.Via via, int node, Reply reply) {
        return new Answer(ended(start, via, node, reply instanceof Reply.Failure failure ? failure : null), reply);
    }

    /** Through a new client, which starts from the founding seeds, whatever has become of them. */
    private Reply askAsNewcomer(Request request) {
        try (HawserClient newcomer = HawserClient.connect(profile)) {
            return newcomer.send(request).join();
        }
    }

    /** A call that ends now. */
    Call ended(long start, Call.Via via, int node, Reply.@Nullable Failure failure) {
        return new Call(recorder.source(), start, recorder.now(), via, via == Call.Via.CLIENT ? 0 : node,
                failure == null ? Call.OK : failure.code().code(), failure == null ? null : failure.message());
    }

    Answer append(Call.Via via, int node, Request.Append request) throws InterruptedException {
        return record(request, ask(via, node, request));
    }

    Answer record(Request.Append request, Answer answer) {
        StreamName stream = new StreamName(request.tenant(), request.stream());
        List<Item> items = request.events().stream().map(Item::of).toList();
        long expected = request.expectedVersion();
        recorder.add(answer.reply() instanceof Reply.Appended done
                ? new Line.Append(answer.call(), stream, expected, items, done.version(), done.duplicate(),
                        done.duplicate() ? 0 : items.size() - done.written(), done.token())
                : new Line.Append(answer.call(), stream, expected, items, ((Reply.Failure) answer.reply()).version(),
                        false, 0, null));
        return answer;
    }

    Answer read(Call.Via via, int node, Request.Read request) throws InterruptedException {
        return record(request, ask(via, node, request));
    }

    Answer record(Request.Read request, Answer answer) {
        StreamName stream = new StreamName(request.tenant(), request.stream());
        recorder.add(new Line.Read(answer.call(), stream,
                new Line.Query(request.from(), request.limit(), request.backward(), request.token()),
                answer.reply() instanceof Reply.Page page
                        ? new Line.Page(page.events().stream().map(event -> Seen.of(event, stream)).toList(),
                                page.head(), page.next(), page.token())
                        : null));
        return answer;
    }

    @Override
    public void close() {
        HawserClient late = lateClient;
        lateClient = null;
        if (late != null) {
            late.close();
        }
        client.close();
        direct.close();
        http.close();
    }
}
