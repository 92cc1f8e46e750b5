package dev.hawser.admin.pki;

import dev.hawser.api.KeyRank;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.transport.Der;
import dev.hawser.transport.Identity;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.GeneralName;

/**
 * The directory's retirements in the two forms that standard TLS clients know: names that the root excludes, and a
 * revocation list. A certificate's names and serial number follow from its node and rank, so neither needs a record of
 * what was issued. Release 0.1.0 drew serial numbers at random, so only the names reach its certificates.
 */
public final class Revocations {
    /** {@code keys enrol} needs no quorum, so a node may have been given a few keys that the directory never saw. */
    public static final int UNRECORDED_KEYS = 16;

    private final Topology topology;
    private final List<GeneralName> excluded = new ArrayList<>();
    private final boolean bySubject;

    /** {@code upgraded} says that no node can be of a release that shows HTTPS callers the leaf of its links. */
    public Revocations(Topology topology, BooleanSupplier upgraded) {
        this.topology = topology;
        KeyNames.below(topology.nodes().stream().map(NodeEntry::keyFloor).toList(),
                KeyRank.of(topology.authorityFloor(), 0)).forEach(name -> excluded.add(Certificates.hostName(name)));
        bySubject = !excluded.isEmpty() && !(topology.authorities().stream().skip(topology.authorityFloor())
                .allMatch(each -> Certificates.isTwoLeaved(Der.certificate(each.certificate())))
                && upgraded.getAsBoolean());
        if (bySubject) {
            topology.nodes().stream().flatMap(this::retiredSubjects).map(Certificates::subject).forEach(excluded::add);
        } else if (!excluded.isEmpty()) {
            // Under any constraint on URIs, RFC 5280 refuses one with no host. That ends a leaf that
            // an earlier release's command issued under this authority, which has a URN and none of those names.
            excluded.add(Certificates.uri(Identity.HTTPS_DOMAIN));
        }
    }

    /**
     * Whether nodes may still show certificates of an earlier release. Only their subjects tell those apart, and Go,
     * rustls and GnuTLS cannot use a root that excludes subjects.
     */
    public boolean excludesBySubject() {
        return bySubject;
    }

    private Stream<X500Principal> retiredSubjects(NodeEntry node) {
        return Stream.concat(
                node.removed()
                        ? Stream.of(Certificates.nodeSubtree(node.id()))
                        : retiredRanks(topology, node).mapToObj(rank -> Certificates.nodeName(node.id(), rank)),
                hasRetiredKeys(topology, node) && !usesFormerName(node)
                        ? Stream.of(Certificates.formerNodeName(node.id()))
                        : Stream.empty());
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
