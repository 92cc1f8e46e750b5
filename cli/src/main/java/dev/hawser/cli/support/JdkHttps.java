package dev.hawser.cli.support;

import dev.hawser.client.Profile;
import dev.hawser.node.config.TrustFolder;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertStore;
import java.security.cert.CertificateFactory;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The JDK's own HTTP client, which shares no code with the server. */
public final class JdkHttps {
    private JdkHttps() {}

    public static HttpClient client(Profile profile) throws IOException, GeneralSecurityException {
        return client(tls(profile));
    }

    /** Trusts the files of {@code trust export} as the manual says, and so refuses removed nodes and retired keys. */
    public static HttpClient client(Path trustFolder) throws IOException, GeneralSecurityException {
        CertificateFactory x509 = CertificateFactory.getInstance("X.509");
        try (InputStream roots = Files.newInputStream(trustFolder.resolve(TrustFolder.CA));
                InputStream lists = Files.newInputStream(trustFolder.resolve(TrustFolder.CRL))) {
            PKIXBuilderParameters rules = new PKIXBuilderParameters(x509.generateCertificates(roots).stream()
                    .map(root -> new TrustAnchor((X509Certificate) root, null)).collect(Collectors.toSet()), null);
            rules.addCertStore(
                    CertStore.getInstance("Collection", new CollectionCertStoreParameters(x509.generateCRLs(lists))));
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(new CertPathTrustManagerParameters(rules));
            return client(tls(trust));
        }
    }

    private static HttpClient client(SSLContext tls) {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tls)
                .proxy(HttpClient.Builder.NO_PROXY).build();
    }

    /** Trusts the profile's cluster, and nothing else. */
    public static SSLContext tls(Profile profile) throws IOException, GeneralSecurityException {
        KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
        roots.load(null, null);
        for (X509Certificate root : profile.roots()) {
            roots.setCertificateEntry("root-" + roots.size(), root);
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(roots);
        return tls(trust);
    }

    private static SSLContext tls(TrustManagerFactory trust) throws GeneralSecurityException {
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        return tls;
    }
}
