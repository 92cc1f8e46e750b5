package dev.hawser.engine.liveness;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells each peer several times a second, on the liveness lane: one message for all shards. It steers
 * timers and routing, and proves nothing.
 *
 * @param healthy whether the sender's loop and disk are moving
 * @param diskFull whether the sender's disk has room only for the directory and elections
 * @param standsAside whether clients cannot reach the sender, or it has lately failed a request unexpectedly
 * @param congested whether work has lately been queueing at the sender
 * @param lagging whether the sender is so much slower than its peers that it should not lead
 * @param delay the nanoseconds by which it judges that, and by which its peers judge themselves
 * @param lateness the nanoseconds by which the sender's loop often misses its timers, for want of CPU
 * @param leadersWanted how many leaders the sender asks its replica sets to have
 * @param sentAt the sender's clock, which only the sender interprets
 * @param echo the {@code sentAt} of the last heartbeat heard from the receiver, plus the time since; or 0
 * @param hearsYou false when the link works in one direction only
 * @param yourClientPort what the sender finds at the receiver's client port
 * @param directoryHops the sender's distance from the directory's leader
 * @param led the shards that the sender leads, by ordinal
 */
public record Heartbeat(long boot, boolean healthy, boolean diskFull, boolean standsAside, boolean congested,
        boolean lagging, long delay, long lateness, int leadersWanted, boolean hearsYou, ProbeResult yourClientPort,
        long sentAt, long echo, long directoryVersion, int directoryHops, BitSet led) {
    public static final int UNREACHABLE_HOPS = 32;

    /** Compares what concerns every shard that the sender is in. */
    static boolean sayTheSame(@Nullable Heartbeat a, @Nullable Heartbeat b) {
        if (a == null || b == null) {
            return a == null && b == null;
        }
        return a.boot == b.boot && a.healthy == b.healthy && a.diskFull == b.diskFull && a.standsAside == b.standsAside
                && a.lagging == b.lagging && a.leadersWanted == b.leadersWanted && a.hearsYou == b.hearsYou;
    }

    byte[] encode() {
        WireWriter out = new WireWriter(64).i64(boot).bool(healthy).bool(diskFull).bool(standsAside).bool(congested)
                .bool(lagging).number(delay).number(lateness).u8(leadersWanted).bool(hearsYou)
                .u8(yourClientPort.ordinal()).i64(sentAt).i64(echo).number(directoryVersion).u8(directoryHops);
        int previous = 0;
        for (int bit = led.nextSetBit(0); bit >= 0; bit = led.nextSetBit(bit + 1)) {
            out.number(bit - previous);
            previous = bit;
        }
        return out.toBytes();
    }

    static Heartbeat read(WireReader in, int shardCount) {
        Heartbeat heartbeat = new Heartbeat(in.i64(), in.bool(), in.bool(), in.bool(), in.bool(), in.bool(),
                in.number(), in.number(), in.u8(), in.bool(), in.choice(ProbeResult.ALL),
                in.i64(), in.i64(), in.number(), in.u8(), new BitSet(0));
        for (long bit = 0; in.hasMore();) {
            bit += in.number();
            WireReader.require(bit <= shardCount, "no such shard");
            heartbeat.led.set((int) bit);
        }
        return heartbeat;
    }
}
