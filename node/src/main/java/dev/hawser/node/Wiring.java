package dev.hawser.node;

import dev.hawser.archive.store.ObjectStore;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.UnknownLevelException;
import dev.hawser.engine.Engine;
import dev.hawser.engine.liveness.Heartbeat;
import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.engine.loop.Platform;
import dev.hawser.engine.loop.Settings;
import dev.hawser.node.archive.ArchiveAccess;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.config.StartCounts;
import dev.hawser.node.peers.LinkHost;
import dev.hawser.node.peers.LinkSettings;
import dev.hawser.node.peers.PeerLinks;
import dev.hawser.node.runtime.BufferedRandom;
import dev.hawser.node.runtime.NodeThreads;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.message.EncodedMessage;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import dev.hawser.storage.Store;
import dev.hawser.stores.StandIn;
import dev.hawser.transport.Refusal;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins one engine to its threads, links and keys: each side sees the other through this. */
final class Wiring implements Platform, LinkHost {
    private static final long LEAST_SILENCE_MILLIS = 1500;
    private static final int TRACE_FRAMES = 6;

    final PeerLinks links;
    final Engine engine;
    final KeyRotation keyRotation;
    final ArchiveAccess archive;
    final RemovalAges removalAges = new RemovalAges(System::nanoTime);

    private final Node.Parts parts;
    private final Directory directory;
    private final Store store;
    private final SeatLog seats;
    private final StartCounts starts;
    private boolean putBack;
    private boolean startRecorded;
    private @Nullable OldKeySessions oldKeySessions;

    /** Binds the peer port and recovers the engine. Nothing runs until {@link #start}. */
    Wiring(Node.Parts parts, Directory directory, Store store) throws IOException {
        this.parts = parts;
        this.directory = directory;
        seats = new SeatLog(parts.config().node(), parts.alarms()::log);
        this.store = store;
        NodeConfig config = parts.config();
        NodeThreads threads = parts.threads();
        long failureMillis = config.failureTimeout().toMillis();
        Settings settings = Settings.of(config.node(), failureMillis, config.repairGrace().toMillis(),
                config.memoryBytes(), config.cores()).withLeaderRate(config.leaderRate())
                .withLocalRetention(config.localRetentionBytes());
        archive = new ArchiveAccess(directory, config.bundle().archiveCredentials(),
                config.bundle().formerArchiveCredentials());
        links = new PeerLinks(new LinkSettings(config.node(), random().nextLong(), config.listenPeer(), config.seeds(),
                settings.heartbeatMillis(), Math.max(LEAST_SILENCE_MILLIS, 3 * failureMillis),
                Math.clamp(config.memoryBytes() / 64, 1 << 20, 16 << 20)), this, parts.keys(), parts.trust(),
                threads.network(), threads.links(), threads.heartbeats());
        starts = new StartCounts(config.bundle().starts(), config.data());
        putBack = starts.dataIsOlder();
        boolean firstBoot = Files.exists(config.bundle().firstBoot()) && !Files.exists(config.bundle().started());
        try {
            engine = new Engine(settings, parts.keys().current().signer(), directory, store, this, firstBoot);
        } catch (RuntimeException e) {
            links.close();
            if (e instanceof UnknownLevelException) {
                throw new IOException(e.getMessage(), e);
            }
            throw e;
        }
        keyRotation = new KeyRotation(parts, links, engine);
    }

    void start(OldKeySessions sessions) throws IOException {
        oldKeySessions = sessions;
        log("starting at level " + directory.level() + ", from directory version " + directory.version() + ", with "
                + parts.config().data().toFile().getUsableSpace() / (1 << 20) + " MiB of disk free");
        seats.review(directory);
        removalAges.review(directory.topology());
        Path firstOrder = parts.config().bundle().firstOrder();
        if (directory.level() == Build.FIRST_LEVEL && Files.exists(firstOrder)) {
            engine.holdFirstOrders(
                    WireReader.whole(Files.readAllBytes(firstOrder), in -> in.list(Byte.MAX_VALUE, WireReader::bytes)));
        }
        keyRotation.directoryChanged();
        links.connect(directory.peersOf(parts.config().node()));
        links.start();
        parts.loop().start(this::step);
    }

    private long step() {
        long began = System.nanoTime();
        long nanos;
        try {
            nanos = engine.step();
        } catch (UnknownLevelException e) {
            // A restart does not mend it.
            throw new UncheckedIOException(new IOException(e.getMessage(), e));
        }
        parts.latencies().loopTurns().record(System.nanoTime() - began);
        if (store.health() == Store.Health.FAILED) {
            throw store.needsReopening()
                    ? new StoreFailedException(store.trouble())
                    : new UncheckedIOException(new IOException(store.trouble()));
        }
        links.resume();
        if (!startRecorded && engine.founded()) {
            startRecorded = true;
            parts.threads().keys().execute(this::forgetFirstBoot);
            if (!putBack) {
                caughtUp();
            }
        }
        return nanos;
    }

    @Override
    public boolean wasPutBack() {
        return putBack;
    }

    @Override
    public void caughtUp() {
        putBack = false;
        parts.threads().keys().execute(() -> {
            try {
                starts.count();
            } catch (IOException e) {
                log("cannot count this start: " + e.getMessage());
            }
        });
    }

    private void forgetFirstBoot() {
        Path marker = parts.config().bundle().firstBoot();
        Path started = parts.config().bundle().started();
        try {
            if (!Files.exists(started)) {
                PrivateFiles.replace(started, "This node has run before.\n");
            }
        } catch (IOException e) {
            // A node must be able to start on a full disk.
            log("cannot write " + started + ": " + e.getMessage());
        }
        try {
            if (Files.exists(marker)) {
                PrivateFiles.delete(marker);
            }
        } catch (IOException e) {
            // With the marker in place, a lost disk would pass for a new one.
            parts.died().accept(new IOException("cannot delete " + marker + "; the bundle must be writable", e));
        }
    }

    @Override
    public long nanos() {
        return parts.clock().nanos();
    }

    @Override
    public long steadyNanos() {
        return System.nanoTime();
    }

    @Override
    public long awakeNanos() {
        return parts.threads().awakeNanos();
    }

    @Override
    public long longPauses() {
        return parts.threads().longPauses();
    }

    @Override
    public long cpuNanos() {
        return StandIn.cpuNanosWithCalls();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public MachineLoad machineLoad() {
        return parts.threads().machineLoad();
    }

    @Override
    public RandomGenerator random() {
        return BufferedRandom.current();
    }

    @Override
    public void wake() {
        parts.loop().wake();
    }

    @Override
    public void offload(boolean bulk, Runnable task) {
        parts.threads().offload(bulk).execute(task);
    }

    @Override
    public void offloadLookup(Payer payer, Runnable task) {
        parts.threads().lookups(payer).execute(task);
    }

    @Override
    public void offload(Payer payer, Runnable task) {
        parts.threads().bulk(payer).execute(task);
    }

    @Override
    public @Nullable ObjectStore archive() {
        return archive.store();
    }

    @Override
    public @Nullable ObjectStore formerArchive() {
        return archive.former();
    }

    @Override
    public void offloadArchive(Runnable task) {
        parts.threads().archiveWork().execute(task);
    }

    @Override
    public void offloadUrgentArchive(Runnable task) {
        parts.threads().urgentArchiveWork().execute(task);
    }

    @Override
    public void sleep(long nanos) {
        LockSupport.parkNanos(nanos);
    }

    @Override
    public Runnable interrupter() {
        return Thread.currentThread()::interrupt;
    }

    @Override
    public void clearInterrupt() {
        var _ = Thread.interrupted();
    }

    @Override
    public boolean offloadArchive(Payer payer, Runnable task) {
        return parts.threads().offerArchiveRead(payer, task);
    }

    @Override
    public void send(int node, List<EncodedMessage> frame) {
        links.send(node, (out, splice) -> EncodedMessage.writeFrame(directory.cluster(), frame, out, splice));
    }

    @Override
    public boolean hasRoom(int node) {
        return links.hasRoom(node);
    }

    @Override
    public void connect(Map<Integer, String> peers) {
        links.connect(peers);
    }

    @Override
    public void keepDirectoryBase(byte[] base) throws IOException {
        PrivateFiles.replace(parts.config().bundle().directoryBase(), base);
    }

    @Override
    public void giveUpDirectory(LogPosition pin, long kept) throws IOException {
        FallBack.to(parts, pin, OptionalLong.of(kept));
    }

    @Override
    public @Nullable String setAside(String name, Stream<Entry> entries, Coverage removals) throws IOException {
        return SetAside.write(parts.config().data(), name, entries, removals);
    }

    @Override
    public String searched() throws IOException {
        return SetAside.searched(parts.config().data());
    }

    @Override
    public void noteSearched(String history) throws IOException {
        SetAside.noteSearched(parts.config().data(), history);
    }

    @Override
    public void directoryChanged() {
        seats.review(directory);
        removalAges.review(directory.topology());
        keyRotation.directoryChanged();
    }

    @Override
    public boolean isMovingCallers() {
        return oldKeySessions != null && oldKeySessions.areMoving();
    }

    @Override
    public void log(String message) {
        parts.alarms().log(message);
    }

    @Override
    public void mended(String alarm) {
        parts.alarms().clear(alarm);
    }

    @Override
    public void alarm(String message) {
        parts.alarms().raise(message);
    }

    @Override
    public void requestFailed(Throwable cause) {
        StackTraceElement[] trace = cause.getStackTrace();
        // The error's message may hold a tenant's text, and would make each alarm a new one.
        alarm("a request met an unexpected error, so this node hands its shards over for a while: "
                + cause.getClass().getName() + " at "
                + List.of(trace).subList(0, Math.min(trace.length, TRACE_FRAMES)));
    }

    @Override
    public void receive(Peer from, ByteBuffer frame) {
        engine.offer(from, frame);
    }

    @Override
    public boolean backlogged() {
        return engine.backlogged();
    }

    @Override
    public void linked(int node) {
        engine.linked(node);
    }

    @Override
    public byte[] heartbeat(int to) {
        return engine.failureDetector().heartbeat(to);
    }

    @Override
    public void heard(Peer from, ByteBuffer heartbeat) {
        engine.failureDetector().heard(from, heartbeat);
    }

    @Override
    public void lost(int node) {
        engine.failureDetector().lost(node);
    }

    @Override
    public int newestLevel() {
        return directory.build().newestLevel();
    }

    @Override
    public boolean isBelowThirdLevel(int peer) {
        Heartbeat heard = engine.failureDetector().of(peer);
        // A copy that is empty says nothing of the cluster's level.
        return directory.level() < Build.THIRD_LEVEL && heard != null && heard.directoryVersion() > 0
                && engine.failureDetector().holdsDirectoryOf(heard);
    }

    @Override
    public boolean enlisted() {
        return directory.topology().hasNode(parts.config().node());
    }

    @Override
    public void calledBy(Peer caller) {
        engine.calledBy(caller);
    }

    @Override
    public void twin(int node) {
        engine.failureDetector().clientAccess().sawTwin(node);
    }

    @Override
    public void refused(Refusal refusal) {
        parts.refusals().accept(refusal);
    }
}
