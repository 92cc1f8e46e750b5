package dev.hawser.transport;

import dev.hawser.pools.Payer;
import dev.hawser.pools.RoundRobin;
import java.util.function.Consumer;

/**
 * Holds back one connection's large replies until the socket has taken those before them. A small reply then never
 * waits behind a backlog, and tenants that share the connection take turns. Thread-safe.
 */
final class ReplyQueue<T> {
    static final int WINDOW_BYTES = 256 << 10;

    private record Waiting<T>(T reply, long bytes) {}

    private final RoundRobin<Waiting<T>> waiting = new RoundRobin<>();
    private final Consumer<T> send;
    private long underWay;
    private boolean closed;

    ReplyQueue(Consumer<T> send) {
        this.send = send;
    }

    synchronized void add(Payer payer, T reply, long bytes) {
        waiting.add(payer, new Waiting<>(reply, bytes));
        release();
    }

    /** Replies that were added with this many bytes have left. */
    synchronized void sent(long bytes) {
        underWay -= bytes;
        release();
    }

    /** Holds nothing back from now on. */
    synchronized void close() {
        closed = true;
        release();
    }

    private void release() {
        while (closed || underWay < WINDOW_BYTES) {
            Waiting<T> next = waiting.poll(payer -> true);
            if (next == null) {
                return;
            }
            underWay += next.bytes();
            send.accept(next.reply());
        }
    }
}
