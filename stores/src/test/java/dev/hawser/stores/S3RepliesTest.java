package dev.hawser.stores;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore.Item;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.store.StoreException.Kind;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
        store = storeAt(server.getAddress().getPort());
    }

    private static S3Store storeAt(int port) {
        return new S3Store(URI.create("http://127.0.0.1:" + port), "us-east-1", "bucket", "p/",
                () -> new S3Keys("id", "secret", null));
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
    void aServerThatHasNoVersionsIsListedPlainly() {
        script.addAll(List.of(error(501, "NotImplemented"),
                page(false, "<Contents><Key>p/a</Key><Size>7</Size></Contents>"), page(false, "")));
        assertEquals(List.of(new Shredder.Copy("a", "", 7)), store.copies(""));
    }

    @Test
    void aDeletionThatOnlyHidesAnObjectFails() {
        script.add(exchange -> {
            exchange.getResponseHeaders().add("x-amz-delete-marker", "true");
            exchange.sendResponseHeaders(204, -1);
        });
        assertEquals(Kind.UNAVAILABLE, failure(() -> store.delete(new Shredder.Copy("a", "", 7))));
    }

    @Test
    @Timeout(20)
    void aListingOfVersionsThatHangsEnds() {
        Semaphore over = new Semaphore(0);
        script.add(_ -> over.acquireUninterruptibly());
        try {
            assertEquals(Kind.UNAVAILABLE, failure(() -> Stores.shredder(store, Duration.ofMillis(100)).copies("")));
        } finally {
            over.release(100);
        }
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
    @Timeout(60)
    void aTrickleThatWasGivenUpIsHungUpOn() throws InterruptedException {
        GuardedStore guarded = new GuardedStore(store, Duration.ofMinutes(5));
        Semaphore hungUp = new Semaphore(0);
        script.add(exchange -> {
            guarded.close();
            exchange.sendResponseHeaders(206, 1 << 20);
            try {
                while (true) {
                    exchange.getResponseBody().write(0);
                    exchange.getResponseBody().flush();
                    LockSupport.parkNanos(10_000_000);
                }
            } finally {
                hungUp.release();
            }
        });
        assertEquals(Kind.UNAVAILABLE, failure(() -> guarded.get("x", 0, 1 << 20)));
        hungUp.acquire();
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
        script.add(page(false, "<Contents><Key>p/a</Key></Contents><Contents><Key>p/b</Key></Contents>"));
        assertEquals(Kind.WRONG, failure(() -> store.listAll("", "")));
    }

    /** SeaweedFS 10496 and RustFS 1165. */
    @Test
    void aListingMayBeginWithTheKeyThatItWasToStartAfter() {
        script.add(page(false, "<Contents><Key>p/a</Key><Size>1</Size></Contents>"));
        assertEquals(List.of(new Item("a", 1)), store.listAll("", ""));
    }

    @Test
    void aReplyThatUpsetsTheJdksParsersIsAFailureOfTheStore() {
        script.add(exchange -> {
            exchange.getResponseHeaders().add("WWW-Authenticate", "");
            exchange.sendResponseHeaders(401, -1);
        });
        assertThrows(StoreException.class, () -> store.get("x", 0, 2));
        script.clear();
        script.add(reply(502, "<!DOCTYPE html [ \u0001 ]><html></html>"));
        assertEquals(Kind.UNAVAILABLE, failure(() -> store.get("x", 0, 2)));
    }

    @Test
    void aServerThatIgnoresRangeHasDamagedNothing() {
        script.add(reply(200, "abc"));
        assertEquals(Kind.UNAVAILABLE, failure(() -> store.get("x", 1, 2)));
    }

    @Test
    void anUploadThatMeetsAnotherIsTriedAgain() {
        script.addAll(List.of(error(409, "ConditionalRequestConflict"), error(412, "PreconditionFailed")));
        store.put("x", CONTENT);
        assertEquals(2, requests.size());
    }

    @Test
    void aClockIsAllowedForThoughTheFirstRequestIsALargeUpload() throws IOException {
        List<String> heads = new CopyOnWriteArrayList<>();
        String refusal = "403 Forbidden\r\nDate: Tue, 02 Jan 2001 10:00:00 GMT";
        try (ServerSocket raw = answering(heads, refusal, refusal, "412 Precondition Failed")) {
            storeAt(raw.getLocalPort()).put("x", Content.of(new byte[8 << 20]));
        }
        assertTrue(heads.getLast().matches(".PUT .*X-Amz-Date: 20010102T10.*"), heads::toString);
    }

    @Test
    void aClockThatIsFarFromTheServersIsAllowedFor() throws IOException {
        List<String> heads = new CopyOnWriteArrayList<>();
        try (ServerSocket raw = answering(heads, "403 Forbidden\r\nDate: Tue, 02 Jan 2001 10:00:00 GMT", "200 OK")) {
            storeAt(raw.getLocalPort()).put("x", Content.of(new byte[0]));
        }
        assertTrue(heads.getLast().contains("X-Amz-Date: 20010102T10"), heads::toString);
    }

    @Test
    void aLargeUploadThatIsRefusedUnsentKeepsItsStatus() throws IOException {
        Content large = Content.of(new byte[8 << 20]);
        try (ServerSocket raw = answering(new CopyOnWriteArrayList<>(), "403 Forbidden", "403 Forbidden",
                "412 Precondition Failed")) {
            assertEquals(Kind.DENIED, failure(() -> storeAt(raw.getLocalPort()).put("x", large)));
            storeAt(raw.getLocalPort()).put("x", large);
        }
    }

    /** The JDK's server sets the date itself, and asks for every body. */
    private static ServerSocket answering(List<String> heads, String... replies) throws IOException {
        ServerSocket raw = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
        Thread.startVirtualThread(() -> Stream.of(replies).forEach(reply -> {
            try (Socket socket = raw.accept()) {
                heads.add(new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
                        .lines().takeWhile(line -> !line.isEmpty()).toList().toString());
                socket.getOutputStream()
                        .write(("HTTP/1.1 " + reply + "\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
                                .getBytes(StandardCharsets.UTF_8));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
        return raw;
    }

    @Test
    void theSignatureCoversAnUploadsChecksumAndCondition() {
        List<String> signed = new CopyOnWriteArrayList<>();
        script.add(exchange -> {
            signed.add(exchange.getRequestHeaders().getFirst("Authorization"));
            signed.add(exchange.getRequestHeaders().getFirst("Content-MD5"));
            exchange.sendResponseHeaders(200, -1);
        });
        store.put("x", Content.of("abc".getBytes(StandardCharsets.UTF_8)));
        assertTrue(signed.getFirst().contains("SignedHeaders=content-md5;content-type;host;if-none-match;"),
                signed::toString);
        assertEquals("kAFQmDzST7DWlj99KOF/cg==", signed.getLast());
    }

    @Test
    void aReplyThatIsNoWholeListingIsNotAnEmptyOne() {
        for (String body : List.of("", "hello", "<html></html>", "<Error><Code>InternalError</Code></Error>",
                "<ListBucketResult><Contents><Key>p/a</Key>",
                "<ListBucketResult>" + " ".repeat(5 << 20) + "</ListBucketResult>",
                "<ListBucketResult><Contents><Key>p/a</Key><Size>big</Size></Contents></ListBucketResult>",
                "<!DOCTYPE a [<!ENTITY e 'p/a'>]><ListBucketResult><Contents><Key>&e;</Key></Contents></ListBucketResult>")) {
            script.clear();
            script.add(reply(200, body));
            assertEquals(Kind.UNAVAILABLE, failure(() -> store.list("", "")));
        }
    }

    @Test
    void aListingMayHaveANamespaceEscapesAndOtherFields() {
        script.add(reply(200, """
                <?xml version="1.0" encoding="UTF-8"?>
                <ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Name>bucket</Name>
                <Contents><Key>p/a&amp;b</Key><Owner><ID>1</ID><Size>9</Size></Owner><Size>7</Size></Contents>
                <Contents><Key>p/folder/</Key><Size>0</Size></Contents></ListBucketResult>"""));
        assertEquals(List.of(new Item("a&b", 7)), store.list("", ""));
    }
}
