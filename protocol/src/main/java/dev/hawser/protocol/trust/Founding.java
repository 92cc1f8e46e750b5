package dev.hawser.protocol.trust;

import dev.hawser.api.Reply;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.wire.WireReader;
import java.util.List;

/**
 * What a client reads from a genesis. A genesis is hashed into its cluster's id, so its layout, which formats.md
 * gives, can never change; the directory has the full reader.
 */
public record Founding(VerifyingKey authority, ClusterMap map) {
    public static Hash cluster(byte[] genesis) {
        return Sha256.of(Domain.GENESIS.begin(), genesis);
    }

    /** Throws {@link ProofException} unless the bytes are this cluster's genesis. */
    public static Founding of(Hash cluster, byte[] genesis) {
        ProofException.require(cluster(genesis).equals(cluster), "the genesis is not that of cluster " + cluster);
        int many = Integer.MAX_VALUE;
        WireReader in = new WireReader(genesis);
        in.u8(); // format
        in.number(); // replicas
        in.number(); // sets for each node
        List<Reply.NodeRoute> nodes = in.list(many, Founding::node);
        VerifyingKey authority = in.list(1, Founding::authority).get(0);
        in.number(); // authority floor
        return new Founding(authority, new ClusterMap(0, nodes, in.list(many, Founding::seating)));
    }

    private static Reply.NodeRoute node(WireReader in) {
        int id = in.smallNumber();
        in.skipBytes(); // zone
        in.skipBytes(); // peer address
        String address = in.string();
        in.skipBytes(); // HTTPS address
        in.u8(); // state
        in.number(); // since
        long keyFloor = in.number();
        in.bool(); // no issued key
        return new Reply.NodeRoute(id, address, keyFloor);
    }

    private static VerifyingKey authority(WireReader in) {
        in.number(); // epoch
        VerifyingKey key = VerifyingKey.read(in);
        in.skipBytes(); // certificate
        in.skipBytes(); // cross-certificate
        in.skipBytes(); // endorsement
        return key;
    }

    private static ClusterMap.Seating seating(WireReader in) {
        in.number(); // one generation
        List<Integer> voters = in.numbers(Shards.MAX_MEMBERS);
        in.number(); // ordered at
        return new ClusterMap.Seating(in.smallNumber(), List.of(voters));
    }
}
