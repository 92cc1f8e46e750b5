package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.hawser.cli.support.JdkHttps;
import dev.hawser.testkit.Programs;
import dev.hawser.transport.TlsKey;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What standard HTTPS clients make of retired certificates, given the files that the commands keep up to date. */
@ExtendWith(ShortWaits.class)
class HttpsTrustTest {
    static final int TRUSTED = 0;
    static final int CERTIFICATE_REFUSED = 60;

    @TempDir
    Path dir;

    private interface Caller {
        int call(String url) throws Exception;
    }

    /** Serves under this key while the caller calls. */
    private static int serving(TlsKey key, Caller caller) throws Exception {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("node", key.key(), new char[0], key.chain().toArray(X509Certificate[]::new));
        KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(store, new char[0]);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), null, null);
        HttpsServer server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        server.start();
        try {
            return caller.call("https://127.0.0.1:" + server.getAddress().getPort() + "/");
        } finally {
            server.stop(0);
        }
    }

    static int curl(TlsKey key, String... options) throws Exception {
        String curl = Programs.findOrSkip("curl");
        return serving(key, url -> new ProcessBuilder(
                Stream.concat(Stream.of(curl, "-s", "-o", "/dev/null", "--noproxy", "*", "-m", "60", url),
                        Stream.of(options))
                        .toList())
                .start().waitFor());
    }

    private int callFromJava(TlsKey key) throws Exception {
        try (HttpClient http = JdkHttps.client(dir)) {
            return serving(key, url -> http
                    .send(HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.discarding())
                    .statusCode());
        }
    }

    private void assertTrusted(TlsKey key) throws Exception {
        assertEquals(TRUSTED, curl(key, "--cacert", file("ca.pem")));
        assertEquals(TRUSTED, curl(key, "--cacert", file("ca.pem"), "--crlfile", file("crl.pem")));
        assertEquals(404, callFromJava(key));
    }

    private void assertRefused(TlsKey key) throws Exception {
        assertEquals(CERTIFICATE_REFUSED, curl(key, "--cacert", file("ca.pem")));
        assertThrows(SSLHandshakeException.class, () -> callFromJava(key));
    }

    private String file(String name) {
        return dir.resolve(name).toString();
    }

    private String keepRoots(String name) throws IOException {
        return Files.copy(dir.resolve("ca.pem"), dir.resolve(name)).toString();
    }

    @Test
    void removedNodesAndRetiredKeysAreRefusedAndEarlierRootsKeepWorking() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 1, Map.of())) {
            String founding = keepRoots("founding.pem");
            TlsKey rotated = cluster.running(5).keys().tls();
            assertTrusted(rotated);
            cluster.ok("keys rotate --node 5");
            TlsKey removed = cluster.running(5).keys().tls();
            assertRefused(rotated);
            assertTrusted(removed);

            TlsKey replaced = cluster.running(4).keys().tls();
            cluster.ok("keys enrol --node 4");
            assertRefused(replaced);
            assertTrusted(cluster.running(4).keys().tls());

            cluster.ok("node remove 5");
            TlsKey underFirstAuthority = cluster.running(1).keys().tls();
            assertRefused(rotated);
            assertRefused(removed);
            assertTrusted(underFirstAuthority);
            String afterRemoval = keepRoots("after-removal.pem");

            cluster.ok("keys rotate --authority");
            TlsKey current = cluster.running(1).keys().tls();
            assertRefused(removed);
            assertRefused(underFirstAuthority);
            assertTrusted(current);
            assertEquals(TRUSTED, curl(current, "--cacert", founding));
            assertEquals(TRUSTED, curl(current, "--cacert", afterRemoval));
        }
    }
}
