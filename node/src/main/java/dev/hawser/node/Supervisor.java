package dev.hawser.node;

import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.runtime.NodeThreads;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.storage.Store;
import java.io.IOException;
import java.io.SyncFailedException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Keeps one node running. All that a node holds in memory or in its index comes from its log, so after a damaged index or
 * an unexpected error it is started again, in this process. An {@link IOException} needs an operator, and ends it.
 * After a {@link SyncFailedException} nothing else may start it either: the cache may hold what the disk does not.
 */
public final class Supervisor implements AutoCloseable {
    private static final Duration SECOND_PAUSE = Duration.ofSeconds(1);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);
    /** A node that has run this long is restarted at once. */
    private static final Duration STEADY = Duration.ofMinutes(10);

    private final NodeConfig config;
    private final NodeThreads threads;
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final SigningKey ofFingerprint = SigningKey.generate(new SecureRandom());
    private volatile Node node;
    private long startedAt = System.nanoTime();
    private Duration pause = Duration.ZERO;

    /** Starts the node, on threads that the caller closes afterwards. */
    public Supervisor(NodeConfig config, NodeThreads threads) throws IOException {
        this.config = config;
        this.threads = threads;
        node = Node.start(config, threads, ofFingerprint);
        Thread.ofVirtual().name("hawser-supervisor").start(this::supervise);
    }

    /** The node as last started. */
    public Node node() {
        return node;
    }

    /** Completes after {@link #close}, or fails with a cause that a restart does not mend. */
    public CompletableFuture<Void> stopped() {
        return stopped.copy();
    }

    private void supervise() {
        try {
            while (!stopped.isDone()) {
                try {
                    node.stopped().get();
                    stopped.complete(null);
                } catch (ExecutionException failure) {
                    restartAfter(Objects.requireNonNull(failure.getCause()));
                }
            }
        } catch (IOException | InterruptedException | RuntimeException | Error e) {
            stopped.completeExceptionally(e);
        }
    }

    private void restartAfter(Throwable cause) throws IOException, InterruptedException {
        node.close();
        Store store = node.engine().store();
        if (store.health() == Store.Health.FAILED && !store.needsReopening()) {
            throw new SyncFailedException(store.trouble());
        }
        if (cause instanceof IOException needsAnOperator) {
            throw needsAnOperator;
        }
        if (System.nanoTime() - startedAt > STEADY.toNanos()) {
            pause = Duration.ZERO;
        }
        node.alarms().log("starting again in " + pause.toSeconds() + " s");
        Thread.sleep(pause);
        pause = Duration.ofNanos(Math.clamp(2 * pause.toNanos(), SECOND_PAUSE.toNanos(), LONGEST_PAUSE.toNanos()));
        synchronized (this) {
            if (!stopped.isDone()) {
                node = Node.start(config, threads, ofFingerprint);
                startedAt = System.nanoTime();
                if (!(cause instanceof FallBack.RestartException)) {
                    node.alarms().raise("this node has restarted itself, after: " + cause);
                }
            }
        }
    }

    /** Stops the node. A start that is under way is waited for. */
    @Override
    public synchronized void close() {
        stopped.complete(null);
        node.close();
    }
}
