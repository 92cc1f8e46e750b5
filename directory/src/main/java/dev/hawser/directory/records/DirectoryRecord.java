package dev.hawser.directory.records;

import dev.hawser.api.Key;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.trust.HeadCertificate;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one event of the directory's log holds: a signed order, or a report that carries its own evidence. */
public sealed interface DirectoryRecord {
    /** The body is decoded only once its signature has been checked. */
    record Ordered(int authority, byte[] body, byte[] signature) implements DirectoryRecord {}

    /**
     * An order that names the credential which gave it. That signs it, and so does the authority unless it is a
     * provisioner's. Both sign the name, so nobody can swap it or take it off.
     *
     * @param keyName the credential's {@link dev.hawser.api.Key#name()}
     */
    record NamedOrder(byte[] keyName, byte[] body, byte[] signature,
            @Nullable Countersignature byAuthority) implements DirectoryRecord {
        public record Countersignature(int epoch, byte[] signature) {}

        /** What both sign. {@code authority} is its epoch, or null if the credential signs alone. */
        public static Hash digest(Hash cluster, byte[] keyName, @Nullable Integer authority, byte[] body) {
            return Sha256.of(cluster.write(Domain.NAMED_ORDER.begin()).bytes(keyName)
                    .number(authority == null ? 0 : authority + 1L), body);
        }
    }

    /** A generation has taken over its shard. */
    record Settled(Checkpoint checkpoint) implements DirectoryRecord {}

    /** The sealer has not heard from {@code node} for the whole grace period. */
    record Absence(int node, long version, Seal reporter) implements DirectoryRecord {}

    /** The sealer reaches {@code node} again, and withdraws its report. */
    record Presence(int node, long version, Seal reporter) implements DirectoryRecord {}

    /** These shards of the sealer's have had a leader, so no blank disk may take them for new. */
    record Founded(List<Integer> shards, Seal reporter) implements DirectoryRecord {}

    /** The sealer holds this key, so it needs no older one. */
    record KeyInUse(Seal seal) implements DirectoryRecord {}

    /** One member's seal on the head at this version. Only the leader keeps it, until it has a majority's. */
    record Endorsement(long version, Seal seal) implements DirectoryRecord {}

    /** A majority of the directory's members have sealed a head. */
    record Certified(HeadCertificate certificate) implements DirectoryRecord {}

    default byte[] encode() {
        WireWriter out = new WireWriter();
        switch (this) {
            case Ordered r -> out.u8(0).number(r.authority()).bytes(r.body()).raw(r.signature());
            case NamedOrder r -> out.u8(8).raw(r.keyName()).bytes(r.body()).raw(r.signature()).optional(r.byAuthority(),
                    (signed, to) -> to.number(signed.epoch()).raw(signed.signature()));
            case Settled r -> r.checkpoint().write(out.u8(1));
            case Absence r -> r.reporter().write(out.u8(2).number(r.node()).number(r.version()));
            case Presence r -> r.reporter().write(out.u8(9).number(r.node()).number(r.version()));
            case Founded r -> r.reporter().write(out.u8(10).numbers(r.shards()));
            case KeyInUse r -> r.seal().write(out.u8(3));
            case Endorsement r -> r.seal().write(out.u8(4).number(r.version()));
            case Certified r -> r.certificate().write(out.u8(5));
        }
        return out.toBytes();
    }

    /** Returns null for bytes that are no record. */
    static @Nullable DirectoryRecord decode(byte[] bytes) {
        try {
            return WireReader.whole(bytes, in -> switch (in.u8()) {
                case 0 -> new Ordered(in.smallNumber(), in.bytes(), in.raw(SigningKey.SIGNATURE_BYTES));
                case 1 -> new Settled(Checkpoint.read(in));
                case 2 -> new Absence(in.smallNumber(), in.number(), Seal.read(in));
                case 3 -> new KeyInUse(Seal.read(in));
                case 4 -> new Endorsement(in.number(), Seal.read(in));
                case 5 -> new Certified(HeadCertificate.read(in));
                case 8 -> new NamedOrder(in.raw(Key.NAME_BYTES), in.bytes(), in.raw(SigningKey.SIGNATURE_BYTES),
                        in.optional(from -> new NamedOrder.Countersignature(from.smallNumber(),
                                from.raw(SigningKey.SIGNATURE_BYTES))));
                case 9 -> new Presence(in.smallNumber(), in.number(), Seal.read(in));
                case 10 -> new Founded(in.numbers(Reports.MOST_FOUNDED), Seal.read(in));
                default -> throw new MalformedException("unknown record");
            });
        } catch (MalformedException e) {
            return null;
        }
    }
}
