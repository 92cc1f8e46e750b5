package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.directory.Build;
import dev.hawser.directory.records.Access;
import dev.hawser.node.Await;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ProvisioningTest {
    @Test
    void aSignupServiceRunsATenantsWholeLife(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 3, 2)) {
            Await.until("the level is raised", () -> cluster.nodes.nodes().stream()
                    .allMatch(node -> node.engine().directory().level() == Build.CURRENT.newestLevel()));
            String signup = cluster.key(Access.PROVISIONER);
            String monitor = cluster.key(Access.MONITOR);
            String event = "{\"events\": [{\"data\": 1}]}";
            String events = "/v1/tenants/acme/streams/s/events";

            HttpCluster.Answer made = cluster.post(1, signup, "/v1/tenants", "{\"name\": \"acme\", \"shards\": 2}");
            assertEquals(201, made.status(), made.body());
            String key = made.text("key");
            assertEquals(201, cluster.post(2, key, events, event).status());
            assertEquals("422 not_created", cluster.post(2, signup, "/v1/tenants", "{\"name\": \"acme\"}").problem());
            assertEquals("400 bad_request", cluster.post(2, signup, "/v1/tenants", "{\"name\": \"a \"}").problem());
            assertEquals("403 forbidden", cluster.post(2, signup, "/v1/tenants/other/freeze", "").problem());
            for (String other : List.of(key, monitor, cluster.nodes.admin().key())) {
                assertEquals("403 forbidden", cluster.post(3, other, "/v1/tenants/acme/freeze", "").problem());
            }
            for (String role : List.of(signup, monitor)) {
                assertEquals("403 forbidden", cluster.get(3, role, events).problem());
            }
            assertEquals(200, cluster.get(1, monitor, "/status").status());
            assertEquals(403, cluster.get(1, signup, "/status").status());

            assertEquals(200, cluster.post(3, signup, "/v1/tenants/acme/freeze", "").status());
            assertEquals("403 frozen", cluster.post(1, key, events, event).problem());
            assertEquals(200, cluster.post(2, signup, "/v1/tenants/acme/unfreeze", "").status());
            assertEquals(201, cluster.post(1, key, events, event).status());

            assertEquals(200, cluster.send(cluster.request(1, signup, "/v1/tenants/acme/quota")
                    .PUT(HttpRequest.BodyPublishers.ofString("{\"quota\": 5000}"))).status());
            String reader = cluster.post(1, signup, "/v1/tenants/acme/credentials", "{\"access\": \"read\"}")
                    .text("key");
            assertEquals(200,
                    cluster.post(1, signup, "/v1/credentials/" + made.text("credential") + "/revoke", "").status());
            assertEquals(401, cluster.get(2, key, events).status());
            assertEquals(200, cluster.get(2, reader, events).status());
            assertEquals("403 forbidden", cluster.post(2, reader, events, event).problem());
            var consumer = cluster.post(1, signup, "/v1/tenants/acme/credentials",
                    "{\"access\": \"consume\", \"expires_in\": 3600}");
            assertEquals(59,
                    (int) Duration.between(Instant.now(), Instant.parse(consumer.text("expires_at"))).toMinutes(),
                    5);
            assertEquals(200, cluster.get(2, consumer.text("key"), events).status());
            assertEquals("403 forbidden", cluster.post(2, consumer.text("key"), events, event).problem());
            String brief = cluster.post(1, signup, "/v1/tenants/acme/credentials", "{\"expires_in\": 1}").text("key");
            Await.until("the key has expired", () -> cluster.get(2, brief, events).status() == 401);
            assertEquals(400, cluster.post(1, signup, "/v1/tenants/acme/credentials", "{\"expires_in\": 0}").status());
            assertEquals(400,
                    cluster.post(1, signup, "/v1/tenants/acme/credentials", "{\"expires_in\": null}").status());
            assertEquals(5000, cluster.nodes.node(3).engine().directory().tenant("acme").bytesPerSecond());
        }
    }
}
