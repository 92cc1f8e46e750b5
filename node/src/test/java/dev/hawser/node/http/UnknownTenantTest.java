package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class UnknownTenantTest {
    @Test
    void aNodeThatMayBeBehindDoesNotForbidAReceipt(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 3, 1)) {
            String key = cluster.nodes.founded().admin().key();
            String path = "/v1/tenants/new/streams/s/receipt?version=1";
            assertEquals("403 forbidden", cluster.get(1, key, path).problem());
            cluster.nodes.stopNode(2);
            cluster.nodes.stopNode(3);
            assertEquals(503, cluster.get(1, key, path).status());
        }
    }
}
