package dev.hawser.stores;

import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.Shredder;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** From what an operator types to a store. */
public final class Stores {
    private static final Pattern BUCKET_AND_PREFIX = Pattern
            .compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/(?!\\.\\.?(?:/|$))[^/\\p{Cntrl}]+)*)");
    private static final Pattern SCHEME = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*:/.*", Pattern.DOTALL);
    private static final Pattern AWS_HOST = Pattern
            .compile("s3[a-z.-]*?[.-]([a-z]{2}(?:-[a-z]+)+-[0-9]+)\\.amazonaws\\..+");
    /** What servers that have no regions expect in a signature. */
    private static final String USUAL_REGION = "us-east-1";
    /** S3 takes keys of 1,024 bytes, of which a cluster's own names need under 200. */
    private static final int MAX_URL_CHARS = 256;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private Stores() {}

    /** Throws {@link IllegalArgumentException} with the cause. A relative path starts at the working folder. */
    public static ArchiveLocation parse(String url, @Nullable String endpoint, @Nullable String region) {
        if (!url.startsWith(ArchiveLocation.S3)) {
            require(endpoint == null && region == null, "an endpoint or a region goes with s3://BUCKET/PREFIX");
            require(url.startsWith("file:/") || !(url.isBlank() || SCHEME.matcher(url).matches()),
                    "an archive is a folder, or s3://BUCKET/PREFIX");
            require(!url.startsWith("~"), "write the archive's folder out in full, without ~");
            Path folder = url.startsWith("file:/") ? Path.of(URI.create(url.replace(" ", "%20"))) : Path.of(url);
            return ArchiveLocation.folder(folder.toAbsolutePath().normalize().toString());
        }
        require(url.length() <= MAX_URL_CHARS, "an archive's URL has at most " + MAX_URL_CHARS + " characters");
        String trimmed = url.replaceFirst("/+$", "");
        require(BUCKET_AND_PREFIX.matcher(trimmed).matches(),
                "an S3 archive is s3://BUCKET/PREFIX, where the bucket has"
                        + " 3 to 63 lower-case letters, digits, dots and hyphens, and no part of the prefix is empty");
        require(!trimmed.matches("s3://[^/]*--x-s3(/.*)?"),
                "a directory bucket does not list in order, and has one zone; use a general purpose bucket");
        if (endpoint == null) {
            throw new IllegalArgumentException("an S3 archive needs --archive-endpoint, such as"
                    + " https://s3.eu-west-1.amazonaws.com");
        }
        URI server = server(endpoint);
        Matcher aws = AWS_HOST.matcher(server.getHost().toLowerCase(Locale.ROOT));
        String chosen = Objects.requireNonNullElse(region, aws.matches() ? aws.group(1) : USUAL_REGION);
        require(chosen.matches("[A-Za-z0-9_-]{1,64}"), "a region is a name such as eu-west-1");
        return new ArchiveLocation(trimmed, server.getScheme() + "://" + server.getRawAuthority(), chosen);
    }

    private static URI server(String endpoint) {
        // It is not quoted, since it may hold a password.
        String problem = "an endpoint is https://HOST or http://HOST, with at most a port after it";
        try {
            URI uri = new URI(endpoint);
            require(("https".equals(uri.getScheme()) || "http".equals(uri.getScheme())) && uri.getHost() != null
                    && uri.getPort() <= 0xffff && uri.getUserInfo() == null && uri.getPath().matches("/?")
                    && uri.getQuery() == null && uri.getFragment() == null, problem);
            return uri;
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(problem, e);
        }
    }

    /**
     * One cluster's part of an archive, which is named by the start of its id. Nothing is touched until it is used, and
     * every call ends in time.
     *
     * @param keys asked only by a bucket
     */
    public static ObjectStore open(ArchiveLocation location, Hash cluster, Supplier<S3Keys> keys) {
        return guarded(location, cluster, keys);
    }

    private static GuardedStore guarded(ArchiveLocation location, Hash cluster, Supplier<S3Keys> keys) {
        return new GuardedStore(unguarded(location, cluster, keys), PATIENCE);
    }

    /** Deletes from the same part. */
    public static Shredder shredder(ArchiveLocation location, Hash cluster, Supplier<S3Keys> keys) {
        return shredder(unguarded(location, cluster, keys), PATIENCE);
    }

    static Shredder shredder(ObjectStore store, Duration patience) {
        Shredder shredder = (Shredder) store;
        GuardedStore guard = new GuardedStore(store, patience);
        return new Shredder() {
            @Override
            public Page page(String folder, List<String> from) {
                return guard.call("list the versions in", 0, () -> shredder.page(folder, from));
            }

            @Override
            public void delete(Copy copy) {
                guard.call("delete " + copy.name() + " from", 0, Executors.callable(() -> shredder.delete(copy), true));
            }
        };
    }

    private static ObjectStore unguarded(ArchiveLocation location, Hash cluster, Supplier<S3Keys> keys) {
        String own = cluster.toString().substring(0, 16) + "/";
        if (!location.isS3()) {
            return new FolderStore(Path.of(location.url()), own);
        }
        String[] parts = (location.url().substring(ArchiveLocation.S3.length()) + "/").split("/", 2);
        return new S3Store(URI.create(location.endpoint()), location.region(), parts[0], parts[1] + own, keys);
    }

    /** The same for an operator's command, which first makes a folder an archive. */
    public static ObjectStore create(ArchiveLocation location, Hash cluster, Supplier<S3Keys> keys) {
        GuardedStore store = guarded(location, cluster, keys);
        if (!location.isS3()) {
            store.call("make", 0, Executors.callable(() -> FolderStore.mark(Path.of(location.url())), true));
        }
        return store;
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }
}
