package dev.hawser.admin.pki;

import dev.hawser.api.KeyRank;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.transport.Der;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.security.auth.x500.X500Principal;

/**
 * The directory's retirements in the two forms that standard TLS clients know: names that the root excludes, and a
 * revocation list. A certificate's name and serial number follow from its node and rank, so neither needs a record of
 * what was issued. Release 0.1.0 drew serial numbers at random, so only the names reach its certificates.
 */
public final class Revocations {
    /** {@code keys enrol} needs no quorum, so a node may have been given a few keys that the directory never saw. */
    private static final int UNRECORDED_KEYS = 16;

    private final Topology topology;
    private final List<X500Principal> excluded = new ArrayList<>();

    public Revocations(Topology topology) {
        this.topology = topology;
        for (NodeEntry node : topology.nodes()) {
            if (node.removed()) {
                excluded.add(Certificates.nodeSubtree(node.id()));
            } else {
                retiredRanks(topology, node).forEach(rank -> excluded.add(Certificates.nodeName(node.id(), rank)));
            }
            if (hasRetiredKeys(topology, node) && !usesFormerName(node)) {
                excluded.add(Certificates.formerNodeName(node.id()));
            }
        }
    }

    /** The nodes whose certificate in force has the name of one that may be retired, so that neither can be excluded. */
    public static List<Integer> indistinct(Topology topology) {
        return topology.nodes().stream().filter(node -> hasRetiredKeys(topology, node) && usesFormerName(node))
                .map(NodeEntry::id).toList();
    }

    /**
     * The authority's certificate again, with the same name and key. Every root excludes every name, since a chain can
     * reach an earlier authority through a cross-certificate.
     */
    public X509Certificate root(Authority authority) {
        return Certificates.rootExcluding(authority, excluded);
    }

    /** The authority's revocation list in DER, numbered by the directory's version. */
    public byte[] list(Authority authority, long version) {
        return Certificates.revocationList(authority, version,
                topology.nodes().stream().flatMap(node -> retiredRanks(topology, node)
                        .filter(rank -> KeyRank.authority(rank) == authority.epoch())
                        .mapToObj(rank -> Certificates.nodeSerial(node.id(), rank))).toList());
    }

    /** Under the authorities in force. A node's epochs rise across authorities, so some of these were never issued. */
    private static LongStream retiredRanks(Topology topology, NodeEntry node) {
        int last = node.removed() ? node.lastEpoch() + UNRECORDED_KEYS : KeyRank.epoch(node.keyFloor());
        return IntStream.range(topology.authorityFloor(), topology.authorities().size()).boxed()
                .flatMapToLong(
                        authority -> IntStream.rangeClosed(1, last).mapToLong(epoch -> KeyRank.of(authority, epoch)))
                .filter(rank -> rank < node.keyFloor());
    }

    private static boolean hasRetiredKeys(Topology topology, NodeEntry node) {
        return node.keyFloor() > KeyRank.of(topology.authorityFloor(), 1);
    }

    private static boolean usesFormerName(NodeEntry node) {
        IssuedKey issued = node.issued();
        return issued != null && issued.rank() >= node.keyFloor() && Der.chain(issued.certificates()).getFirst()
                .getSubjectX500Principal().equals(Certificates.formerNodeName(node.id()));
    }
}
