package dev.hawser.engine.liveness;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * What a node says of itself: its verdict, and the figures by which its peers judge themselves against it.
 *
 * @param diskFull whether its disk has room only for the directory and elections, whatever else is wrong
 * @param diskWaiting whether its disk has had work for a while, and finished none
 * @param congested whether work has lately been queueing
 * @param delay the nanoseconds that its slower appends take, or would if it led: see {@link LeaderScore}
 * @param room the share of its cores' time that is idle, less that which is stolen: -1 to 1
 */
public record Condition(NodeHealth health, boolean diskFull, boolean diskWaiting, boolean congested, long delay,
        double room) {
    static final Condition AT_START = new Condition(NodeHealth.STARTING, false, false, false, 0, 0);
    private static final int PERCENT = 100;

    /** The release before reads the second number as the lateness of timers, which the delay includes. */
    void write(WireWriter out) {
        out.u8(NodeHealth.BY_NUMBER.lastIndexOf(health)).bool(diskFull).bool(diskWaiting).bool(congested).number(delay)
                .number(delay)
                .u8((int) Math.round(PERCENT * (1 + room)));
    }

    static Condition read(WireReader in) {
        return new Condition(in.choice(NodeHealth.BY_NUMBER), in.bool(), in.bool(), in.bool(),
                readDelay(in), Math.min(1, (double) in.u8() / PERCENT - 1));
    }

    private static long readDelay(WireReader in) {
        long first = in.number();
        return Math.max(first, in.number());
    }

    Condition with(NodeHealth verdict) {
        return new Condition(verdict, diskFull, diskWaiting, congested, delay, room);
    }
}
