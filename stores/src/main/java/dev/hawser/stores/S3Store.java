package dev.hawser.stores;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.store.StoreException.Kind;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.UnknownHostException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Objects under a prefix of an S3 bucket. It speaks to the endpoint that it is given, and to no other host. */
public final class S3Store implements ObjectStore, Shredder {
    /** S3 may answer with no key and a token for more, as when it passes over deleted keys. */
    private static final int MAX_EMPTY_PAGES = 1000;

    private final String bucket;
    private final String prefix;
    private final URI server;
    private final S3Endpoint endpoint;

    /**
     * @param prefix empty, or ending in a slash
     * @param keys asked for each request, so that they can change
     */
    public S3Store(URI server, String region, String bucket, String prefix, Supplier<S3Keys> keys) {
        this.server = server;
        this.bucket = bucket;
        this.prefix = prefix;
        endpoint = new S3Endpoint(server, region, keys);
    }

    private SdkHttpRequest.Builder request(SdkHttpMethod method, String name) {
        return SdkHttpRequest.builder().method(method)
                .encodedPath(SdkHttpUtils.urlEncodeIgnoreSlashes("/" + bucket + "/" + prefix + name));
    }

    /** One PUT: a multipart upload can fail inside a 200, and leaves parts that only a right to delete can clear. */
    @Override
    public void put(String name, Content content) {
        try {
            SdkHttpRequest.Builder put = request(SdkHttpMethod.PUT, name).putHeader("If-None-Match", "*")
                    .putHeader("Content-MD5", md5(content)).putHeader("Content-Type", "application/octet-stream");
            new Body(endpoint.send(put, content)).close();
        } catch (IOException e) {
            // The name is taken, perhaps by an earlier try of this very call.
            if (!(e instanceof S3Endpoint.Refusal refusal && refusal.status == 412)) {
                throw failure("write " + name + " to", name, e);
            }
        }
    }

    /** A bucket with Object Lock takes no upload without a checksum, and this is the one that every server knows. */
    private static String md5(Content content) throws IOException {
        try (InputStream in = content.open()) {
            MessageDigest md5 = MessageDigest.getInstance("MD5");
            in.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), md5));
            return Base64.getEncoder().encodeToString(md5.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public byte[] get(String name, long offset, int length) {
        byte[] bytes = new byte[length];
        get(new Part(name, offset, length), bytes, 0);
        return bytes;
    }

    @Override
    public void get(Part part, byte[] into, int from) {
        String name = part.name();
        int length = part.length();
        try (InputStream in = range(name, part.offset(), "" + (part.offset() + Math.max(1, length) - 1))) {
            if (in.readNBytes(into, from, length) < length) {
                throw StoreException.tooShort(name);
            }
        } catch (IOException e) {
            throw failure("read " + name + " from", name, e);
        }
    }

    @Override
    public InputStream open(String name, long offset) {
        return range(name, offset, "");
    }

    private InputStream range(String name, long first, String last) {
        SdkHttpRequest.Builder get = request(SdkHttpMethod.GET, name);
        if (first != 0 || !last.isEmpty()) {
            get.putHeader("Range", "bytes=" + first + "-" + last);
        }
        try {
            HttpURLConnection reply = endpoint.send(get, null);
            if (first != 0 && reply.getResponseCode() != HttpURLConnection.HTTP_PARTIAL) {
                reply.disconnect();
                throw new IOException("it ignores Range, and so cannot give a part of an object");
            }
            return new Body(reply);
        } catch (IOException e) {
            if (e instanceof S3Endpoint.Refusal refusal && refusal.status == 416) {
                return InputStream.nullInputStream();
            }
            throw failure("read " + name + " from", name, e);
        }
    }

    /** Tells a broken connection from a short object, and drops a connection that has more to come. */
    private static final class Body extends FilterInputStream {
        private final HttpURLConnection connection;
        /** Negative if the reply has no length, until its end. */
        private long left;

        Body(HttpURLConnection connection) throws IOException {
            super(connection.getInputStream());
            this.connection = connection;
            left = connection.getContentLengthLong();
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return readNBytes(one, 0, 1) == 1 ? one[0] & 0xff : -1;
        }

        @Override
        public int read(byte[] bytes, int from, int length) throws IOException {
            StandIn.requireAwaited();
            int count = in.read(bytes, from, length);
            if (count < 0 && left > 0) {
                throw new IOException("the connection closed in the middle of an object");
            }
            left = count < 0 ? 0 : left - count;
            return count;
        }

        @Override
        public void close() throws IOException {
            if (left != 0) {
                connection.disconnect();
            } else {
                super.close();
            }
        }
    }

    @Override
    public List<Item> list(String folder, String after) {
        try {
            S3Reply page = page(folder, after, "");
            for (int tries = 0; items(page, after).isEmpty() && page.field("IsTruncated").equals("true"); tries++) {
                if (tries == MAX_EMPTY_PAGES || page.field("NextContinuationToken").isEmpty()) {
                    throw StoreException.wrong("folder " + folder, "its listing does not end");
                }
                page = page(folder, after, page.field("NextContinuationToken"));
            }
            return items(page, after);
        } catch (IOException | NumberFormatException e) {
            throw failure("list", folder, e);
        }
    }

    private S3Reply page(String folder, String after, String token) throws IOException {
        SdkHttpRequest.Builder list = SdkHttpRequest.builder().method(SdkHttpMethod.GET).encodedPath("/" + bucket)
                .putRawQueryParameter("list-type", "2").putRawQueryParameter("prefix", prefix + folder);
        if (!after.isEmpty()) {
            list.putRawQueryParameter("start-after", prefix + after);
        }
        if (!token.isEmpty()) {
            list.putRawQueryParameter("continuation-token", token);
        }
        return listing(list, "ListBucket");
    }

    private S3Reply listing(SdkHttpRequest.Builder list, String root) throws IOException {
        try (InputStream in = new Body(endpoint.send(list, null))) {
            S3Reply page = S3Reply.read(in);
            if (!page.root().startsWith(root)) {
                throw new IOException("its reply is not a listing");
            }
            return page;
        }
    }

    /** Leaves out the empty keys with which consoles make folders, and the key that it was to start after: some servers repeat that. */
    private List<Item> items(S3Reply page, String after) {
        return page.contents().stream().filter(each -> key(each).startsWith(prefix) && !key(each).endsWith("/"))
                .filter(each -> !key(each).equals(prefix + after))
                .map(each -> new Item(key(each).substring(prefix.length()),
                        Long.parseLong(each.getOrDefault("Size", "0"))))
                .toList();
    }

    @Override
    public Shredder.Page page(String folder, List<String> from) {
        SdkHttpRequest.Builder list = SdkHttpRequest.builder().method(SdkHttpMethod.GET).encodedPath("/" + bucket)
                .putRawQueryParameter("versions", "").putRawQueryParameter("prefix", prefix + folder);
        if (from.size() == 1) {
            return pageWithoutVersions(folder, from.getFirst());
        } else if (!from.isEmpty()) {
            withAny(list.putRawQueryParameter("key-marker", from.getFirst()), "version-id-marker", from.getLast());
        }
        try {
            S3Reply page = listing(list, "ListVersions");
            return new Shredder.Page(
                    page.contents().stream().filter(each -> key(each).startsWith(prefix + folder))
                            .map(each -> new Shredder.Copy(key(each).substring(prefix.length()),
                                    each.getOrDefault("VersionId", ""),
                                    Long.parseLong(each.getOrDefault("Size", "-1"))))
                            .filter(copy -> !(copy.name().endsWith("/") && copy.size() <= 0)).toList(),
                    page.field("IsTruncated").equals("true")
                            ? List.of(page.field("NextKeyMarker"), page.field("NextVersionIdMarker"))
                            : List.of());
        } catch (IOException | NumberFormatException e) {
            if (from.isEmpty() && e instanceof S3Endpoint.Refusal refusal
                    && refusal.status == HttpURLConnection.HTTP_NOT_IMPLEMENTED) {
                return pageWithoutVersions(folder, "");
            }
            throw failure("list the versions in", folder, e);
        }
    }

    /** For a server that says that it has none. {@link #delete} fails if it keeps one all the same. */
    private Shredder.Page pageWithoutVersions(String folder, String after) {
        return Shredder.Page.of(list(folder, after));
    }

    @Override
    public void delete(Shredder.Copy copy) {
        try {
            HttpURLConnection reply = endpoint
                    .send(withAny(request(SdkHttpMethod.DELETE, copy.name()), "versionId", copy.version()), null);
            boolean isOnlyHidden = copy.version().isEmpty()
                    && "true".equals(reply.getHeaderField("x-amz-delete-marker"));
            new Body(reply).close();
            if (isOnlyHidden) {
                throw new IOException("it keeps a version, and does not list it");
            }
        } catch (IOException e) {
            if (!(e instanceof S3Endpoint.Refusal refusal && refusal.code.matches("NoSuch(Key|Version)"))) {
                throw failure("delete " + copy.name() + " from", copy.name(), e);
            }
        }
    }

    private static SdkHttpRequest.Builder withAny(SdkHttpRequest.Builder request, String parameter, String value) {
        return value.isEmpty()
                ? request.removeQueryParameter(parameter)
                : request.putRawQueryParameter(parameter, value);
    }

    private static String key(Map<String, String> listed) {
        return listed.getOrDefault("Key", "/");
    }

    private StoreException failure(String verb, String name, Exception cause) {
        String failed = "cannot " + verb + " the archive " + this + ": ";
        if (!(cause instanceof S3Endpoint.Refusal refusal)) {
            // An unknown host's message is only its name.
            String why = cause instanceof UnknownHostException ? "unknown host " : "";
            return new StoreException(Kind.UNAVAILABLE, failed + why + cause.getMessage(), cause);
        }
        if (refusal.code.equals("NoSuchKey")) {
            return StoreException.missing(name);
        }
        int status = refusal.status;
        boolean full = status == 507 || refusal.code.contains("Quota") || refusal.code.contains("Full");
        return new StoreException(full ? Kind.FULL : status == 401 || status == 403 ? Kind.DENIED : Kind.UNAVAILABLE,
                failed + refusal.getMessage(), cause);
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + prefix + " at " + server;
    }
}
