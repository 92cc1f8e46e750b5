package dev.hawser.transport;

import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;

/** Certificates and P-256 keys to and from their standard bytes. Bad bytes throw {@link MalformedException}. */
public final class Der {
    private Der() {}

    public static X509Certificate certificate(byte[] bytes) {
        try {
            return (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(bytes));
        } catch (CertificateException e) {
            throw new MalformedException("not an X.509 certificate");
        }
    }

    public static List<X509Certificate> chain(List<byte[]> certificates) {
        WireReader.require(!certificates.isEmpty(), "no certificate");
        return certificates.stream().map(Der::certificate).toList();
    }

    public static PrivateKey privateKey(byte[] bytes) {
        try {
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(bytes));
        } catch (GeneralSecurityException e) {
            throw new MalformedException("not an elliptic-curve private key");
        }
    }

    public static PublicKey publicKey(byte[] bytes) {
        try {
            return KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(bytes));
        } catch (GeneralSecurityException e) {
            throw new MalformedException("not an elliptic-curve public key");
        }
    }

    public static byte[] bytes(X509Certificate certificate) {
        try {
            return certificate.getEncoded();
        } catch (CertificateEncodingException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The text of a {@code ca.pem} file. */
    public static String pem(List<X509Certificate> certificates) {
        return certificates.stream().map(certificate -> pem("CERTIFICATE", bytes(certificate)))
                .collect(Collectors.joining());
    }

    public static String pem(String label, byte[] der) {
        return "-----BEGIN " + label + "-----\n" + Base64.getMimeEncoder(64, new byte[]{'\n'}).encodeToString(der)
                + "\n-----END " + label + "-----\n";
    }
}
