package dev.hawser.client;

import dev.hawser.api.Reply;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.protocol.trust.DirectoryHead;
import dev.hawser.protocol.trust.HeadCertificate;
import dev.hawser.protocol.trust.RoutesProof;
import dev.hawser.transport.Identity;
import dev.hawser.transport.TlsKey;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.IntStream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Issues the certificates of a mock cluster, and signs for its directory. */
final class MockAuthority {
    private static final X500Name NAME = new X500Name("CN=Test authority");

    private final KeyPair keys = newKeys();
    final X509Certificate root = sign(NAME, keys.getPublic(), null);

    private final SigningKey signingKey = SigningKey.generate(new SecureRandom());
    final Genesis genesis;

    /** The addresses are the nodes' client ports. The directory's members are the first three. */
    MockAuthority(List<String> addresses) {
        genesis = Genesis.create(IntStream.range(0, 3)
                .mapToObj(i -> new NodeSpec(i + 1, "zone", "peer:" + i, addresses.get(i), "http:" + i)).toList(), 1,
                AuthorityKey.first(signingKey.publicKey(), new byte[0]), new Id128(1, 1));
    }

    String cluster() {
        return genesis.cluster().toString();
    }

    /** A proof of the map, sealed by these nodes with keys of that rank. */
    Reply prove(DirectoryHead head, ClusterMap map, List<Integer> signers, long rank) {
        return new Reply.RoutesProof(new RoutesProof(genesis.encode(), List.of(), List.of(),
                new HeadCertificate(head, 0, seals(head.digest(genesis.cluster()), signers, rank)), map.encode())
                .encode());
    }

    List<Seal> seals(Hash statement, List<Integer> signers, long rank) {
        Hash cluster = genesis.cluster();
        return signers.stream().map(node -> new Signer(cluster,
                KeyCertificate.issue(cluster, signingKey, node, rank, signingKey.publicKey()), signingKey)
                .seal(statement))
                .toList();
    }

    TlsKey issue(Identity.Role role, int node, long rank) {
        KeyPair pair = newKeys();
        return new TlsKey(pair.getPrivate(),
                List.of(sign(new X500Name("CN=" + node), pair.getPublic(), new Identity(cluster(), role, node, rank))));
    }

    private X509Certificate sign(X500Name subject, PublicKey key, Identity identity) {
        try {
            X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(NAME, BigInteger.ONE,
                    Date.from(Instant.EPOCH), Date.from(Instant.parse("2999-01-01T00:00:00Z")), subject, key)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(identity == null));
            if (identity != null) {
                builder.addExtension(Extension.subjectAlternativeName, false,
                        new GeneralNames(new GeneralName(GeneralName.uniformResourceIdentifier, identity.uri())));
            }
            return new JcaX509CertificateConverter().getCertificate(
                    builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static KeyPair newKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
