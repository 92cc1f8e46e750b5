package dev.hawser.cli.archive;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.node.archive.ArchiveCredentials;
import dev.hawser.node.config.Bundle;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.stores.S3Keys;
import dev.hawser.stores.Stores;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches an archive in S3. A folder needs none of these. */
public final class StoreOptions {
    public static final String URL = "A folder that every node has at the same path, or s3://BUCKET/PREFIX.";

    @Option(names = "--archive-endpoint", paramLabel = "URL", order = 911, description = "The S3 server, such as https://s3.eu-west-1.amazonaws.com.")
    private @Nullable String endpoint;

    @Option(names = "--archive-region", paramLabel = "NAME", order = 912, description = "Its region (default: the one in an AWS endpoint, or us-east-1).")
    private @Nullable String region;

    @Option(names = "--archive-credentials", paramLabel = "FILE", order = 913, description = "aws_access_key_id and aws_secret_access_key, also for each bundle that this writes (default: the AWS_ variables, which are not copied).")
    private @Nullable Path credentials;

    public @Nullable ArchiveLocation locationIfAny(@Nullable String url) {
        if (url == null && (endpoint != null || region != null || credentials != null)) {
            throw CliException
                    .usage("--archive-endpoint, -region and -credentials go with --archive s3://BUCKET/PREFIX");
        }
        return url == null ? null : location(url);
    }

    public ArchiveLocation location(String url) {
        try {
            return Stores.parse(url, endpoint, region);
        } catch (IllegalArgumentException e) {
            throw CliException.usage(String.valueOf(e.getMessage()));
        }
    }

    public boolean namesServer() {
        return endpoint != null || region != null;
    }

    public ObjectStore open(ArchiveLocation location, Hash cluster) throws IOException {
        return Stores.open(location, cluster, keys(location));
    }

    public Shredder shredder(ArchiveLocation location, Hash cluster) throws IOException {
        return Stores.shredder(location, cluster, keys(location));
    }

    /** Shows that these credentials can write an object, find its versions and delete them. */
    public static void probe(ObjectStore store, Shredder shredder) {
        String name = "probes/" + UUID.randomUUID();
        store.put(name, Content.of(name.getBytes(StandardCharsets.US_ASCII)));
        Supplier<List<Shredder.Copy>> copies = () -> shredder.copies("probes/").stream()
                .filter(copy -> copy.name().equals(name)).toList();
        List<Shredder.Copy> found = copies.get();
        found.forEach(shredder::delete);
        if (found.isEmpty() || !copies.get().isEmpty()) {
            throw CliException.failed(
                    "the archive's store does not list an object's versions, or does not delete them, so it cannot be purged");
        }
    }

    /** Makes a folder an archive, and probes it. */
    public void create(ArchiveLocation location, Hash cluster) throws IOException {
        try (ObjectStore store = Stores.create(location, cluster, keys(location))) {
            probe(store);
        }
    }

    /**
     * Whether what is written to the open store appears at another place, as at a second mount or a bucket's alias. One that cannot be
     * read from here shows nothing. These credentials go to no other server.
     */
    public boolean isSameStore(ObjectStore store, ArchiveLocation its, ArchiveLocation other, Hash cluster) {
        if (its.isS3() != other.isS3() || !its.endpoint().equals(other.endpoint())) {
            return false;
        }
        String name = "probes/" + UUID.randomUUID();
        probe(store, name);
        try (ObjectStore there = open(other, cluster)) {
            return there.get(name, 0, 1).length == 1;
        } catch (IOException | StoreException notThere) {
            return false;
        }
    }

    /** Shows that what is written from here can be listed, and read back in parts. */
    public static void probe(ObjectStore store) {
        probe(store, "probes/" + UUID.randomUUID());
    }

    private static void probe(ObjectStore store, String name) {
        byte[] probe = name.getBytes(StandardCharsets.US_ASCII);
        store.put(name, Content.of(probe));
        if (!Arrays.equals(store.get(name, 1, probe.length - 1), Arrays.copyOfRange(probe, 1, probe.length))) {
            throw StoreException.wrong(name, "it is not what was written");
        }
        if (store.listAll("probes/", "").stream().noneMatch(item -> item.name().equals(name))) {
            throw StoreException.wrong("probes/", "its listing lacks what was written");
        }
    }

    private Supplier<S3Keys> keys(ArchiveLocation location) throws IOException {
        if (!location.isS3()) {
            return () -> {
                throw new IllegalStateException("a folder has no credentials");
            };
        }
        S3Keys keys = credentials == null
                ? ArchiveCredentials.from(System.getenv())
                : ArchiveCredentials.read(credentials);
        if (keys == null) {
            throw CliException.usage("an S3 archive needs credentials: pass --archive-credentials FILE, or set"
                    + " AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        }
        return () -> keys;
    }

    /** Those of the environment may be the operator's own, so only a file is copied. */
    public void giveCredentials(Bundle bundle) throws IOException {
        if (credentials != null) {
            PrivateFiles.replace(bundle.archiveCredentials(), Files.readAllBytes(credentials));
        }
    }

    /** What is left to do for nodes that will not have this command's environment, or empty. */
    public String reminder(ArchiveLocation location) {
        return location.isS3() && credentials == null
                ? "Give each node credentials for the bucket, in the file archive-credentials beside its node.conf.\n"
                : "";
    }
}
