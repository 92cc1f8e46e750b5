package dev.hawser.api;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.concurrent.TimeUnit;

/**
 * A key's signature on erasing one stream, or on a purge's record. Every member of the shard checks it, so a leader cannot erase on its own word.
 *
 * @param name the key's {@link Key#name()}
 * @param timeMillis the signer's clock
 */
public record EraseOrder(byte[] name, long timeMillis, byte[] signature) {
    /** How far from a member's clock the time may be. So nobody can keep an order that was refused, and use it later. */
    public static final int VALID_MINUTES = 10;

    /** An order whose signature is still to be filled in. */
    public static EraseOrder blank(Key key, long timeMillis) {
        return new EraseOrder(key.name(), Math.max(0, timeMillis), new byte[Pass.SIGNATURE_BYTES]);
    }

    public boolean isCurrent(long nowMillis) {
        return Math.abs(nowMillis - timeMillis) <= TimeUnit.MINUTES.toMillis(VALID_MINUTES);
    }

    /** What is signed. {@code cluster} is the cluster's id, in hex. */
    public byte[] digest(String cluster, String tenant, String stream) {
        return Key.sha256(new WireWriter().string("hw4.erase").string(cluster).string(tenant).string(stream)
                .number(timeMillis).raw(name));
    }

    public byte[] digestOfPurge(byte[] record) {
        return Key.sha256(new WireWriter().string("hw5.purge").bytes(record).number(timeMillis).raw(name));
    }

    public WireWriter write(WireWriter out) {
        return out.raw(name).number(timeMillis).raw(signature);
    }

    public static EraseOrder read(WireReader in) {
        return new EraseOrder(in.raw(Key.NAME_BYTES), in.number(), in.raw(Pass.SIGNATURE_BYTES));
    }
}
