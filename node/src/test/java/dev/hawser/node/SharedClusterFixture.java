package dev.hawser.node;

import dev.hawser.client.HawserClient;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes for all the tests of a class, with the tenant "wide" on their four shards, and an administrator's client. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedClusterFixture {
    TestCluster cluster;
    HawserClient client;

    @BeforeAll
    void start(@TempDir Path folder) throws IOException {
        cluster = TestCluster.start(folder, 3, 4);
        cluster.createTenant("wide", 4);
        client = cluster.admin();
    }

    @AfterAll
    void stop() {
        cluster.close();
    }
}
