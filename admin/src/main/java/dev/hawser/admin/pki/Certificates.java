package dev.hawser.admin.pki;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import dev.hawser.api.KeyRank;
import dev.hawser.transport.Der;
import dev.hawser.transport.Identity;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLNumber;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Makes X.509 certificates. Only commands do, so a running node never loads this part of Bouncy Castle. */
final class Certificates {
    /** RFC 5280's date for "no expiry": an authority ends by being retired. */
    private static final Instant NEVER = Instant.parse("9999-12-31T23:59:59Z");
    /** For HTTPS clients whose clocks are behind. */
    private static final Duration BACKDATING = Duration.ofDays(2);

    private interface Extensions {
        void addTo(X509v3CertificateBuilder builder) throws IOException;
    }

    private Certificates() {}

    /** Its alternative name says that the authority gives every key an HTTPS leaf; see {@link #isTwoLeaved}. */
    static X509Certificate root(X500Principal name, KeyPair pair) {
        return sign(name, pair, randomSerial(), name, pair.getPublic(), NEVER, builder -> {
            mayIssue(builder);
            builder.addExtension(Extension.subjectAlternativeName, false,
                    new GeneralNames(hostName(Identity.HTTPS_DOMAIN)));
        });
    }

    /** False for an authority that an earlier release made, whose certificates have no {@link KeyNames}. */
    static boolean isTwoLeaved(X509Certificate root) {
        return root.getExtensionValue(Extension.subjectAlternativeName.getId()) != null;
    }

    /** With subjects the constraint is not marked critical, so that a client that knows no such kind takes the root. */
    static X509Certificate rootExcluding(Authority authority, List<GeneralName> names) {
        GeneralSubtree[] subtrees = names.stream().map(GeneralSubtree::new).toArray(GeneralSubtree[]::new);
        boolean critical = names.stream().noneMatch(name -> name.getTagNo() == GeneralName.directoryName);
        X509Certificate ca = authority.ca();
        return sign(authority, randomSerial(), ca.getSubjectX500Principal(), ca.getPublicKey(), NEVER, builder -> {
            mayIssue(builder);
            if (subtrees.length > 0) {
                builder.addExtension(Extension.nameConstraints, critical, new NameConstraints(null, subtrees));
            }
        });
    }

    static GeneralName hostName(String name) {
        return new GeneralName(GeneralName.dNSName, name);
    }

    static GeneralName subject(X500Principal name) {
        return new GeneralName(X500Name.getInstance(name.getEncoded()));
    }

    static GeneralName uri(String uri) {
        return new GeneralName(GeneralName.uniformResourceIdentifier, uri);
    }

    /** It never expires: only the authority could renew it, and callers must not stop because an operator is away. */
    static byte[] revocationList(Authority issuer, long number, List<BigInteger> serials) {
        Date since = Date.from(Instant.now().minus(BACKDATING));
        X509v2CRLBuilder builder = new JcaX509v2CRLBuilder(issuer.ca(), since).setNextUpdate(Date.from(NEVER));
        serials.forEach(serial -> builder.addCRLEntry(serial, since, CRLReason.unspecified));
        try {
            return builder.addExtension(Extension.cRLNumber, false, new CRLNumber(BigInteger.valueOf(number)))
                    .addExtension(Extension.authorityKeyIdentifier, false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.ca().getPublicKey()))
                    .build(signer(issuer.caKey())).getEncoded();
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot make the revocation list of " + issuer, e);
        }
    }

    /** Every {@link #nodeName} of a node begins with this. */
    static X500Principal nodeSubtree(int node) {
        return new X500Principal("OU=Hawser node " + node);
    }

    static X500Principal nodeName(int node, long rank) {
        return new X500Principal("CN=Key " + KeyRank.epoch(rank) + " of authority " + KeyRank.authority(rank) + ","
                + nodeSubtree(node).getName());
    }

    /** What release 0.1.0 called all of a node's certificates. */
    static X500Principal formerNodeName(int node) {
        return new X500Principal("CN=Hawser node " + node);
    }

    static BigInteger nodeSerial(int node, long rank) {
        return BigInteger.valueOf(node).shiftLeft(Long.SIZE).or(BigInteger.valueOf(rank));
    }

    private static BigInteger randomSerial() {
        return new BigInteger(127, SecretKeys.RANDOM).setBit(0);
    }

    static X509Certificate cross(Authority issuer, X509Certificate successor) {
        return sign(issuer, randomSerial(), successor.getSubjectX500Principal(), successor.getPublicKey(), NEVER,
                Certificates::mayIssue);
    }

    static X509Certificate leaf(Authority issuer, Identity identity, PublicKey key, Collection<String> hosts,
            Instant expiry) {
        return leaf(issuer, identity, List.of(uri(identity.uri())), key, hosts, expiry);
    }

    /** It has the subject and serial number of the key's other leaf, so that one entry of a list revokes both. */
    static X509Certificate httpsLeaf(Authority issuer, Identity identity, PublicKey key, Collection<String> hosts,
            Instant expiry) {
        return leaf(issuer, identity, List.of(), key, hosts, expiry);
    }

    private static X509Certificate leaf(Authority issuer, Identity identity, List<GeneralName> uris, PublicKey key,
            Collection<String> hosts, Instant expiry) {
        boolean node = identity.role() == Identity.Role.NODE;
        List<GeneralName> names = new ArrayList<>();
        for (String host : hosts) {
            boolean numeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
            names.add(new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host));
        }
        if (hosts.contains("127.0.0.1") && !hosts.contains("localhost")) {
            names.add(hostName("localhost"));
        }
        names.addAll(uris);
        if (node) {
            // In both leaves, since whoever kept the key can show an HTTPS caller either.
            KeyNames.of(identity.node(), identity.rank()).forEach(name -> names.add(hostName(name)));
        }
        KeyPurposeId[] purposes = node
                ? new KeyPurposeId[]{KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth}
                : new KeyPurposeId[]{KeyPurposeId.id_kp_clientAuth};
        X500Principal subject = node
                ? nodeName(identity.node(), identity.rank())
                : new X500Principal("CN=Hawser client");
        BigInteger serial = node ? nodeSerial(identity.node(), identity.rank()) : randomSerial();
        return sign(issuer, serial, subject, key, expiry, builder -> builder
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false,
                        new GeneralNames(names.toArray(GeneralName[]::new))));
    }

    private static void mayIssue(X509v3CertificateBuilder builder) throws IOException {
        builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(true))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
    }

    private static X509Certificate sign(Authority issuer, BigInteger serial, X500Principal subject, PublicKey key,
            Instant expiry,
            Extensions extensions) {
        return sign(issuer.ca().getSubjectX500Principal(), new KeyPair(issuer.ca().getPublicKey(), issuer.caKey()),
                serial, subject, key, expiry, extensions);
    }

    private static X509Certificate sign(X500Principal issuer, KeyPair issuerKeys, BigInteger serial,
            X500Principal subject, PublicKey key,
            Instant expiry, Extensions extensions) {
        try {
            JcaX509ExtensionUtils ids = new JcaX509ExtensionUtils();
            X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(issuer,
                    serial, Date.from(Instant.now().minus(BACKDATING)),
                    Date.from(expiry), subject, key)
                    .addExtension(Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(key))
                    .addExtension(Extension.authorityKeyIdentifier, false,
                            ids.createAuthorityKeyIdentifier(issuerKeys.getPublic()));
            extensions.addTo(builder);
            return Der.certificate(builder.build(signer(issuerKeys.getPrivate())).getEncoded());
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot make a certificate for " + subject, e);
        }
    }

    private static ContentSigner signer(PrivateKey key) throws OperatorCreationException {
        return new JcaContentSignerBuilder("SHA256withECDSA").setProvider(AmazonCorrettoCryptoProvider.INSTANCE)
                .build(key);
    }
}
