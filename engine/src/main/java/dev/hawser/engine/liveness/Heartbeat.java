package dev.hawser.engine.liveness;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells each peer several times a second, on the liveness lane: one message for all shards. It steers
 * timers and routing, and proves nothing.
 *
 * @param leadersWanted how many leaders the sender asks its replica sets to have
 * @param hearsYou false when the link works in one direction only
 * @param yourClientPort what the sender finds at the receiver's client port
 * @param sentAt the sender's clock, which only the sender interprets
 * @param echo the {@code sentAt} of the last heartbeat heard from the receiver, plus the time since; or 0
 * @param directoryHash of the entry at {@code directoryVersion}; null in a node's view of itself
 * @param directoryHops the sender's distance from the directory's leader
 * @param led the shards that the sender leads, by ordinal
 * @param recovered whether any of those may have been through a recovery. It is sent as a repeat of the last, which level 3 overlooks.
 */
public record Heartbeat(long boot, Condition condition, int leadersWanted, boolean hearsYou,
        ProbeResult yourClientPort, long sentAt, long echo, long directoryVersion, @Nullable Hash directoryHash,
        int directoryHops, BitSet led, boolean recovered) {
    public static final int UNREACHABLE_HOPS = 32;

    /** Compares what concerns every shard that the sender is in. */
    static boolean sayTheSame(@Nullable Heartbeat a, @Nullable Heartbeat b) {
        if (a == null || b == null) {
            return a == null && b == null;
        }
        return a.boot == b.boot && a.condition.health().standing() == b.condition.health().standing()
                && a.condition.diskFull() == b.condition.diskFull() && a.leadersWanted == b.leadersWanted
                && a.hearsYou == b.hearsYou;
    }

    byte[] encode() {
        WireWriter out = new WireWriter(96).i64(boot);
        condition.write(out);
        out.u8(leadersWanted).bool(hearsYou).u8(yourClientPort.ordinal()).i64(sentAt).i64(echo)
                .number(directoryVersion);
        Objects.requireNonNull(directoryHash).write(out);
        out.u8(directoryHops);
        int previous = 0;
        for (int bit = led.nextSetBit(0); bit >= 0; bit = led.nextSetBit(bit + 1)) {
            out.number(bit - previous);
            previous = bit;
        }
        if (recovered && !led.isEmpty()) {
            out.number(0);
        }
        return out.toBytes();
    }

    static Heartbeat read(WireReader in, int shardCount) {
        BitSet led = new BitSet(0);
        return new Heartbeat(in.i64(), Condition.read(in), in.u8(), in.bool(), in.choice(ProbeResult.ALL), in.i64(),
                in.i64(), in.number(), Hash.read(in), in.u8(), led, readLed(in, shardCount, led));
    }

    /** Returns whether the last shard was repeated. */
    private static boolean readLed(WireReader in, int shardCount, BitSet led) {
        boolean repeated = false;
        for (long bit = 0; in.hasMore();) {
            bit += in.number();
            WireReader.require(bit <= shardCount, "no such shard");
            repeated = led.get((int) bit);
            led.set((int) bit);
        }
        return repeated;
    }
}
