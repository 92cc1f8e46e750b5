package dev.hawser.stores;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore.Item;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.store.StoreException.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** Replies that S3 documents, and that a real server will not give on request. */
class S3RepliesTest {
    private static final Content CONTENT = Content.of(new byte[100]);

    private final Queue<HttpHandler> script = new ConcurrentLinkedQueue<>();
    private final List<String> requests = new CopyOnWriteArrayList<>();
    private HttpServer server;
    private S3Store store;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI() + " "
                    + exchange.getRequestHeaders().getFirst("If-None-Match"));
            exchange.getRequestBody().readAllBytes();
            (script.size() > 1 ? script.remove() : script.element()).handle(exchange);
            exchange.close();
        });
        server.start();
        store = new S3Store(URI.create("http://127.0.0.1:" + server.getAddress().getPort()), "us-east-1", "bucket",
                "p/", () -> new S3Keys("id", "secret", null));
    }

    @AfterEach
    void stop() {
        store.close();
        server.stop(0);
    }

    private static HttpHandler reply(int status, String body) {
        return exchange -> {
            exchange.sendResponseHeaders(status, body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        };
    }

    private static HttpHandler error(int status, String code) {
        return reply(status, "<Error><Code>" + code + "</Code><Message>no</Message></Error>");
    }

    private static HttpHandler page(boolean truncated, String more) {
        return reply(200, "<ListBucketResult><IsTruncated>" + truncated + "</IsTruncated>" + more
                + "</ListBucketResult>");
    }

    private static Kind failure(Executable call) {
        return assertThrows(StoreException.class, call).kind();
    }

    @Test
    void aRetriedUploadThatMeetsItsOwnObjectSucceeds() {
        script.addAll(List.of(HttpExchange::close, error(412, "PreconditionFailed")));
        store.put("x", CONTENT);
        assertEquals(List.of("PUT /bucket/p/x *", "PUT /bucket/p/x *"), requests);
    }

    @Test
    void anUploadThatLosesARaceIsNotCalledStored() {
        script.add(error(409, "ConditionalRequestConflict"));
        assertEquals(Kind.UNAVAILABLE, failure(() -> store.put("x", CONTENT)));
    }

    @Test
    void aPrefixThatIsScalingIsTriedAgain() {
        script.addAll(List.of(error(503, "SlowDown"), reply(206, "ab")));
        assertEquals('b', store.get("x", 0, 2)[1]);
    }

    @Test
    void aFullStoreSaysSo() {
        script.add(error(400, "XMinioAdminBucketQuotaExceeded"));
        assertEquals(Kind.FULL, failure(() -> store.put("x", CONTENT)));
    }

    @Test
    void aRedirectionIsNotFollowed() {
        script.add(exchange -> {
            exchange.getResponseHeaders().add("Location", "/elsewhere");
            error(307, "TemporaryRedirect").handle(exchange);
        });
        assertEquals(Kind.UNAVAILABLE, failure(() -> store.get("x", 0, 2)));
        assertTrue(requests.stream().noneMatch(request -> request.contains("elsewhere")), requests::toString);
    }

    @Test
    void aBrokenConnectionIsNotDamage() {
        script.add(exchange -> {
            exchange.sendResponseHeaders(206, 10);
            exchange.getResponseBody().write(1);
            exchange.getResponseBody().flush();
        });
        assertEquals(Kind.UNAVAILABLE, failure(() -> store.get("x", 0, 10)));
    }

    @Test
    void aListingGoesOnPastAnEmptyPageAndPastOneThatClaimsToBeTheLast() {
        script.addAll(List.of(page(true, "<NextContinuationToken>t</NextContinuationToken>"),
                page(false, "<Contents><Key>p/a</Key><Size>1</Size></Contents>"),
                page(false, "<Contents><Key>p/b</Key><Size>2</Size></Contents>"), page(false, "")));
        assertEquals(List.of(new Item("a", 1), new Item("b", 2)), store.listAll("", ""));
    }

    @Test
    void aListingThatRepeatsItselfIsRefused() {
        script.add(page(false, "<Contents><Key>p/a</Key><Size>1</Size></Contents>"));
        assertEquals(Kind.WRONG, failure(() -> store.listAll("", "")));
    }
}
