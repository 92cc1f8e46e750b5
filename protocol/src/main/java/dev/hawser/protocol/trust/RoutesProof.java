package dev.hawser.protocol.trust;

import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The path from a cluster's id to its map. Any node can give it, with or without the directory's quorum.
 *
 * @param genesis null if the client said that it has it
 * @param membershipProofs from the genesis to the generation that signed the certificate
 * @param certificate null until the first has committed; the genesis then gives the map
 * @param map an encoded {@link ClusterMap}; null if there is no certificate, or the client has this map or a later one
 */
public record RoutesProof(byte @Nullable [] genesis, List<KeyCertificate> successions,
        List<MembershipProof> membershipProofs,
        @Nullable HeadCertificate certificate, byte @Nullable [] map) {
    private static final int MAX_LINKS = 1 << 16;

    public byte[] encode() {
        return new WireWriter().optional(genesis, (bytes, out) -> out.bytes(bytes))
                .list(successions, KeyCertificate::write)
                .list(membershipProofs, MembershipProof::write).optional(certificate, HeadCertificate::write)
                .optional(map, (bytes, out) -> out.bytes(bytes)).toBytes();
    }

    public static RoutesProof decode(byte[] encoded) {
        return WireReader.whole(encoded,
                in -> new RoutesProof(in.optional(WireReader::bytes), in.list(MAX_LINKS, KeyCertificate::read),
                        in.list(MAX_LINKS, MembershipProof::read), in.optional(HeadCertificate::read),
                        in.optional(WireReader::bytes)));
    }
}
