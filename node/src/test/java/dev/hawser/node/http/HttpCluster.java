package dev.hawser.node.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.client.Passes;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.node.Await;
import dev.hawser.node.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A real cluster, and the JDK's HTTP client trusting only its authority. */
final class HttpCluster implements AutoCloseable {
    static final ObjectMapper JSON = new ObjectMapper();

    record Answer(int status, String contentType, String body, String leader) {
        JsonNode json() {
            try {
                return JSON.readTree(body);
            } catch (IOException e) {
                throw new UncheckedIOException(body, e);
            }
        }

        String text(String field) {
            return json().required(field).asText();
        }

        /** Such as "403 forbidden". */
        String problem() {
            return status + " " + text("code");
        }
    }

    final TestCluster nodes;
    final HttpClient http;

    HttpCluster(Path folder, int size, int shards) throws IOException, GeneralSecurityException {
        nodes = TestCluster.start(folder, size, shards);
        KeyStore roots = KeyStore.getInstance("JKS");
        roots.load(null, null);
        roots.setCertificateEntry("ca", nodes.authority().ca());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(roots);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        http = HttpClient.newBuilder().sslContext(tls).build();
    }

    /** Creates a tenant, and returns a key for it alone. */
    String tenant(String name, int width) {
        nodes.createTenant(name, width);
        return key(Access.READ_WRITE, name);
    }

    String key(Access access, String... tenants) {
        BearerKey key = new BearerKey(Passes.newKey(new SecureRandom()));
        long index = nodes
                .order(new Change.IssueCredential(Credential.of(key.hash(), access, List.of(tenants), "test"))).index();
        Await.until("all know the key", () -> nodes.nodes().stream()
                .allMatch(node -> node.engine().directory().unrevoked(key.text(0)) != null));
        return key.text(index);
    }

    HttpRequest.Builder request(int node, String key, String path) {
        HttpRequest.Builder request = HttpRequest
                .newBuilder(URI.create("https://" + nodes.founded().genesis().nodes().get(node - 1).http() + path));
        return key.isEmpty() ? request : request.header("Authorization", "Bearer " + key);
    }

    Answer get(int node, String key, String path) {
        return send(request(node, key, path));
    }

    Answer post(int node, String key, String path, String body) {
        return send(request(node, key, path).POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    Answer send(HttpRequest.Builder request) {
        HttpResponse<String> response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
        return new Answer(response.statusCode(), response.headers().firstValue("content-type").orElseThrow(),
                response.body(), response.headers().firstValue("hawser-leader").orElse(""));
    }

    @Override
    public void close() {
        http.shutdownNow();
        nodes.close();
    }
}
