package dev.hawser.stores;

import static dev.hawser.stores.StoreContract.bytes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.testkit.S3Server;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

class ShredderTest {
    private static final S3Keys KEYS = new S3Keys(S3Server.KEY_ID, S3Server.SECRET, null);

    @TempDir
    Path folder;

    @Test
    void aFolderShowsWhatAnInterruptedUploadLeft() throws Exception {
        FolderStore.mark(folder);
        FolderStore store = new FolderStore(folder, "own/");
        fill(store);
        Path partial = Files.write(folder.resolve("own/shards/1/.x.partial"), bytes(1));

        store.copies("shards/1/").stream().filter(Shredder.Copy::isUnfinished).forEach(store::delete);
        assertFalse(Files.exists(partial));
        assertDeletesOnlyThat(store, store, 1);

        Files.write(Files.createDirectories(folder.resolve("own/shards/9/.rsync-partial")).resolve("a"), bytes(1));
        assertEquals(List.of("shards/9/.rsync-partial/a"),
                store.copies("shards/9/").stream().map(Shredder.Copy::name).toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBucketLosesEveryVersionEvenBehindADeleteMarker(boolean versioned) throws Exception {
        try (S3Server server = new S3Server(folder)) {
            S3Store store = new S3Store(server.endpoint(), "us-east-1", "archive", "own/", () -> KEYS);
            S3Endpoint direct = new S3Endpoint(server.endpoint(), "us-east-1", () -> KEYS);
            fill(store);
            if (versioned) {
                direct.send(request(SdkHttpMethod.PUT, "").putRawQueryParameter("versioning", ""), Content.of(
                        "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
                                .getBytes(StandardCharsets.US_ASCII)))
                        .disconnect();
                direct.send(request(SdkHttpMethod.PUT, "/own/shards/1/a"), Content.of(bytes(4))).disconnect();
                direct.send(request(SdkHttpMethod.DELETE, "/own/shards/1/a"), null).disconnect();
                store.put("shards/1/a", Content.of(bytes(5)));
            }
            assertDeletesOnlyThat(store, store, versioned ? 4 : 1);
        }
    }

    private static SdkHttpRequest.Builder request(SdkHttpMethod method, String path) {
        return SdkHttpRequest.builder().method(method).encodedPath("/archive" + path).putHeader("Content-Type",
                "application/octet-stream");
    }

    private static void fill(ObjectStore store) {
        Stream.of("shards/1/a", "shards/1/ab", "shards/10/a").forEach(name -> store.put(name, Content.of(bytes(3))));
    }

    private static void assertDeletesOnlyThat(ObjectStore store, Shredder shredder, int versions) {
        List<Shredder.Copy> copies = shredder.copies("shards/1/").stream()
                .filter(copy -> copy.name().equals("shards/1/a")).toList();
        assertEquals(versions, copies.size());
        copies.forEach(shredder::delete);
        copies.forEach(shredder::delete);

        StoreContract.fails(StoreException.Kind.MISSING, () -> store.get("shards/1/a", 0, 1));
        assertEquals(List.of("shards/1/ab"), shredder.copies("shards/1/").stream().map(Shredder.Copy::name).toList());
        assertEquals(List.of("shards/1/ab", "shards/10/a"),
                store.stream("shards/", "").map(ObjectStore.Item::name).toList());
        assertEquals(List.of(), shredder.copies("shards/2/"));
    }
}
