package dev.hawser.lab.torture.load;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.cli.support.JdkHttps;
import dev.hawser.cli.support.Json;
import dev.hawser.client.Profile;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.lab.bench.HttpForms;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Makes appends and reads over HTTPS as its manual describes them, with the JDK's own client. */
final class HttpLinks implements AutoCloseable {
    private final ReadWriteLock renewal = new ReentrantReadWriteLock();
    private volatile HttpClient http;
    private volatile boolean usesRevocationLists;

    HttpLinks(Profile profile) throws IOException, GeneralSecurityException {
        http = JdkHttps.client(profile);
    }

    /** Returns once no request under the old trust is in flight, and its connections are closed. */
    void renewTrust(Path trustFolder) throws IOException {
        HttpClient renewed;
        try {
            renewed = JdkHttps.client(trustFolder);
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot use the trust files in " + trustFolder, e);
        }
        renewal.writeLock().lock();
        try {
            http.shutdownNow();
            http = renewed;
            usesRevocationLists = true;
        } finally {
            renewal.writeLock().unlock();
        }
    }

    boolean usesRevocationLists() {
        return usesRevocationLists;
    }

    Reply send(NodeSpec node, Request request, Duration limit) throws InterruptedException {
        HttpRequest.Builder message = switch (request) {
            case Request.Write append -> to(node, HttpForms.target(append))
                    .POST(HttpRequest.BodyPublishers.ofByteArray(HttpForms.body(append)));
            case Request.Read read -> to(node, HttpForms.target(read));
            default -> throw new IllegalArgumentException("only appends and reads go over HTTP");
        };
        renewal.readLock().lock();
        try {
            HttpResponse<byte[]> response = http.send(
                    message.header("Authorization", "Bearer " + request.key()).timeout(limit).build(),
                    HttpResponse.BodyHandlers.ofByteArray());
            return HttpForms.reply(request, response.statusCode(), Json.MAPPER.readTree(response.body()));
        } catch (ConnectException e) {
            return Reply.Failure.of(ErrorCode.UNAVAILABLE, "not sent");
        } catch (IOException e) {
            return Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, e.toString());
        } finally {
            renewal.readLock().unlock();
        }
    }

    boolean isReady(NodeSpec node, Duration limit) throws InterruptedException {
        try {
            return http.send(to(node, "/readyz").timeout(limit).build(), HttpResponse.BodyHandlers.discarding())
                    .statusCode() == HttpURLConnection.HTTP_OK;
        } catch (IOException e) {
            return false;
        }
    }

    private static HttpRequest.Builder to(NodeSpec node, String target) {
        return HttpRequest.newBuilder(URI.create("https://" + node.http() + target));
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
