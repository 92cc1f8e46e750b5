package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.http.HttpRequest;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A variable that was never set arrives as null or as nothing. Neither may lift the condition that it stood for. */
@Timeout(120)
class LostValuesTest {
    private static final String REQUESTS = """
            POST /v1/tenants/t/streams/s/events {"expected_version": null, "events": [{"id": "b", "data": 1}]}
            POST /v1/tenants/t/streams/s/events {"events": [{"id": null, "data": 1}]}
            POST /v1/tenants/t/streams/s/events {"events": [{"id": "", "data": 1}]}
            PUT /v1/tenants/t/positions/p {"cursor": "CURSOR", "expected_version": null}
            POST /v1/import {"tenant": "t", "stream": "s", "id": null, "data": 1}
            POST /v1/import {"tenant": "t", "stream": "s", "id": "", "data": 1}
            GET /v1/tenants/t/streams/s/events?token=
            GET /v1/tenants/t/streams/s/events?from=
            GET /v1/tenants/t/feed?type=
            GET /v1/tenants/t/feed?type=&type=Paid
            GET /v1/tenants/t/feed?start=
            GET /v1/tenants/t/feed?start=end&cursor=
            POST /v1/tenants/t/groups/g/next?wait=0&stream=
            POST /v1/tenants/t/groups/g/next?wait=0&patience
            """;

    @Test
    void theyAreRefusedAndWriteNothing(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 1, 1)) {
            String key = cluster.tenant("t", 1);
            cluster.post(1, key, "/v1/tenants/t/streams/s/events", "{\"events\": [{\"data\": 1}]}");
            String cursor = cluster.get(1, key, "/v1/tenants/t/feed?cursor=").text("cursor");
            assertAll(REQUESTS.replace("CURSOR", cursor).lines().map(line -> () -> {
                String[] words = (line + " ").split(" ", 3);
                assertEquals(400, cluster.send(cluster.request(1, key, words[1]).method(words[0],
                        HttpRequest.BodyPublishers.ofString(words[2].strip()))).status(), line);
            }));
            assertEquals("1", cluster.get(1, key, "/v1/tenants/t/streams/s/events").text("head"));
            assertEquals(0, cluster.get(1, key, "/v1/tenants/t/positions?after=").json().required("positions").size());
        }
    }
}
