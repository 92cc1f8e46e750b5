package dev.hawser.node.runtime;

import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.pools.Payer;
import dev.hawser.transport.Sockets;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** The threads that serve one node, or all the nodes of a process. Each starts when it is first needed. */
public final class NodeThreads implements AutoCloseable {
    private static final int IDLE_SECONDS = 10;
    private static final long KEY_FILES_SECONDS = 5;
    /** With so many, the compiler finds a core that the node does not need. */
    private static final int ROOMY_CORES = 8;
    /** They mostly wait: a read of S3 takes 100 to 200 ms. */
    private static final int ARCHIVE_READERS = 16;
    /** So do these, each for one small read of the disk. */
    private static final int LOOKUP_THREADS = 16;
    /** More than a node's jobs that can run at once, so that none waits for another's call to the store. */
    private static final int ARCHIVE_WORKERS = 52;
    private static final int ARCHIVE_READS_EACH = 1024;

    private final EventLoopGroup network;
    private final EventLoopGroup links;
    private final EventLoopGroup heartbeats = Sockets.loops("hawser-pulse", 1);
    private final EventLoopGroup engines;
    private final ExecutorService logWriters;
    private final ExecutorService housekeeping;
    private final ExecutorService reads;
    private final Executor groupedReads;
    private final ExecutorService lookups = pool("hawser-lookup", LOOKUP_THREADS);
    private final FairExecutor lookupsInTurns = new FairExecutor(lookups, LOOKUP_THREADS);
    private final ExecutorService bulk;
    private final FairExecutor bulkInTurns;
    private final ExecutorService archiveWork;
    private final ExecutorService urgentArchiveWork = pool("hawser-archive-urgent", ARCHIVE_WORKERS);
    private final ExecutorService archiveReads = pool("hawser-archive-read", ARCHIVE_READERS);
    private final FairExecutor archiveReadsInTurns = new FairExecutor(archiveReads, ARCHIVE_READERS);
    private final ExecutorService keys = pool("hawser-keys", 1);
    private final CpuMeter cpuMeter;
    private final PauseMeter pauseMeter;
    private volatile boolean closed;

    /** {@code engineThreads} may be 0, which runs engines on the network's threads and saves waking another. */
    private NodeThreads(int networkThreads, int engineThreads, int cores, int nodes, Duration failureTimeout,
            List<Path> compilers) {
        cpuMeter = new CpuMeter(Path.of("/"), compilers);
        pauseMeter = new PauseMeter(failureTimeout);
        // A writer spends its time waiting for a sync, so writers are not limited to the cores.
        logWriters = pool("hawser-log", Math.min(nodes, 64));
        housekeeping = pool("hawser-store", Math.min(nodes, cores));
        archiveWork = pool(LowPriority.of(new DefaultThreadFactory("hawser-archive", true)), ARCHIVE_WORKERS);
        network = Sockets.loops("hawser-net", networkThreads);
        // A replica set's four links do not share an odd number evenly.
        int linkThreads = engineThreads == 0 ? 0 : networkThreads / 2 * 2;
        links = linkThreads == 0 ? network : Sockets.loops("hawser-link", linkThreads);
        engines = engineThreads == 0 ? network : Sockets.loops("hawser-engine", engineThreads);
        reads = pool("hawser-read", Math.clamp(cores, 2, 8));
        groupedReads = new BatchingExecutor(reads);
        int bulkThreads = Math.clamp(cores, 2, 12);
        bulk = pool("hawser-bulk", bulkThreads);
        bulkInTurns = new FairExecutor(bulk, bulkThreads, new ScanPace(cpuMeter::load, heartbeats));
        var _ = heartbeats.scheduleWithFixedDelay(() -> cpuMeter.sample(System.nanoTime()), 0, CpuMeter.PERIOD_MILLIS,
                TimeUnit.MILLISECONDS);
        var _ = heartbeats.scheduleWithFixedDelay(pauseMeter::beat, 0, pauseMeter.periodNanos, TimeUnit.NANOSECONDS);
    }

    /** For a node that has the process to itself. */
    public static NodeThreads forOneNode(int networkThreads, Duration failureTimeout) {
        int cores = Runtime.getRuntime().availableProcessors();
        List<Path> compilers = cores < ROOMY_CORES ? LowPriority.lowerOptimisingCompiler() : List.of();
        return new NodeThreads(networkThreads, cores > 1 ? 1 : 0, cores, 1, failureTimeout, compilers);
    }

    /** For several nodes in one process. They share threads, and nothing that they have verified. */
    public static NodeThreads shared(int nodes) {
        int cores = Runtime.getRuntime().availableProcessors();
        return new NodeThreads(Math.clamp(nodes, 1, cores), 0, cores, nodes, Duration.ZERO, List.of());
    }

    /** Completes with the cause if an event loop ends before {@link #close}, which leaves its sockets deaf for good. */
    public CompletableFuture<String> death() {
        CompletableFuture<String> death = new CompletableFuture<>();
        for (EventLoopGroup group : List.of(engines, network, links, heartbeats)) {
            group.forEach(loop -> loop.terminationFuture().addListener(end -> {
                if (!closed) {
                    death.complete(String.valueOf(end.cause()));
                }
            }));
        }
        return death;
    }

    /** For clients' sockets, and all handshakes. Nothing that runs here may block. */
    public EventLoopGroup network() {
        return network;
    }

    /** For peers' data channels, so that no client or unauthenticated connection delays a commit. */
    public EventLoopGroup links() {
        return links;
    }

    public EventLoop heartbeats() {
        return heartbeats.next();
    }

    public MachineLoad machineLoad() {
        return cpuMeter.load();
    }

    public long awakeNanos() {
        return pauseMeter.awakeNanos();
    }

    public long longPauses() {
        return pauseMeter.longPauses();
    }

    public EventLoop engine() {
        return engines.next();
    }

    /** For work that waits for the disk. Bulk work has threads of its own, so that it delays nothing else. */
    public Executor offload(boolean isBulk) {
        return isBulk ? bulk : groupedReads;
    }

    /** For what a caller's write must read first. Payers take turns. */
    public Executor lookups(Payer payer) {
        return task -> lookupsInTurns.execute(payer, task);
    }

    /** For bulk work that a caller has asked for. Payers take turns. */
    public Executor bulk(Payer payer) {
        return task -> bulkInTurns.execute(payer, task);
    }

    /** For a node's own calls to the archive, which may be slow. */
    public Executor archiveWork() {
        return archiveWork;
    }

    /** The same at the node's own priority. A thread that has given way cannot take that back, and gives way to other programs too. */
    public Executor urgentArchiveWork() {
        return urgentArchiveWork;
    }

    /** Payers take turns. Returns false, and drops the read, if this one has too many waiting. */
    public boolean offerArchiveRead(Payer payer, Runnable read) {
        return archiveReadsInTurns.offer(payer, read, ARCHIVE_READS_EACH);
    }

    public Executor logWriters() {
        return logWriters;
    }

    public Executor housekeeping() {
        return housekeeping;
    }

    /** For the files of a bundle. */
    public Executor keys() {
        return keys;
    }

    /** Waits for the writes to bundles that are under way, which must not outlast their node's lock on its data folder. */
    public void awaitKeyFiles() throws InterruptedException, ExecutionException, TimeoutException {
        if (!keys.isShutdown()) {
            keys.submit(() -> {}).get(KEY_FILES_SECONDS, TimeUnit.SECONDS);
        }
    }

    @Override
    public void close() {
        closed = true;
        // A store that hangs must not keep the node from stopping.
        Stream.of(archiveWork, urgentArchiveWork, archiveReads).forEach(ExecutorService::shutdownNow);
        Stream.of(logWriters, housekeeping, reads, lookups, bulk, keys).forEach(ExecutorService::close);
        Stream.of(engines, network, links, heartbeats).map(group -> group.shutdownGracefully(0, 2, TimeUnit.SECONDS))
                .toList()
                .forEach(io.netty.util.concurrent.Future::awaitUninterruptibly);
    }

    private static ExecutorService pool(String name, int threads) {
        return pool(new DefaultThreadFactory(name, true), threads);
    }

    private static ExecutorService pool(ThreadFactory factory, int threads) {
        // The queue is bounded by its callers: every task belongs to an admitted request or a windowed copy.
        ThreadPoolExecutor pool = new ThreadPoolExecutor(threads, threads, IDLE_SECONDS, TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(), factory,
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
