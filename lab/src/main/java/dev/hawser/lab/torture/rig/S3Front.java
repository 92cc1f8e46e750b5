package dev.hawser.lab.torture.rig;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.ArchiveLocation;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Serves the rig's archive by S3's protocol, as slowly as S3 does. It checks no signature, and listens only on loopback. */
public final class S3Front implements Closeable {
    public enum Mood {
        SOUND,
        /** No request that comes meanwhile is ever answered: it gets silence, or a byte now and then. */
        HUNG,
        /** Half of the replies are ones that S3 never gives. */
        ODD
    }

    /** For a bundle. */
    static final String CREDENTIALS = "aws_access_key_id = torture\naws_secret_access_key = torture\n";
    private static final String BUCKET = "/torture";
    private static final Duration LATENCY = Duration.ofMillis(150);
    private static final Duration TRICKLE = Duration.ofSeconds(5);

    private final ObjectStore objects;
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0);
    private final ExecutorService threads = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private volatile Mood mood = Mood.SOUND;

    S3Front(ObjectStore objects) throws IOException {
        this.objects = objects;
        server.setExecutor(threads);
        server.createContext(BUCKET, this::handle);
        server.start();
    }

    ArchiveLocation location() {
        return new ArchiveLocation("s3:/" + BUCKET, "http://127.0.0.1:" + server.getAddress().getPort(), "us-east-1");
    }

    public void set(Mood next) {
        mood = next;
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Thread.sleep(LATENCY);
            if (mood == Mood.HUNG) {
                hang(exchange);
            } else if (mood == Mood.ODD && ThreadLocalRandom.current().nextBoolean()) {
                answerOddly(exchange);
            } else {
                answer(exchange);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        try {
            if (path.equals(BUCKET)) {
                reply(exchange, 200, listing(exchange.getRequestURI().getRawQuery()));
            } else if (exchange.getRequestMethod().equals("PUT")) {
                objects.put(path.substring(BUCKET.length() + 1), Content.of(exchange.getRequestBody().readAllBytes()));
                reply(exchange, 200, "");
            } else {
                read(exchange, path.substring(BUCKET.length() + 1));
            }
        } catch (StoreException failure) {
            boolean missing = failure.kind() == StoreException.Kind.MISSING;
            reply(exchange, missing ? 404 : 503,
                    "<Error><Code>" + (missing ? "NoSuchKey" : "ServiceUnavailable") + "</Code></Error>");
        }
    }

    private String listing(String query) {
        Map<String, String> asked = Stream.of(query.split("&")).map(pair -> pair.split("=", 2)).collect(
                Collectors.toMap(pair -> pair[0], pair -> URLDecoder.decode(pair[1], StandardCharsets.UTF_8)));
        return objects.list(asked.getOrDefault("prefix", ""), asked.getOrDefault("start-after", "")).stream()
                .limit(1000)
                .map(item -> "<Contents><Key>" + item.name() + "</Key><Size>" + item.size() + "</Size></Contents>")
                .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>"));
    }

    private void read(HttpExchange exchange, String name) throws IOException {
        String range = exchange.getRequestHeaders().getFirst("Range");
        String[] ends = (range == null ? "0-" : range.substring("bytes=".length())).split("-", 2);
        int first = Integer.parseInt(ends[0]);
        try (InputStream in = objects.open(name, first)) {
            byte[] bytes = ends[1].isEmpty() ? in.readAllBytes() : in.readNBytes(Integer.parseInt(ends[1]) + 1 - first);
            reply(exchange, range == null ? 200 : bytes.length == 0 ? 416 : 206, bytes);
        }
    }

    private static void hang(HttpExchange exchange) throws IOException, InterruptedException {
        if (ThreadLocalRandom.current().nextBoolean()) {
            Thread.sleep(Long.MAX_VALUE);
        }
        exchange.sendResponseHeaders(206, Integer.MAX_VALUE);
        while (true) {
            exchange.getResponseBody().write(0);
            exchange.getResponseBody().flush();
            Thread.sleep(TRICKLE);
        }
    }

    private static void answerOddly(HttpExchange exchange) throws IOException {
        exchange.getRequestBody().readAllBytes();
        switch (ThreadLocalRandom.current().nextInt(5)) {
            case 0 -> {
                exchange.getResponseHeaders().add("WWW-Authenticate", "");
                reply(exchange, 401, "");
            }
            case 1 -> reply(exchange, 502, "<!DOCTYPE html [ \u0001 ]><html><body>Bad gateway</body></html>");
            case 2 -> reply(exchange, 200, "<html><body>Sign in to continue</body></html>");
            // The body ends before its length.
            case 3 -> exchange.sendResponseHeaders(206, Integer.MAX_VALUE);
            default -> {
                // The connection closes with no reply.
            }
        }
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        reply(exchange, status, body.getBytes(StandardCharsets.UTF_8));
    }

    private static void reply(HttpExchange exchange, int status, byte[] body) throws IOException {
        exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
        exchange.getResponseBody().write(body);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        server.stop(0);
    }
}
