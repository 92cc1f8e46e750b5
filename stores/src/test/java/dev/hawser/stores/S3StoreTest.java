package dev.hawser.stores;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException.Kind;
import dev.hawser.testkit.S3Server;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a real server. */
class S3StoreTest extends StoreContract {
    private static S3Server server;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        server = new S3Server(folder);
    }

    @AfterAll
    static void stop() {
        if (server != null) {
            server.close();
        }
    }

    @Override
    protected ObjectStore store() {
        return store("archive", S3Server.SECRET);
    }

    private static ObjectStore store(String bucket, String secret) {
        return new S3Store(server.endpoint(), "us-east-1", bucket, UUID.randomUUID() + "/a b+ü/",
                () -> new S3Keys(S3Server.KEY_ID, secret, null));
    }

    @Test
    void aWrongSecretIsDenied() {
        ObjectStore store = store("archive", "wrong");
        fails(Kind.DENIED, () -> store.put("x", Content.of(bytes(1))));
        fails(Kind.DENIED, () -> store.get("x", 0, 1));
        fails(Kind.DENIED, () -> store.list("", ""));
    }

    @Test
    void aMissingBucketIsNotAnEmptyArchive() {
        fails(Kind.UNAVAILABLE, () -> store("never-made", S3Server.SECRET).list("", ""));
    }
}
