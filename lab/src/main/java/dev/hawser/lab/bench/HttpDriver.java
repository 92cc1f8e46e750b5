package dev.hawser.lab.bench;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.cli.support.CliException;
import dev.hawser.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends requests over HTTPS to whichever node has a free connection. It knows no routes, and never retries. */
final class HttpDriver implements Driver, AutoCloseable {
    private static final int HANDSHAKES_AT_ONCE = 32;

    private final EventLoopGroup loops;
    private final List<HttpPool> pools;
    private final long timeoutNanos;
    private final int connections;

    HttpDriver(SslContext tls, Request greeting, int wantedThreads, Duration timeout, int connections) {
        this.connections = connections;
        int threads = Math.min(wantedThreads, connections);
        loops = Sockets.loops("bench-http", threads);
        pools = Stream.generate(() -> new HttpPool(loops.next(), tls, greeting)).limit(threads).toList();
        pools.forEach(HttpPool::start);
        timeoutNanos = timeout.toNanos();
    }

    /** Opens every connection beforehand, so that no handshake is measured. Some nodes may be down. */
    void connect(List<String> addresses) throws InterruptedException {
        Semaphore slots = new Semaphore(HANDSHAKES_AT_ONCE);
        AtomicBoolean anyOpened = new AtomicBoolean();
        AtomicReference<@Nullable String> lastFailure = new AtomicReference<>();
        int first = ThreadLocalRandom.current().nextInt(addresses.size());
        for (int i = 0; i < connections; i++) {
            slots.acquire();
            HttpPool pool = pools.get((int) ((long) i * pools.size() / connections));
            pool.keepConnected(addresses.get((first + i) % addresses.size())).whenComplete((_, failure) -> {
                if (failure == null) {
                    anyOpened.set(true);
                } else {
                    lastFailure.set(failure.getMessage());
                }
                slots.release();
            });
        }
        slots.acquire(HANDSHAKES_AT_ONCE);
        if (!anyOpened.get()) {
            throw CliException.failed("no node's HTTPS port can be reached: " + lastFailure.get());
        }
    }

    @Override
    public void send(Request request, Consumer<Reply> onReply) {
        pools.get(ThreadLocalRandom.current().nextInt(pools.size())).send(request, System.nanoTime() + timeoutNanos,
                onReply);
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
