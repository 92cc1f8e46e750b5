package dev.hawser.stores;

import dev.hawser.archive.store.Content;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.ProtocolException;
import java.net.Proxy;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;

/**
 * Signs requests with the AWS SDK's signer, and sends them to one server, never by way of a proxy or a redirection.
 * The SDK's own client cost more than all else that archiving does: see {@code journal/the-cost-of-archiving.md}.
 */
final class S3Endpoint {
    private static final int CONNECT_MILLIS = 5_000;
    private static final int SILENCE_MILLIS = 20_000;
    /** A server that refuses a larger upload may close the connection under it, and so is asked first. */
    private static final int UNANNOUNCED_BYTES = 64 << 10;
    private static final int PIECE_BYTES = 128 << 10;
    private static final int TRIES = 3;
    private static final int BACKOFF_MILLIS = 200;
    private static final Set<Integer> PASSING_STATUSES = Set.of(408, 409, 429, 500, 502, 503, 504);
    /** S3 refuses a signature that is 15 minutes off. */
    private static final Duration TOLERATED_SKEW = Duration.ofMinutes(4);

    static {
        // The JDK keeps only five idle connections, so most requests that are made together would each need a handshake.
        System.getProperties().putIfAbsent("http.maxConnections", "" + GuardedStore.MOST_TOGETHER);
    }

    /** The server's answer, if that is not a success. */
    static final class Refusal extends IOException {
        private static final long serialVersionUID = 1;

        final int status;
        /** Empty if it gave none. */
        final String code;

        Refusal(int status, S3Reply reply) {
            super((status + " " + reply.field("Code")).strip()
                    + (reply.field("Message").isEmpty() ? "" : " (" + reply.field("Message") + ")"));
            this.status = status;
            code = reply.field("Code");
        }
    }

    private final URI server;
    private final String region;
    private final Supplier<S3Keys> keys;
    private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
    private volatile Clock clock = Clock.systemUTC();

    S3Endpoint(URI server, String region, Supplier<S3Keys> keys) {
        this.server = server;
        this.region = region;
        this.keys = keys;
    }

    /** Returns the connection once it has a success's headers. The caller reads the rest, or disconnects. */
    HttpURLConnection send(SdkHttpRequest.Builder request, @Nullable Content body) throws IOException {
        SdkHttpRequest unsigned = request.protocol(server.getScheme()).host(server.getHost()).port(server.getPort())
                .build();
        for (int tries = 1;; tries++) {
            Clock signedBy = clock;
            try {
                return exchange(sign(unsigned, signedBy), body);
            } catch (IOException failure) {
                if (body != null && failure instanceof Refusal refusal && refusal.status == 403
                        && refusal.code.isEmpty() && signedBy.equals(clock)) {
                    learnTime(unsigned);
                }
                if (tries == TRIES || !(mayPass(failure) || !signedBy.equals(clock))) {
                    throw failure;
                }
                backOff(tries);
            }
        }
    }

    /** An upload that is refused unsent has lost the reply's date, which a refused read of the same name gives. */
    private void learnTime(SdkHttpRequest upload) {
        try {
            exchange(sign(upload.copy(read -> read.method(SdkHttpMethod.GET).clearHeaders()), clock), null)
                    .disconnect();
        } catch (IOException expected) {
            // A refusal has set the clock.
        }
    }

    private static boolean mayPass(IOException failure) {
        return !(failure instanceof Refusal refusal) || PASSING_STATUSES.contains(refusal.status)
                || refusal.code.equals("RequestTimeout");
    }

    private static void backOff(int tries) throws InterruptedIOException {
        StandIn.requireAwaited();
        try {
            Thread.sleep(ThreadLocalRandom.current().nextLong((long) BACKOFF_MILLIS * tries));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted");
        }
    }

    /** The signature covers an upload through its {@code Content-MD5}, so the body is not hashed again. */
    private SdkHttpRequest sign(SdkHttpRequest request, Clock time) {
        S3Keys now = keys.get();
        AwsCredentialsIdentity identity = now.token() == null
                ? AwsCredentialsIdentity.create(now.id(), now.secret())
                : AwsSessionCredentialsIdentity.create(now.id(), now.secret(), now.token());
        return signer.sign(signing -> signing.identity(identity).request(request)
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                .putProperty(AwsV4HttpSigner.REGION_NAME, region).putProperty(AwsV4HttpSigner.SIGNING_CLOCK, time)
                .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)).request();
    }

    private HttpURLConnection exchange(SdkHttpRequest request, @Nullable Content body) throws IOException {
        HttpURLConnection connection = (HttpURLConnection) request.getUri().toURL().openConnection(Proxy.NO_PROXY);
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout(CONNECT_MILLIS);
        connection.setReadTimeout(SILENCE_MILLIS);
        connection.setRequestMethod(request.method().name());
        request.forEachHeader((name, values) -> connection.setRequestProperty(name, values.getFirst()));
        try {
            if (body != null) {
                upload(connection, body);
            }
            if (connection.getResponseCode() / 100 != 2) {
                throw refusal(connection);
            }
            return connection;
        } catch (IOException failure) {
            if (!(failure instanceof Refusal)) {
                connection.disconnect();
            }
            throw failure;
        } catch (RuntimeException unparsed) {
            connection.disconnect();
            throw new IOException("its reply cannot be understood: " + unparsed, unparsed);
        }
    }

    private static void upload(HttpURLConnection connection, Content body) throws IOException {
        connection.setDoOutput(true);
        connection.setFixedLengthStreamingMode(body.size());
        if (body.size() > UNANNOUNCED_BYTES) {
            connection.setRequestProperty("Expect", "100-continue");
        }
        // A socket has no timeout on writing. This frees the thread, unless TLS makes the close wait for it.
        CompletableFuture<Boolean> late = new CompletableFuture<Boolean>().completeOnTimeout(true,
                SILENCE_MILLIS + body.size() / GuardedStore.LEAST_BYTES_PER_MILLI, TimeUnit.MILLISECONDS);
        var _ = late.thenRunAsync(connection::disconnect, Thread::startVirtualThread);
        try (InputStream in = body.open(); OutputStream out = connection.getOutputStream()) {
            byte[] piece = new byte[Math.clamp(body.size(), 1, PIECE_BYTES)];
            for (int count; (count = in.read(piece)) >= 0;) {
                out.write(piece, 0, count);
            }
        } catch (ProtocolException refusedUnsent) {
            // The JDK keeps only the status of such a refusal.
            throw new Refusal(connection.getResponseCode(), S3Reply.NONE);
        } finally {
            late.cancel(false);
        }
    }

    private Refusal refusal(HttpURLConnection connection) throws IOException {
        long date = connection.getDate();
        if (date != 0 && Math.abs(date - clock.millis()) > TOLERATED_SKEW.toMillis()) {
            clock = Clock.offset(Clock.systemUTC(), Duration.ofMillis(date - System.currentTimeMillis()));
        }
        int status = connection.getResponseCode();
        try (InputStream in = Objects.requireNonNullElseGet(connection.getErrorStream(),
                InputStream::nullInputStream)) {
            return new Refusal(status, S3Reply.read(in));
        } catch (IOException unreadable) {
            connection.disconnect();
            return new Refusal(status, S3Reply.NONE);
        }
    }
}
