import dev.hawser.api.Event;
import dev.hawser.client.HawserClient;
import dev.hawser.client.ReadOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** A well-behaved tenant that uses every pool of node 1: open loop, Poisson, and timed from when each call was due. */
final class Neighbour {
    private static final String TENANT = "neighbour";
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** Latencies in microseconds. Only appends and reads have a limit; {@code others} are pages, proofs and so on. */
    record Result(Histogram appends, Histogram reads, Histogram others, LongAdder failed) {
        long failures() {
            return failed.sum();
        }

        boolean inLimit() {
            return List.of(appends, reads).stream()
                    .allMatch(each -> millis(each, 99) <= 25 && millis(each, 99.9) <= 100);
        }

        @Override
        public String toString() {
            return "append %.0f/%.0f read %.0f/%.0f other %.0f".formatted(millis(appends, 99), millis(appends, 99.9),
                    millis(reads, 99), millis(reads, 99.9), millis(others, 99));
        }

        private static double millis(Histogram histogram, double percentile) {
            return histogram.getValueAtPercentile(percentile) / 1000.0;
        }
    }

    private interface Job {
        void run(Result result, long due) throws Exception;
    }

    private final Site site;
    private final HawserClient client;
    private final SSLContext tls;
    private final HttpClient http;
    private final String sink;
    private final String longStream;
    private final String far;
    private volatile String lastFailure = "";

    Neighbour(Site site) throws IOException, GeneralSecurityException {
        this.site = site;
        client = HawserClient.connect(site.profile(TENANT)).withTimeout(TIMEOUT);
        KeyStore roots = KeyStore.getInstance("JKS");
        roots.load(null, null);
        try (InputStream pem = Files.newInputStream(site.cluster().resolve("ca.pem"))) {
            roots.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(roots);
        tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        http = newHttpClient();
        sink = site.stream(TENANT, "sink");
        longStream = site.stream(TENANT, "long");
        far = site.stream(TENANT, "far");
    }

    Result run(Duration time) {
        Result result = new Result(new ConcurrentHistogram(3), new ConcurrentHistogram(3), new ConcurrentHistogram(3),
                new LongAdder());
        long end = System.nanoTime() + time.toNanos();
        try (ExecutorService jobs = Executors.newVirtualThreadPerTaskExecutor();
                ExecutorService pacers = Executors.newCachedThreadPool()) {
            Pacer pace = (rate, job) -> pacers.execute(() -> pace(rate, end, jobs, result, job));
            pace.at(500, this::appendAndRead);
            pace.at(100, this::appendAndReadOverHttp);
            for (Callable<?> other : others()) {
                pace.at(3, (into, due) -> time(into.others(), due, other));
            }
        }
        if (result.failures() > 0) {
            System.err.println("  last failure: " + lastFailure.substring(0, Math.min(90, lastFailure.length())));
        }
        return result;
    }

    private interface Pacer {
        void at(int rate, Job job);
    }

    private void pace(int rate, long end, ExecutorService jobs, Result result, Job job) {
        for (long next = System
                .nanoTime(); next < end; next += (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / rate)) {
            long due = next;
            while (System.nanoTime() < due) {
                LockSupport.parkNanos(due - System.nanoTime());
            }
            jobs.execute(() -> {
                try {
                    job.run(result, due);
                } catch (Exception e) {
                    lastFailure = String.valueOf(e.getMessage());
                    result.failed().increment();
                }
            });
        }
    }

    private void appendAndRead(Result result, long due) throws Exception {
        List<Event> events = Site.events(1, 2048);
        var appended = time(result.appends(), due, () -> client.append(TENANT, sink, events));
        ReadOptions one = ReadOptions.forward().withFrom(appended.version()).withLimit(1).withToken(appended.token());
        var page = time(result.reads(), System.nanoTime(), () -> client.atNode(1).read(TENANT, sink, one));
        if (!page.events().getFirst().event().equals(events.getFirst())) {
            throw new IOException("a read gave another event");
        }
    }

    /** The read is of a shard that node 1 does not hold, so it shares the forwarding links with the hog. */
    private void appendAndReadOverHttp(Result result, long due) throws Exception {
        time(result.appends(), due, () -> post(2048));
        time(result.reads(), System.nanoTime(), () -> send(request(far + "/events?limit=1")));
    }

    private List<Callable<?>> others() {
        return List.of(() -> post(40_000), () -> send(request(longStream + "/events?limit=200")),
                () -> send(request(longStream + "/feed?limit=100")),
                () -> send(request(longStream + "/receipt?version=1")),
                () -> client.atNode(1).read(TENANT, longStream, ReadOptions.forward().withLimit(200)),
                this::followOnANewConnection, this::connectAfresh);
    }

    private Object followOnANewConnection() throws IOException, InterruptedException {
        HttpClient fresh = newHttpClient();
        try {
            var lines = fresh.send(request(longStream + "/feed").header("Accept", "text/event-stream").build(),
                    HttpResponse.BodyHandlers.ofLines()).body();
            return lines.limit(10).filter(line -> line.startsWith("data:")).findFirst()
                    .orElseThrow(() -> new IOException("the event stream gave no event"));
        } finally {
            fresh.shutdownNow();
        }
    }

    private Object connectAfresh() {
        try (HawserClient fresh = HawserClient.connect(site.profile(TENANT))) {
            return fresh.withTimeout(TIMEOUT).atNode(1).read(TENANT, longStream, ReadOptions.forward().withLimit(1));
        }
    }

    private Object post(int bytes) throws IOException, InterruptedException {
        return send(request(sink + "/events")
                .POST(HttpRequest.BodyPublishers.ofString("{\"events\":[{\"data\":\"" + "x".repeat(bytes) + "\"}]}")));
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create("https://%s:%d/v1/tenants/%s/streams/%s".formatted(Site.HOST,
                site.httpPort(), TENANT, path))).header("Authorization", "Bearer " + client.key()).timeout(TIMEOUT);
    }

    private Object send(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() >= 300) {
            throw new IOException(response.body().replaceFirst(".*\"detail\":", ""));
        }
        return response;
    }

    private HttpClient newHttpClient() {
        return HttpClient.newBuilder().sslContext(tls).version(HttpClient.Version.HTTP_1_1).build();
    }

    private static <T> T time(Histogram histogram, long due, Callable<T> call) throws Exception {
        try {
            return call.call();
        } finally {
            histogram.recordValue((System.nanoTime() - due) / 1000);
        }
    }
}
