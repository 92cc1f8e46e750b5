package dev.hawser.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * For a loop whose sockets each bring one small request. While they come thick and fast it naps instead of waiting for
 * the next, so that senders need not wake it and each turn finds several. It stops when a nap finds next to nothing.
 */
final class Napping implements SelectStrategy {
    private static final long NAP_NANOS = 500_000;
    private static final int MOST_CREDIT = 32;
    /** More turns in quick succession than one caller's request makes. */
    private static final int QUICK_TURNS = 16;

    private long idleAt;
    private int credit;

    @Override
    public int calculateStrategy(IntSupplier readyNow, boolean hasTasks) throws Exception {
        if (hasTasks) {
            return readyNow.get();
        }
        if (credit < QUICK_TURNS) {
            long now = System.nanoTime();
            credit = now - idleAt < NAP_NANOS ? credit + 1 : Math.max(0, credit - 2);
            idleAt = now;
            return SELECT;
        }
        LockSupport.parkNanos(NAP_NANOS);
        int ready = readyNow.get();
        credit = ready > 1 ? Math.min(credit + 2, MOST_CREDIT) : credit - 1;
        return ready > 0 ? ready : SELECT;
    }
}
