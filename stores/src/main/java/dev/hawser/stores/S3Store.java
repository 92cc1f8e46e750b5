package dev.hawser.stores;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.store.StoreException.Kind;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Objects under a prefix of an S3 bucket. It speaks to the endpoint that it is given and to no other host: every
 * setting that the SDK would otherwise seek in the environment, a profile or a metadata service is set here.
 */
public final class S3Store implements ObjectStore {
    private static final Duration CONNECT = Duration.ofSeconds(5);
    private static final Duration SILENCE = Duration.ofSeconds(20);
    /** A socket has no timeout on writing, so an upload as a whole must keep up this rate. */
    private static final long LEAST_BYTES_PER_SECOND = 256 << 10;
    /** S3 may answer with no key and a token for more, as when it passes over deleted keys. */
    private static final int MAX_EMPTY_PAGES = 1000;

    private final String bucket;
    private final String prefix;
    private final URI endpoint;
    private final String region;
    private final Supplier<S3Keys> keys;
    private @Nullable S3Client client;

    /**
     * @param prefix empty, or ending in a slash
     * @param keys asked for each request, so that they can change
     */
    public S3Store(URI endpoint, String region, String bucket, String prefix, Supplier<S3Keys> keys) {
        this.endpoint = endpoint;
        this.bucket = bucket;
        this.prefix = prefix;
        this.region = region;
        this.keys = keys;
    }

    /** Loading the SDK takes about a second, which the first call pays. */
    private synchronized S3Client client() {
        if (client == null) {
            client = connect();
        }
        return client;
    }

    private S3Client connect() {
        return S3Client.builder().endpointOverride(endpoint).region(Region.of(region)).forcePathStyle(true)
                .credentialsProvider(() -> credentials(keys.get()))
                // The mode "auto", which the environment can choose, asks the metadata service for the region.
                .defaultsMode(DefaultsMode.STANDARD).dualstackEnabled(false).fipsEnabled(false)
                // We check every byte ourselves, and many servers refuse the trailers that carry these.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(settings -> settings.defaultProfileFile(ProfileFile.aggregator().build())
                        .retryStrategy(AwsRetryStrategy.standardRetryStrategy()))
                .httpClientBuilder(UrlConnectionHttpClient.builder().connectionTimeout(CONNECT).socketTimeout(SILENCE)
                        .proxyConfiguration(
                                proxy -> proxy.useSystemPropertyValues(false).useEnvironmentVariablesValues(false)))
                .build();
    }

    private static AwsCredentials credentials(S3Keys keys) {
        return keys.token() == null
                ? AwsBasicCredentials.create(keys.id(), keys.secret())
                : AwsSessionCredentials.create(keys.id(), keys.secret(), keys.token());
    }

    /** One PUT: a multipart upload can fail inside a 200, and leaves parts that only a right to delete can clear. */
    @Override
    public void put(String name, Content content) {
        Duration limit = SILENCE.plusSeconds(content.size() / LEAST_BYTES_PER_SECOND);
        try {
            client().putObject(
                    put -> put.bucket(bucket).key(prefix + name).ifNoneMatch("*").contentMD5(md5(content))
                            .overrideConfiguration(call -> call.apiCallAttemptTimeout(limit)),
                    RequestBody.fromContentProvider(() -> stream(content), content.size(), "application/octet-stream"));
        } catch (SdkException | UncheckedIOException e) {
            // The name is taken, perhaps by an earlier try of this very call.
            if (!(e instanceof S3Exception refusal && refusal.statusCode() == 412)) {
                throw failure("write " + name + " to", name, e);
            }
        }
    }

    /** A bucket with Object Lock takes no upload without a checksum, and this is the one that every server knows. */
    private static String md5(Content content) {
        try {
            return Md5Utils.md5AsBase64(content.open());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static InputStream stream(Content content) {
        try {
            return content.open();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public byte[] get(String name, long offset, int length) {
        byte[] bytes = new byte[length];
        try (InputStream in = range(name, offset, "" + (offset + Math.max(1, length) - 1))) {
            if (in.readNBytes(bytes, 0, length) < length) {
                throw StoreException.tooShort(name);
            }
        } catch (IOException e) {
            throw failure("read " + name + " from", name, e);
        }
        return bytes;
    }

    @Override
    public InputStream open(String name, long offset) {
        return range(name, offset, "");
    }

    private InputStream range(String name, long first, String last) {
        try {
            return new Body(client().getObject(get -> get.bucket(bucket).key(prefix + name)
                    .range(first == 0 && last.isEmpty() ? null : "bytes=" + first + "-" + last)));
        } catch (SdkException | UncheckedIOException e) {
            if (e instanceof S3Exception refusal && refusal.statusCode() == 416) {
                return InputStream.nullInputStream();
            }
            throw failure("read " + name + " from", name, e);
        }
    }

    /** Tells a broken connection from a short object, and drops a connection that has more to come. */
    private static final class Body extends FilterInputStream {
        private final ResponseInputStream<GetObjectResponse> response;
        private long left;

        Body(ResponseInputStream<GetObjectResponse> response) {
            super(response);
            this.response = response;
            Long length = response.response().contentLength();
            left = length == null ? -1 : length;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return readNBytes(one, 0, 1) == 1 ? one[0] & 0xff : -1;
        }

        @Override
        public int read(byte[] bytes, int from, int length) throws IOException {
            try {
                int count = in.read(bytes, from, length);
                if (count < 0 && left > 0) {
                    throw new IOException("the connection closed in the middle of an object");
                }
                left -= Math.max(0, count);
                return count;
            } catch (SdkException | UncheckedIOException e) {
                throw new IOException(e.getMessage(), e);
            }
        }

        @Override
        public void close() throws IOException {
            if (left != 0) {
                response.abort();
            } else {
                super.close();
            }
        }
    }

    @Override
    public List<Item> list(String folder, String after) {
        try {
            ListObjectsV2Response page = page(folder, after, null);
            for (int tries = 0; items(page).isEmpty() && Boolean.TRUE.equals(page.isTruncated()); tries++) {
                if (tries == MAX_EMPTY_PAGES || page.nextContinuationToken() == null) {
                    throw StoreException.wrong("folder " + folder, "its listing does not end");
                }
                page = page(folder, after, page.nextContinuationToken());
            }
            return items(page);
        } catch (SdkException | UncheckedIOException e) {
            throw failure("list", folder, e);
        }
    }

    private ListObjectsV2Response page(String folder, String after, @Nullable String token) {
        return client().listObjectsV2(list -> list.bucket(bucket).prefix(prefix + folder)
                .startAfter(after.isEmpty() ? null : prefix + after).continuationToken(token));
    }

    /** Leaves out the empty keys with which consoles make folders. */
    private List<Item> items(ListObjectsV2Response page) {
        return page.contents().stream()
                .filter(each -> each.key() != null && each.key().startsWith(prefix) && !each.key().endsWith("/"))
                .map(each -> new Item(each.key().substring(prefix.length()), each.size() == null ? 0 : each.size()))
                .toList();
    }

    private StoreException failure(String verb, String name, Exception cause) {
        String failed = "cannot " + verb + " the archive " + this + ": ";
        if (!(cause instanceof S3Exception refusal)) {
            return new StoreException(Kind.UNAVAILABLE, failed + cause.getMessage(), cause);
        }
        String code = String.valueOf(refusal.awsErrorDetails().errorCode());
        if (code.equals("NoSuchKey")) {
            return StoreException.missing(name);
        }
        int status = refusal.statusCode();
        boolean full = status == 507 || code.contains("Quota") || code.contains("Full");
        return new StoreException(full ? Kind.FULL : status == 401 || status == 403 ? Kind.DENIED : Kind.UNAVAILABLE,
                failed + status + " " + code + " (" + refusal.awsErrorDetails().errorMessage() + ")", cause);
    }

    @Override
    public synchronized void close() {
        if (client != null) {
            client.close();
        }
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + prefix + " at " + endpoint;
    }
}
