package dev.hawser.admin.pki;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.transport.Der;
import dev.hawser.transport.TlsKey;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.util.Date;
import java.util.List;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;

class PemFilesTest {
    private static final Authority ISSUER = Authority.create();

    @Test
    void filesAsPeopleSaveThemGiveOneResult() throws Exception {
        for (KeyPair pair : List.of(pair("RSA", 2048), pair("EC", 256), pair("EC", 384))) {
            List<X509Certificate> chain = List.of(certify(pair), ISSUER.ca());
            String clean = Der.pem(chain);
            String traditional = traditional(pair);
            assertTrue(traditional.startsWith("-----BEGIN " + pair.getPublic().getAlgorithm() + " PRIVATE KEY"));
            for (String key : List.of(pkcs8(pair), traditional,
                    "-----BEGIN EC PARAMETERS-----\nBggqhkjOPQMBBw==\n-----END EC PARAMETERS-----\n" + traditional)) {
                for (String both : List.of(clean + key, key + Der.pem(chain.reversed()),
                        (clean + key).replace("\n", "\r\n"), clean.strip() + key.strip(), clean + "\uFEFF" + key,
                        "Bag Attributes\n    localKeyID: 01\n" + clean + clean + key, (clean + key).indent(4))) {
                    TlsKey parsed = parse(both, both);
                    assertEquals(chain, parsed.chain());
                }
                assertTrue(parse(clean, key).serving().isServer());
            }
        }
    }

    @Test
    void aFileThatCannotBeUsedIsNamedWithTheCause() throws Exception {
        KeyPair pair = pair("EC", 256);
        String chain = Der.pem(List.of(certify(pair), ISSUER.ca()));
        String key = pkcs8(pair);
        assertRefused("", key, "chain.pem holds no PEM certificate");
        assertRefused(chain, chain, "key.pem holds no PEM private key");
        assertRefused(chain.substring(0, chain.length() - 100), key, "chain.pem is cut short");
        assertRefused(chain, key.substring(0, 60), "key.pem is cut short");
        assertRefused(chain, pkcs8(pair("EC", 256)), "no certificate in chain.pem is for the key in key.pem");
        assertRefused(chain, pkcs8(pair("RSA", 1024)), "at least 2,048 bits");
        assertRefused(chain, pkcs8(pair("Ed25519", 255)), "is not P-256");
        assertRefused(chain, traditional(pair).replaceFirst("\n",
                "\nProc-Type: 4,ENCRYPTED\nDEK-Info: AES-128-CBC,00112233445566778899AABBCCDDEEFF\n\n"), "password");
    }

    @Test
    void onlyHostsCanBeAskedFor() {
        assertEquals(List.of("a.example.net", "10.0.0.1", "::1"),
                HttpsNames.parse("A.example.net, 10.0.0.1 [::1],"));
        for (String bad : List.of("*.example.net", "a:443", "https://a", "1.hawser.invalid", "a,".repeat(501))) {
            assertThrows(IllegalArgumentException.class, () -> HttpsNames.parse(bad), bad);
        }
    }

    private static void assertRefused(String certificates, String key, String cause) {
        String said = assertThrows(IOException.class, () -> parse(certificates, key)).getMessage();
        assertTrue(said.contains(cause), said);
    }

    private static TlsKey parse(String certificates, String key) throws IOException {
        return new PemFiles(Path.of("chain.pem"), certificates, Path.of("key.pem"), key).parse();
    }

    /** Unlike the JDK's, this provider's keys name their curve in SEC1 too, as OpenSSL's do. */
    private static KeyPair pair(String algorithm, int bits) throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm, new BouncyCastleProvider());
        generator.initialize(bits);
        return generator.generateKeyPair();
    }

    private static String pkcs8(KeyPair pair) {
        return Der.pem("PRIVATE KEY", pair.getPrivate().getEncoded());
    }

    private static String traditional(KeyPair pair) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(pair.getPrivate());
        }
        return text.toString();
    }

    private static X509Certificate certify(KeyPair pair) throws Exception {
        Date end = ISSUER.ca().getNotAfter();
        return Der.certificate(new JcaX509v3CertificateBuilder(ISSUER.ca(), BigInteger.ONE, ISSUER.ca().getNotBefore(),
                end, Certificates.formerNodeName(1), pair.getPublic())
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(ISSUER.caKey())).getEncoded());
    }
}
