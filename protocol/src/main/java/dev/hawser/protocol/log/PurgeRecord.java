package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * How far the purges of a shard have come. An admin's key orders it. From level 5.
 *
 * @param era and {@code history}: where the purge made its plan. No member approves it in any other.
 * @param swept the last entry of the base whose removals it is about, or 0
 * @param base the digest of the newest base that the purge went by
 * @param place of the archive, as the directory names it
 * @param manifest the digest of the list of what the purge has left; zero unless it is gone
 */
public record PurgeRecord(Stage stage, long era, Id128 history, long swept, Hash base, Hash place,
        Hash manifest, int manifestBytes) implements Ruling {
    /** To every tenant, it is a neighbour's entry. */
    public static final Id128 OWNER = new Id128(0, 2);

    static final int KIND = 11;

    public enum Stage {
        /** Objects of the volumes through {@code swept} may be deleted, so nothing may write them again or go on from before. */
        BEGUN,
        /** What was removed through {@code swept} has left every node and that place. */
        GONE
    }

    /**
     * Of two that have begun through the same entry in one history, the first stays. The second deletes nothing that a copy from between
     * them needs, so it must not stop a recovery from one.
     */
    boolean replaces(PurgeRecord earlier) {
        return swept > earlier.swept || (swept == earlier.swept
                && (stage == Stage.GONE || era != earlier.era || !history.equals(earlier.history)));
    }

    @Override
    public Id128 tenantId() {
        return OWNER;
    }

    @Override
    public String tenant() {
        return "";
    }

    @Override
    public WireWriter write(WireWriter out) {
        return manifest.write(
                place.write(base.write(history.write(out.u8(KIND).u8(stage.ordinal()).number(era)).number(swept))))
                .number(manifestBytes);
    }

    static PurgeRecord readFields(WireReader in) {
        return new PurgeRecord(in.choice(List.of(Stage.values())), in.number(), Id128.read(in), in.number(),
                Hash.read(in), Hash.read(in), Hash.read(in), in.smallNumber());
    }
}
