package dev.hawser.protocol.archive;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster's archive is. It holds no secret, since the directory keeps it.
 *
 * @param url a folder's absolute path, or {@code s3://BUCKET/PREFIX}
 * @param endpoint the S3 server's URL; empty for a folder, as is the region
 */
public record ArchiveLocation(String url, String endpoint, String region) {
    public static final String S3 = "s3://";

    public static ArchiveLocation folder(String path) {
        return new ArchiveLocation(path, "", "");
    }

    public boolean isS3() {
        return url.startsWith(S3);
    }

    /** The region only goes into signatures, and many servers take any. */
    public boolean isSamePlaceAs(@Nullable ArchiveLocation other) {
        return other != null && url.equals(other.url) && endpoint.equalsIgnoreCase(other.endpoint);
    }

    public WireWriter write(WireWriter out) {
        return out.string(url).string(endpoint).string(region);
    }

    public static ArchiveLocation read(WireReader in) {
        return new ArchiveLocation(in.string(), in.string(), in.string());
    }

    @Override
    public String toString() {
        return isS3() ? url + " at " + endpoint : url;
    }
}
