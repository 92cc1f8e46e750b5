package dev.hawser.admin.pki;

import dev.hawser.api.KeyRank;
import dev.hawser.client.Profile;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.transport.Addresses;
import dev.hawser.transport.Der;
import dev.hawser.transport.Identity;
import dev.hawser.transport.TlsKey;
import dev.hawser.transport.Trust;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;

/**
 * One epoch of a cluster's root of trust: an Ed25519 key for key certificates and commands, and a P-256 certificate
 * authority. Its secrets live only in the {@link AuthorityFile}.
 *
 * @param crossChain this CA certified by the one before it, that one by its predecessor, and so on, so that whoever
 *     trusts an earlier authority accepts this one's nodes
 */
public record Authority(int epoch, SigningKey signingKey, PrivateKey caKey, X509Certificate ca,
        List<X509Certificate> crossChain) {
    /** The longest that common HTTPS clients accept from a private authority. */
    public static final Duration NODE_CERTIFICATE_LIFE = Duration.ofDays(820);
    /** The key epoch in the certificate of {@link #asHolder}. A profile's has 0. */
    public static final int HOLDER = 1;

    public static Authority create() {
        return of(0, SigningKey.generate(SecretKeys.RANDOM));
    }

    /** With a new CA that no other certifies, so that whoever trusts an earlier authority refuses its nodes. */
    public static Authority of(int epoch, SigningKey signingKey) {
        KeyPair pair = SecretKeys.tlsPair();
        return new Authority(epoch, signingKey, pair.getPrivate(),
                Certificates.root(name(epoch, signingKey.publicKey()), pair), List.of());
    }

    /** Naming the Ed25519 key makes ca.pem a trust root for offline proofs as well. */
    static X500Principal name(int epoch, VerifyingKey key) {
        return new X500Principal("CN=Hawser authority " + epoch + ",OU=" + key.bits());
    }

    /** A new authority to succeed this one. */
    public Authority next() {
        Authority next = of(epoch + 1, SigningKey.generate(SecretKeys.RANDOM));
        List<X509Certificate> chain = Stream.concat(Stream.of(Certificates.cross(this, next.ca)), crossChain.stream())
                .limit(Trust.MAX_CHAIN - 1).toList();
        return new Authority(next.epoch, next.signingKey, next.caKey, next.ca, chain);
    }

    /** Enrols a node's keys. {@code hosts} are the names and addresses at which HTTPS clients reach it. {@link NodeChains} takes the certificates apart. */
    public IssuedKey issue(Hash cluster, int node, int keyEpoch, PublicKeys keys, Collection<String> hosts) {
        return issue(cluster, node, keyEpoch, keys, hosts, Instant.now().plus(NODE_CERTIFICATE_LIFE));
    }

    public IssuedKey issue(Hash cluster, int node, int keyEpoch, PublicKeys keys, Collection<String> hosts,
            Instant expiry) {
        return issue(cluster, node, keyEpoch, keys, hosts, hosts, expiry);
    }

    /** The same for a node's own hosts, and the {@link HttpsNames} that an operator has approved. */
    public IssuedKey issue(Hash cluster, NodeSpec node, int keyEpoch, PublicKeys keys, List<String> names) {
        return issue(cluster, node.id(), keyEpoch, keys, hostsOf(node), hostsOf(node, names),
                Instant.now().plus(NODE_CERTIFICATE_LIFE));
    }

    private IssuedKey issue(Hash cluster, int node, int keyEpoch, PublicKeys keys, Collection<String> hosts,
            Collection<String> httpsHosts, Instant expiry) {
        long rank = KeyRank.of(epoch, keyEpoch);
        Identity identity = new Identity(cluster.toString(), Identity.Role.NODE, node, rank);
        return new IssuedKey(KeyCertificate.issue(cluster, signingKey, node, rank, keys.signing()),
                Stream.concat(chain(Certificates.leaf(this, identity, keys.tls(), hosts, expiry)).stream(),
                        Stream.of(Certificates.httpsLeaf(this, identity, keys.tls(), httpsHosts, expiry)))
                        .map(Der::bytes)
                        .toList());
    }

    /** A new certificate for profiles. It opens the client port and nothing else. */
    public TlsKey issueClient(Hash cluster) {
        return issueClient(cluster, 0);
    }

    /**
     * The profile with a certificate which shows that its user holds the authority, so that a node honours its key while
     * it cannot hear of revocations. Never save it. It is unchanged if none of these authorities follows from one that
     * the profile trusts. The newest is used, since the others may have retired. If that was never published, the one
     * that certified it is still in force.
     */
    public static Profile asHolder(Profile profile, List<Authority> held) {
        return held.reversed().stream().filter(each -> profile.roots().stream().anyMatch(each::followsFrom))
                .max(Comparator.comparingInt(Authority::epoch))
                .map(own -> new Profile(profile.cluster(), profile.seeds(), profile.roots(),
                        own.issueClient(Hash.parse(profile.cluster()), HOLDER), profile.key(), List.of(),
                        profile.retirements()))
                .orElse(profile);
    }

    /** An authority's name has its key. */
    private boolean followsFrom(X509Certificate root) {
        return ca.equals(root) || crossChain.stream()
                .anyMatch(cross -> cross.getIssuerX500Principal().equals(root.getSubjectX500Principal()));
    }

    private TlsKey issueClient(Hash cluster, int keyEpoch) {
        KeyPair pair = SecretKeys.tlsPair();
        Identity identity = new Identity(cluster.toString(), Identity.Role.CLIENT, 0, KeyRank.of(epoch, keyEpoch));
        return new TlsKey(pair.getPrivate(),
                chain(Certificates.leaf(this, identity, pair.getPublic(), List.of(), ca.getNotAfter().toInstant())));
    }

    /** The hosts of a node's addresses, for {@link #issue}. */
    public static List<String> hostsOf(NodeSpec node) {
        return Stream.of(node.http(), node.client(), node.peer())
                .map(address -> Addresses.parse(address).getHostString()).distinct().toList();
    }

    /** The same, and the node's {@code https-names}. */
    public static List<String> hostsOf(NodeSpec node, List<String> names) {
        return Stream.concat(hostsOf(node).stream(), names.stream()).distinct().toList();
    }

    private List<X509Certificate> chain(X509Certificate leaf) {
        return Stream.concat(Stream.of(leaf), crossChain.stream()).toList();
    }

    public Profile.AuthoritySecret secret() {
        return new Profile.AuthoritySecret(new WireWriter().number(epoch).bytes(signingKey.seed())
                .bytes(caKey.getEncoded()).bytes(Der.bytes(ca))
                .list(crossChain, (cross, out) -> out.bytes(Der.bytes(cross))).toBytes());
    }

    /** Throws {@link MalformedException} if the secret is damaged. */
    public static Authority of(Profile.AuthoritySecret secret) {
        return WireReader.whole(secret.bytes(),
                in -> new Authority(in.smallNumber(), SigningKey.fromSeed(in.bytes()), Der.privateKey(in.bytes()),
                        Der.certificate(in.bytes()), in.list(Trust.MAX_CHAIN, from -> Der.certificate(from.bytes()))));
    }

    @Override
    public String toString() {
        return "Authority[" + epoch + "]";
    }
}
