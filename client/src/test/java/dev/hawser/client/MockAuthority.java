package dev.hawser.client;

import dev.hawser.transport.Identity;
import dev.hawser.transport.TlsKey;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.List;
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

/** Issues the certificates of a mock cluster. */
final class MockAuthority {
    static final String CLUSTER = "ab".repeat(32);
    private static final X500Name NAME = new X500Name("CN=Test authority");

    private final KeyPair keys = newKeys();
    final X509Certificate root = sign(NAME, keys.getPublic(), null);

    TlsKey issue(Identity.Role role, int node, long rank) {
        KeyPair pair = newKeys();
        return new TlsKey(pair.getPrivate(),
                List.of(sign(new X500Name("CN=" + node), pair.getPublic(), new Identity(CLUSTER, role, node, rank))));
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
