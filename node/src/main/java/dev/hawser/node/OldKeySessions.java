package dev.hawser.node;

import dev.hawser.api.LeaseClock;
import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.transport.ClientPort;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Ends the client connections that were opened under an earlier key of this node. Such a connection takes no
 * request once that key is retired.
 *
 * <p>Clients drop theirs when they hear of the retirement, and would all shake hands again at once. So the node asks them to
 * move first, as quickly as its core allows, and only then has the key retired: journal/rotation-under-load.md.
 */
final class OldKeySessions implements AutoCloseable {
    /** An operator's connection is left alone for one period, so that the command which rotates can finish. */
    private static final int SWEEP_SECONDS = 11;
    private static final int IDLE_TICK_MILLIS = 250;
    /** With {@link #AMPLE_ROOM}. That takes a sixth of a small core, which is all that one with 35% idle really has. */
    private static final int MOVING_TICK_MILLIS = 30;
    private static final int STRAINED_TICK_MILLIS = 170;
    private static final double AMPLE_ROOM = 0.6;
    private static final int MOST_MOVING_TICKS = 135;

    private final ClientPort port;
    private final LongSupplier rank;
    private final LongSupplier floor;
    private final Supplier<MachineLoad> machine;
    private final LeaseClock clock;
    private final EventLoop loop;
    private long rankAtSweep;
    private long sweptAt;
    private volatile long movedTo;
    private volatile boolean closed;

    /** {@code rank} is that of the key in use, and {@code floor} the lowest that is not retired. */
    OldKeySessions(ClientPort port, LongSupplier rank, LongSupplier floor, Supplier<MachineLoad> machine,
            LeaseClock clock, EventLoop loop) {
        this.port = port;
        this.rank = rank;
        this.floor = floor;
        this.machine = machine;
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
            long due = seconds > SWEEP_SECONDS ? inUse : rankAtSweep;
            // While its key is in force, a caller may wait for its turn.
            port.closeBelow(areMoving() ? Math.min(due, floor.getAsLong()) : due);
            rankAtSweep = inUse;
        }
        if (areMoving() && !port.moveSomeBelow(inUse, MOST_MOVING_TICKS)) {
            movedTo = inUse;
        }
        var _ = loop.schedule(this::tick, areMoving() ? movingTickMillis(machine.get()) : IDLE_TICK_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    private static int movingTickMillis(MachineLoad load) {
        double strain = MachineLoad.strain(load.room(), AMPLE_ROOM);
        return MOVING_TICK_MILLIS + (int) (strain * (STRAINED_TICK_MILLIS - MOVING_TICK_MILLIS));
    }

    @Override
    public void close() {
        closed = true;
    }
}
