package dev.hawser.node;

import dev.hawser.api.LeaseClock;
import dev.hawser.transport.ClientPort;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Ends the client connections that were opened under an earlier key of this node. Such a connection takes the passes for
 * that key, which its thief may have collected.
 *
 * <p>Clients drop theirs when they hear of the retirement, and would all shake hands again at once. So the node asks them to
 * move first, a few at a time, and only then has the key retired: journal/rotation-under-load.md.
 */
final class OldKeySessions implements AutoCloseable {
    /** An operator's connection is left alone for one period, so that the command which rotates can finish. */
    private static final int SWEEP_SECONDS = 11;
    private static final int IDLE_TICK_MILLIS = 250;
    /** At twice this pace, the handshakes filled the slower cores of a busy cluster. */
    private static final int MOVING_TICK_MILLIS = 55;
    private static final int MOST_MOVING_TICKS = 135;

    private final ClientPort port;
    private final LongSupplier rank;
    private final LeaseClock clock;
    private final EventLoop loop;
    private long rankAtSweep;
    private long sweptAt;
    private volatile long movedTo;
    private volatile boolean closed;

    OldKeySessions(ClientPort port, LongSupplier rank, LeaseClock clock, EventLoop loop) {
        this.port = port;
        this.rank = rank;
        this.clock = clock;
        this.loop = loop;
        sweptAt = clock.nanos();
        movedTo = rank.getAsLong();
        loop.execute(this::tick);
    }

    /** Whether callers have yet to be moved to the key in use. From any thread. */
    boolean areMoving() {
        return movedTo < rank.getAsLong();
    }

    private void tick() {
        if (closed) {
            return;
        }
        long inUse = rank.getAsLong();
        // Timers stand still while the machine is suspended, so a period is measured by the clock that does not.
        long seconds = TimeUnit.NANOSECONDS.toSeconds(clock.nanos() - sweptAt);
        if (seconds >= SWEEP_SECONDS) {
            sweptAt = clock.nanos();
            port.closeBelow(seconds > SWEEP_SECONDS ? inUse : rankAtSweep);
            rankAtSweep = inUse;
        }
        if (areMoving() && !port.moveSomeBelow(inUse, MOST_MOVING_TICKS)) {
            movedTo = inUse;
        }
        var _ = loop.schedule(this::tick, areMoving() ? MOVING_TICK_MILLIS : IDLE_TICK_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        closed = true;
    }
}
