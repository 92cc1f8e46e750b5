package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.hawser.cli.support.JdkHttps;
import dev.hawser.testkit.Programs;
import dev.hawser.transport.TlsKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.Locale;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;

/** Real HTTPS clients, each given a folder of trust files as the manual says. Debian's wget is GnuTLS, and xh rustls. */
enum HttpsCaller {
    CURL, CURL_WITH_LIST, WGET, PYTHON, NODE, GO, RUSTLS, JAVA;

    private static final String CONNECTED = "connected";
    private static final Pattern REFUSAL = Pattern.compile("(?i)certificat|subtree|PKIX|name syntax|SSL error");
    private static final Path GO_PROGRAM = Path.of("target/get-in-go").toAbsolutePath();
    private static boolean goIsBuilt;

    void assertConnects(Path trust, String url) throws Exception {
        assertEquals(CONNECTED, call(trust, url), name());
    }

    void assertTrusts(Path trust, TlsKey key) throws Exception {
        assertEquals(CONNECTED, callHolderOf(key, trust), this + " on " + key);
    }

    void assertRefuses(Path trust, TlsKey key) throws Exception {
        String said = callHolderOf(key, trust);
        assertTrue(REFUSAL.matcher(said).find(), this + " on " + key + ": " + said);
    }

    private String call(Path trust, String url) throws Exception {
        String roots = trust.resolve("ca.pem").toString();
        return switch (this) {
            case CURL -> run(program("curl", "-qfsS", "--cacert", roots, url));
            case CURL_WITH_LIST ->
                run(program("curl", "-qfsS", "--cacert", roots, "--crlfile", trust.resolve("crl.pem").toString(), url));
            case WGET -> run(program("wget", "--tries=1", "-O-", "--ca-certificate", roots, url));
            case PYTHON -> run(program("python3", "-c", "import ssl, sys, urllib.request as web;"
                    + " web.urlopen(sys.argv[2], context=ssl.create_default_context(cafile=sys.argv[1]))", roots, url));
            case NODE -> run(with(program("node", "-e", "fetch(process.argv[1]).then((reply) => reply.text())", url),
                    "NODE_EXTRA_CA_CERTS", roots));
            case GO -> run(new ProcessBuilder(goProgram(), roots, url));
            case RUSTLS -> run(program("xh", "--ignore-stdin", "--verify", roots, url));
            case JAVA -> callFromJava(trust, url);
        };
    }

    private static String callFromJava(Path trust, String url) throws Exception {
        try (HttpClient http = JdkHttps.client(trust)) {
            http.send(HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.discarding());
            return CONNECTED;
        } catch (SSLHandshakeException refused) {
            return refused.toString();
        }
    }

    private static synchronized String goProgram() throws Exception {
        if (!goIsBuilt) {
            assertEquals(CONNECTED,
                    run(with(program("go", "build", "-o", GO_PROGRAM.toString(), "src/test/go/get.go"), "CGO_ENABLED",
                            "0")));
            goIsBuilt = true;
        }
        return GO_PROGRAM.toString();
    }

    private static ProcessBuilder program(String... line) {
        line[0] = Programs.findOrSkip(line[0]);
        return new ProcessBuilder(line);
    }

    private static ProcessBuilder with(ProcessBuilder program, String variable, String value) {
        program.environment().put(variable, value);
        return program;
    }

    /** Returns what the program said if it failed. */
    private static String run(ProcessBuilder program) throws Exception {
        program.environment().keySet().removeIf(name -> name.toLowerCase(Locale.ROOT).endsWith("_proxy"));
        Process process = with(program, "LC_ALL", "C").redirectErrorStream(true).start();
        String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return process.waitFor() == 0 ? CONNECTED : said;
    }

    /** A client with the JDK's defaults, and one root. */
    static HttpClient trusting(Certificate root) throws Exception {
        KeyStore roots = KeyStore.getInstance("JKS");
        roots.load(null, null);
        roots.setCertificateEntry("ca", root);
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(roots);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        return HttpClient.newBuilder().sslContext(tls).build();
    }

    /** Starts a server on loopback that shows the key. */
    static HttpsServer serve(TlsKey key) throws Exception {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("node", key.key(), new char[0], key.chain().toArray(X509Certificate[]::new));
        KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(store, new char[0]);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), null, null);
        HttpsServer server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/",
                exchange -> exchange.sendResponseHeaders(204, -1));
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        server.start();
        return server;
    }

    private String callHolderOf(TlsKey key, Path trust) throws Exception {
        HttpsServer server = serve(key);
        try {
            return call(trust, "https://127.0.0.1:" + server.getAddress().getPort() + "/");
        } finally {
            server.stop(0);
        }
    }
}
