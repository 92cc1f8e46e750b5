package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.Provisioning;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Access;
import dev.hawser.node.Await;
import dev.hawser.node.http.HttpCluster.Answer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SignupTest {
    private static final String EVENTS = "/v1/tenants/acme/streams/s/events";

    @Test
    void onlyTheSignupThatMadeATenantGetsAKeyByAskingAgain(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 3, 4)) {
            Await.until("the level is raised", () -> cluster.nodes.nodes().stream()
                    .allMatch(node -> node.engine().directory().level() >= Build.SECOND_LEVEL));
            String signup = cluster.key(Access.PROVISIONER);
            String id = UUID.randomUUID().toString();
            Answer first = cluster.post(1, signup, "/v1/tenants", body("acme", id));
            assertEquals(201, first.status(), first.body());
            assertEquals(1, cluster.nodes.node(1).engine().directory().audit().stream()
                    .filter(order -> order.order().high() == Provisioning.credentialId(signup)).count());
            assertEquals(201, cluster.post(1, first.text("key"), EVENTS, "{\"events\": [{\"data\": 1}]}").status());
            assertEquals(201, cluster.post(1, signup, "/v1/tenants", body("other", id)).status());

            Answer again = cluster.post(2, signup, "/v1/tenants", body("acme", id));
            assertEquals(201, again.status(), again.body());
            assertEquals(first.json().get("shards"), again.json().get("shards"));
            assertNotEquals(first.text("credential"), again.text("credential"));
            assertEquals("1", cluster.get(3, again.text("key"), EVENTS).text("head"));

            String another = body("acme", UUID.randomUUID().toString());
            for (String body : List.of(another, another, "{\"name\": \"acme\"}")) {
                assertEquals("422 not_created", cluster.post(3, signup, "/v1/tenants", body).problem());
            }
            assertEquals("422 not_created",
                    cluster.post(3, cluster.key(Access.PROVISIONER), "/v1/tenants", body("acme", id)).problem());
            assertEquals("400 bad_request", cluster.post(3, signup, "/v1/tenants", body("new", "1")).problem());
        }
    }

    @Test
    void aNewTenantIsInTheSignedStateByTheTimeItsCreationReturns(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 3, 1)) {
            Await.until("the level is raised", () -> cluster.nodes.nodes().stream()
                    .allMatch(node -> node.engine().directory().level() >= Build.SECOND_LEVEL));
            Provisioning signup = Provisioning.of(cluster.nodes.admin().withKey(cluster.key(Access.PROVISIONER)));
            for (int i = 0; i < 20; i++) {
                signup.createTenant("t" + i);
                assertTrue(cluster.nodes.nodes().stream()
                        .anyMatch(node -> node.engine().directory().newestPendingHead() == null
                                && node.engine().directory().tenantCount() == cluster.nodes.nodes().stream()
                                        .mapToInt(each -> each.engine().directory().tenantCount()).max()
                                        .orElseThrow()));
            }
        }
    }

    private static String body(String name, String requestId) {
        return "{\"name\": \"%s\", \"shards\": 2, \"request_id\": \"%s\"}".formatted(name, requestId);
    }
}
