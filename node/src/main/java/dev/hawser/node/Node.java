package dev.hawser.node;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Clocks;
import dev.hawser.admin.Present;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.LeaseClock;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.ClientOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.engine.Engine;
import dev.hawser.engine.directory.DirectoryStart;
import dev.hawser.engine.liveness.WayRound;
import dev.hawser.engine.requests.DistantLags;
import dev.hawser.node.archive.ArchiveWatch;
import dev.hawser.node.archive.Seeding;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.config.NodeFiles;
import dev.hawser.node.http.HttpServer;
import dev.hawser.node.keys.KeyRing;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.node.operations.AdminOperations;
import dev.hawser.node.operations.Operations;
import dev.hawser.node.operations.ProofOperations;
import dev.hawser.node.runtime.Alarms;
import dev.hawser.node.runtime.EngineLoop;
import dev.hawser.node.runtime.LagWatch;
import dev.hawser.node.runtime.Latencies;
import dev.hawser.node.runtime.NativeEcdsa;
import dev.hawser.node.runtime.NodeContext;
import dev.hawser.node.runtime.NodeThreads;
import dev.hawser.node.runtime.RefusalCounts;
import dev.hawser.node.runtime.SlowRequests;
import dev.hawser.node.runtime.TrafficMeter;
import dev.hawser.pools.Footprint;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoreHost;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.FileDisk;
import dev.hawser.storage.impl.LogStore;
import dev.hawser.transport.Acceptor;
import dev.hawser.transport.ClientPort;
import dev.hawser.transport.ConnectionBuffers;
import dev.hawser.transport.Identity;
import dev.hawser.transport.OpenFiles;
import dev.hawser.transport.Protocol;
import dev.hawser.transport.Sockets;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** One running node: its store, engine, links and ports. Several can live in one process. */
public final class Node implements NodeContext, AutoCloseable {
    private static final int REVIEW_MINUTES = 4;

    /** What exists before the engine does. */
    record Parts(NodeConfig config, NodeThreads threads, EngineLoop loop, KeyRing keys, KnownTrust trust, Alarms alarms,
            RefusalCounts refusals, Latencies.OfNode latencies, LeaseClock clock, SigningKey ofFingerprint,
            Consumer<Throwable> died) {}

    private final Deque<AutoCloseable> closers = new ConcurrentLinkedDeque<>();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final Parts parts;
    private final ConnectionBuffers buffers;
    private final Wiring wiring;
    private final ArchiveWatch archive;
    private final TrafficMeter traffic;
    private final LagWatch lag;
    private final SlowRequests slowRequests;
    private final Operations operations;
    private final HawserClient client;

    static {
        NativeEcdsa.install();
    }

    /** Starts a node on threads that the caller closes, after the node. Throws an error for the operator if it cannot. */
    public static Node start(NodeConfig config, NodeThreads threads) throws IOException {
        return start(config, threads, Build.CURRENT);
    }

    /** For tests of upgrades: the node acts as one of another build. */
    public static Node start(NodeConfig config, NodeThreads threads, Build build) throws IOException {
        return new Node(config, threads, build, System::currentTimeMillis, SigningKey.generate(new SecureRandom()));
    }

    /** For tests of a suspended machine, whose wall clock gains on its monotonic one. */
    public static Node start(NodeConfig config, NodeThreads threads, LongSupplier wallMillis) throws IOException {
        return new Node(config, threads, Build.CURRENT, wallMillis, SigningKey.generate(new SecureRandom()));
    }

    /** For a process that restarts its node, which keeps its fingerprint. */
    static Node start(NodeConfig config, NodeThreads threads, SigningKey ofFingerprint) throws IOException {
        return new Node(config, threads, Build.CURRENT, System::currentTimeMillis, ofFingerprint);
    }

    private Node(NodeConfig config, NodeThreads threads, Build build, LongSupplier wallMillis, SigningKey ofFingerprint)
            throws IOException {
        Alarms alarms = new Alarms(config.node());
        try {
            NodeFiles.secure(config, alarms::raise);
            Bundle bundle = config.bundle();
            Genesis genesis = bundle.genesis(config.cluster());
            KnownTrust trust = new KnownTrust(bundle.keys(), config.cluster());
            KeyRing keys = new KeyRing(bundle.keys(), config.cluster(), config.node(), trust);
            parts = new Parts(config, threads, new EngineLoop(threads.engine(), this::died), keys, trust, alarms,
                    new RefusalCounts(), new Latencies.OfNode(), new LeaseClock(System::nanoTime, wallMillis),
                    ofFingerprint, this::died);
            buffers = new ConnectionBuffers(Pools.forNode(config.memoryBytes(), OpenFiles.ofProcess().connections()),
                    parts.refusals());
            Store store = openStore(parts);
            // The store's lock shows that no other process runs this bundle.
            keys.deleteLeftovers();
            FallBack.finish(bundle, config.cluster(), store);
            Directory directory = startDirectory(parts, genesis, build, store);
            FallBack fallBack = new FallBack(parts, directory, directory.version());
            wiring = new Wiring(parts, directory, store);
            onClose(threads::awaitKeyFiles);
            onClose(wiring.archive);
            onClose(parts.loop()::stop);
            onClose(wiring.links);
            // No node outlives a restore, and each that comes after one has its authority from the start.
            if (DirectoryStart.eraAuthorities(directory, store).anyMatch(trust::lacks)) {
                throw new IOException(
                        "the data folder " + config.data() + " is from a restore that this node is no part"
                                + " of, such as a drill; move it away, and start the node again with an empty one");
            }
            archive = new ArchiveWatch(wiring.engine, config.data(), alarms::log);
            traffic = new TrafficMeter(parts.latencies(), () -> Stream.of(ErrorCode.values())
                    .filter(code -> code.isPassing() && code != ErrorCode.MISROUTED)
                    .mapToLong(wiring.engine.counters()::refused).sum(), System::nanoTime);
            slowRequests = new SlowRequests(config.slowRequest(), System::nanoTime, alarms::log);
            operations = new Operations(wiring.engine, alarms, threads);
            wiring.keyRotation.register(operations);
            fallBack.register(operations);
            wiring.removalAges.register(operations);
            operations.registerForAdmins(Clocks.CALL,
                    (_, _) -> new Reply.Result(new WireWriter().number(wallMillis.getAsLong()).toBytes()),
                    Access.MONITOR);
            operations.registerForAdmins(Present.CALL,
                    (_, _) -> new Reply.Result(Present.answer(wiring.engine.directory(), wallMillis.getAsLong())),
                    Access.PROVISIONER);
            operations.registerForAdmins(AdminClient.PEER_HINTS, (_, call) -> {
                wiring.links.hint(call.body());
                return new Reply.Result(new byte[0]);
            });
            client = HawserClient.forwarding(config.cluster().toString(), () -> keys.current().dialPeer(),
                    new Forwarding(directory, trust.eraAuthorities()),
                    ClientOptions.defaults().withRoutes(directory::routes).withNearNode(config.node())
                            // The pools refuse first, and by tenant.
                            .withMemoryBytes(pools().get(Resource.BYTES).capacity()));
            onClose(client);
            HawserClient asNode = client.withKey("").withTimeout(DistantLags.PATIENCE);
            lag = new LagWatch(wiring.engine, (node, question) -> asNode.callAsync(node, DistantLags.CALL, question));
            onClose(lag);
            serve();
        } catch (IOException | RuntimeException e) {
            closeAll(alarms);
            throw e;
        }
    }

    private static Directory startDirectory(Parts node, Genesis genesis, Build build, Store store) throws IOException {
        Path base = node.config().bundle().directoryBase();
        Directory directory = DirectoryStart.of(genesis, build, node.trust().pinned().orElse(null),
                Files.exists(base) ? Files.readAllBytes(base) : null, store, node.alarms()::log);
        if (directory.version() == 0 && Files.exists(base)) {
            PrivateFiles.delete(base);
        }
        return directory;
    }

    private Store openStore(Parts node) throws IOException {
        NodeConfig config = node.config();
        Seeding.plant(config, node.alarms()::log);
        FileDisk disk = FileDisk.open(config.data(), node.latencies().syncs()::record);
        Store store = LogStore.open(disk, config.cluster(), config.node(),
                StoreSettings.forMemoryAndDisk(config.memoryBytes() / 2, disk.totalBytes()),
                new StoreHost(node.threads().logWriters(), node.threads().housekeeping(), node.loop()::wake));
        onClose(store);
        // With its genesis, a data folder can be verified on its own.
        Path copy = config.data().resolve("genesis");
        if (!Files.exists(copy) && store.health() == Store.Health.OK) {
            PrivateFiles.replace(copy, Files.readAllBytes(config.bundle().genesisFile()));
        }
        return store;
    }

    /** Opens the ports. Operations are registered first, so that no caller finds one missing. */
    private void serve() throws IOException {
        AdminOperations.register(this, operations());
        ProofOperations.register(operations, engine(), client);
        operations.registerForNodes(DistantLags.CALL, (asker, question) -> new Reply.Result(
                Operations.inTurn(Limits.PAGE_BYTES, () -> engine().positionLags().answer(asker, question))));
        NodeConfig config = config();
        ClientPort port = new ClientPort(this::handlerFor, buffers, refusals());
        // The port bounds its own connections, by who pays for them.
        onClose(new Acceptor(threads().network(), "clients", config.listenClient(), () -> keys().acceptClient(),
                Integer.MAX_VALUE, secured -> admit(secured, port), refusals()));
        onClose(new HttpServer(this));
        onClose(new ClientPortProbes(config.node(), engine(), threads().network().next(), () -> keys().dialPeer(),
                config.failureTimeout()));
        OldKeySessions old = new OldKeySessions(port, () -> keys().rank(), () -> parts.trust().keyFloor(config.node()),
                threads()::machineLoad, parts.clock(), threads().network().next());
        onClose(old);
        wiring.start(old);
        onClose(wiring.keyRotation.inquireWhenOutOfTouch());
        Future<?> reviews = threads().heartbeats().scheduleWithFixedDelay(wiring.keyRotation::review, 0, REVIEW_MINUTES,
                TimeUnit.MINUTES);
        onClose(() -> reviews.cancel(false));
        repeat(archive::tick, ArchiveWatch.TICK_SECONDS);
        repeat(traffic::tick, TrafficMeter.TICK_SECONDS);
        repeat(lag::tick, LagWatch.TICK_SECONDS);
    }

    private void repeat(Runnable task, long seconds) {
        Future<?> repeats = threads().heartbeats().scheduleWithFixedDelay(task, seconds, seconds, TimeUnit.SECONDS);
        onClose(() -> repeats.cancel(false));
    }

    private ClientPort.Handler handlerFor(Sockets.Secured secured) {
        PassFilter.Inside inside = dispatcher(() -> parts.trust().showsAuthority(secured.chain()));
        long shown = Objects.requireNonNull(secured.local()).rank();
        PassFilter filter = new PassFilter(engine().directory(), secured.local(), (request, reservation, reply) -> {
            // Its thief may have collected passes. A node that has no other key must still be reached, to enrol it.
            if (shown < keys().rank() && engine().directory().isRetired(config().node(), shown)) {
                reply.accept(Reply.Failure.of(ErrorCode.UNAVAILABLE,
                        "this connection was opened under a key that is retired; connect again"));
            } else {
                inside.handle(request, reservation, reply);
            }
        });
        Identity caller = secured.remote();
        return caller.role() == Identity.Role.NODE ? operations.servingNode(caller.node(), filter) : filter;
    }

    private void admit(Sockets.Secured secured, ClientPort port) {
        if (!Protocol.CLIENT.isAgreedOn(secured.channel())) {
            alarms().refusedOldClient(secured.channel().remoteAddress());
        }
        wiring.keyRotation.relays.admit(secured, port::serve);
    }

    @Override
    public void handle(Request request, Consumer<Reply> reply) {
        new PassFilter(engine().directory(), null, dispatcher(() -> false)).handle(request, pools(), reply);
    }

    @Override
    public void forward(Request request, BiConsumer<Request, Consumer<Reply>> sender, Consumer<Reply> reply) {
        new PassFilter(engine().directory(), null, (admitted, reservation, answer) -> {
            long page = Footprint.expectedReply(admitted);
            if (wiring.keyRotation.isCopyOutdated()) {
                answer.accept(Reply.Failure.of(ErrorCode.UNAVAILABLE,
                        "this node's directory is too old to tell which nodes to believe; call another node"));
            } else if ((page <= Reservation.SMALL_BYTES || !reservation.isPayerOutOfMemory())
                    && reservation.add(Resource.BYTES, page)) {
                sender.accept(admitted, answer);
            } else {
                answer.accept(reservation.refusal(Resource.BYTES));
            }
        }).handle(request, pools(), reply);
    }

    private PassFilter.Inside dispatcher(BooleanSupplier holdsAuthority) {
        return (request, reservation, reply) -> {
            switch (request) {
                case Request.Write _ -> wiring.engine.handle(request, reservation,
                        slowRequests.time(request, latencies().appends(), reply));
                case Request.Read _ ->
                    wiring.engine.handle(request, reservation, slowRequests.time(request, latencies().reads(), reply));
                case Request.Call call -> operations.handle(call, holdsAuthority, reservation, reply);
                case Request.AskTunnel tunnel -> reply.accept(wayTo(tunnel.node()));
                case Request.OpenTunnel tunnel -> reply.accept(wayTo(tunnel.node()));
                default -> wiring.engine.handle(request, reservation, reply);
            }
        };
    }

    private Reply wayTo(int node) {
        return WayRound.to(node, engine().failureDetector(), engine().directory().topology());
    }

    @Override
    public NodeConfig config() {
        return parts.config();
    }

    @Override
    public Engine engine() {
        return wiring.engine;
    }

    @Override
    public Pools pools() {
        return buffers.pools();
    }

    @Override
    public ConnectionBuffers buffers() {
        return buffers;
    }

    @Override
    public ArchiveWatch archive() {
        return archive;
    }

    public Operations operations() {
        return operations;
    }

    @Override
    public HawserClient client() {
        return client;
    }

    @Override
    public NodeKeys keys() {
        return parts.keys().current();
    }

    @Override
    public boolean isKeyRetired() {
        return wiring.keyRotation.isKeyRetired();
    }

    @Override
    public String trustTrouble() {
        return wiring.keyRotation.trustTrouble();
    }

    @Override
    public NodeThreads threads() {
        return parts.threads();
    }

    @Override
    public RefusalCounts refusals() {
        return parts.refusals();
    }

    @Override
    public Latencies.OfNode latencies() {
        return parts.latencies();
    }

    @Override
    public LagWatch lag() {
        return lag;
    }

    @Override
    public TrafficMeter traffic() {
        return traffic;
    }

    @Override
    public SlowRequests slowRequests() {
        return slowRequests;
    }

    @Override
    public Alarms alarms() {
        return parts.alarms();
    }

    /** The peers that this node has a link to, and the rank of the key that each showed. */
    public Map<Integer, Long> linked() {
        return wiring.links.linked();
    }

    /** Completes after {@link #close}, or fails with the cause as soon as the node can no longer work. */
    public CompletableFuture<Void> stopped() {
        return stopped.copy();
    }

    /** Has something closed with the node, before all that was added earlier. */
    public void onClose(AutoCloseable resource) {
        closers.push(resource);
    }

    private void died(Throwable cause) {
        Throwable reported = cause instanceof UncheckedIOException io ? io.getCause() : cause;
        if (!(reported instanceof IOException || reported instanceof StoreFailedException
                || reported instanceof FallBack.RestartException)) {
            cause.printStackTrace();
        }
        if (reported instanceof FallBack.RestartException) {
            alarms().log("restarting, since " + reported.getMessage());
        } else {
            alarms().raise("stopping: " + (reported instanceof IOException ? reported.getMessage() : reported));
        }
        // Closing waits for the threads that report deaths. Closed links start the failover at once.
        Thread.ofPlatform().name("hawser-stop").daemon().start(() -> {
            stopped.completeExceptionally(Objects.requireNonNull(reported));
            close();
        });
    }

    /** Stops the node. Call it from a thread that is not one of the node's. */
    @Override
    public void close() {
        closeAll(alarms());
        stopped.complete(null);
    }

    private synchronized void closeAll(Alarms alarms) {
        for (AutoCloseable next = closers.poll(); next != null; next = closers.poll()) {
            try {
                next.close();
            } catch (Exception e) {
                alarms.raise("while stopping: " + e);
            }
        }
    }
}
