package dev.hawser.admin.pki;

import dev.hawser.client.files.SettingsFile;
import dev.hawser.transport.Der;
import dev.hawser.transport.TlsKey;
import dev.hawser.wire.MalformedException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.pkcs.PKCSObjectIdentifiers;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMEncryptedKeyPair;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;

/** What a certificate's file and its key's file held at one moment. They may be the same file. */
public record PemFiles(Path certificateFile, String certificateText, Path keyFile, String keyText) {
    private static final Set<ASN1Encodable> CURVES = Set.of(SECObjectIdentifiers.secp256r1,
            SECObjectIdentifiers.secp384r1);
    private static final int LEAST_RSA_BITS = 2048;

    public static PemFiles read(Path certificateFile, Path keyFile) throws IOException {
        return new PemFiles(certificateFile, SettingsFile.text(certificateFile, "PEM certificate"), keyFile,
                SettingsFile.text(keyFile, "PEM key"));
    }

    /** The key with its chain, the key's own certificate first. An error names the file and the cause. */
    public TlsKey parse() throws IOException {
        List<X509Certificate> certificates = certificates();
        PrivateKey key = key();
        X509Certificate leaf = certificates.stream().filter(each -> isFor(each, key)).findFirst().orElseThrow(
                () -> new IOException("no certificate in " + certificateFile + " is for the key in " + keyFile));
        return new TlsKey(key, Stream.concat(Stream.of(leaf), certificates.stream()).distinct().toList());
    }

    private List<X509Certificate> certificates() throws IOException {
        List<X509Certificate> certificates = new ArrayList<>();
        for (Object block : blocks(certificateFile, certificateText)) {
            if (block instanceof X509CertificateHolder certificate) {
                try {
                    certificates.add(Der.certificate(certificate.getEncoded()));
                } catch (MalformedException e) {
                    throw new IOException(certificateFile + " holds a damaged certificate", e);
                }
            }
        }
        if (certificates.isEmpty()) {
            throw new IOException(certificateFile + " holds no PEM certificate");
        }
        return certificates;
    }

    private PrivateKey key() throws IOException {
        for (Object block : blocks(keyFile, keyText)) {
            if (block instanceof PEMKeyPair pair) {
                return usable(pair.getPrivateKeyInfo());
            } else if (block instanceof PrivateKeyInfo info) {
                return usable(info);
            } else if (block instanceof PEMEncryptedKeyPair || block instanceof PKCS8EncryptedPrivateKeyInfo) {
                throw new IOException("the key in " + keyFile + " has a password; remove it with `openssl pkey`");
            }
        }
        throw new IOException(keyFile + " holds no PEM private key");
    }

    private PrivateKey usable(PrivateKeyInfo info) throws IOException {
        AlgorithmIdentifier kind = info.getPrivateKeyAlgorithm();
        boolean isRsa = kind.getAlgorithm().equals(PKCSObjectIdentifiers.rsaEncryption);
        try {
            if (isRsa || (kind.getParameters() != null && CURVES.contains(kind.getParameters()))) {
                PrivateKey key = KeyFactory.getInstance(isRsa ? "RSA" : "EC")
                        .generatePrivate(new PKCS8EncodedKeySpec(info.getEncoded()));
                if (!(key instanceof RSAKey rsa) || rsa.getModulus().bitLength() >= LEAST_RSA_BITS) {
                    return key;
                }
            }
        } catch (GeneralSecurityException e) {
            throw new IOException("the key in " + keyFile + " is damaged", e);
        }
        throw new IOException("the key in " + keyFile + " is not P-256, P-384, or RSA of at least 2,048 bits");
    }

    private static boolean isFor(X509Certificate certificate, PrivateKey key) {
        try {
            Signature signature = Signature.getInstance(key instanceof RSAKey ? "SHA256withRSA" : "SHA256withECDSA");
            signature.initSign(key);
            byte[] ofNothing = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(ofNothing);
        } catch (GeneralSecurityException anotherKindOfKey) {
            return false;
        }
    }

    private static List<Object> blocks(Path file, String text) throws IOException {
        // Files that were joined with `cat` may lack a line break between them, and pasted ones are indented.
        String tidy = text.replace("\uFEFF", "").replace("----------", "-----\n-----").lines().map(String::strip)
                .collect(Collectors.joining("\n"));
        List<Object> blocks = new ArrayList<>();
        try (PEMParser parser = new PEMParser(new StringReader(tidy))) {
            for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
                blocks.add(block);
            }
        } catch (IOException | RuntimeException e) {
            throw new IOException(file + " is cut short or damaged: " + e.getMessage(), e);
        }
        return blocks;
    }

    @Override
    public String toString() {
        return "PemFiles[" + certificateFile + ", " + keyFile + "]";
    }
}
