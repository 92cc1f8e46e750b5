package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Profile;
import dev.hawser.client.ReadOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccountsTest {
    private static final byte[] EVENT = "{}".getBytes(StandardCharsets.UTF_8);
    private static OperatedCluster cluster;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        cluster = new OperatedCluster(dir, 3, 4, Map.of());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private OperatedCluster.Ran createFrom(byte[] file, String flags) {
        return cluster.run(cluster.profile, file, "tenant create --from - --json" + flags);
    }

    @Test
    void statusHasTheDocumentedShape() throws IOException {
        JsonNode status = cluster.status();
        JsonNode node = status.get("nodes").get(1);
        assertEquals("2 zone-2 up 1", Stream.of("id", "zone", "state", "key_epoch")
                .map(field -> node.get(field).asText()).collect(Collectors.joining(" ")));
        assertTrue(node.get("rejected").isObject());
        JsonNode shard = status.get("shards").get(3);
        assertEquals("3 [1,2,3]", shard.get("id") + " " + shard.get("members"));
        assertTrue(shard.get("leader").asInt() > 0 && shard.get("term").asInt() > 0);
    }

    @Test
    void aTenantIsCreatedOnceAndAudited() throws IOException {
        JsonNode created = cluster.ok("tenant create wide --shards 3 --json").json();
        cluster.refused("tenant create wide", "tenant wide already exists");
        cluster.refused("tenant create wider --shards 5", "from 1 to 4 shards");
        cluster.ok("tenant quota wide 5000");
        assertTrue(cluster.ok("tenant list --json").out()
                .contains("{\"tenant\":\"wide\",\"shards\":" + created.get("shards") + ",\"quota\":5000}"));
        String audit = cluster.ok("audit").out();
        assertTrue(audit.contains("(refused: tenant wide already exists)") && audit.contains("quota of wide"), audit);
    }

    @Test
    void aFileOfNamesIsTakenAsPeopleSaveIt() {
        assertEquals(2,
                createFrom("\uFEFF会社\r\n\r\n été \r\n".getBytes(StandardCharsets.UTF_8), "").out().lines().count());
        byte[] overlapping = "new\nété\n".getBytes(StandardCharsets.UTF_8);
        assertTrue(createFrom(overlapping, "").err().contains("tenant été already exists, so nothing was created"));
        assertTrue(createFrom(overlapping, " --skip-existing").out().startsWith("{\"tenant\":\"new\""));
        assertTrue(createFrom("a\né".getBytes(StandardCharsets.ISO_8859_1), "").err()
                .contains("line 2: this is not UTF-8"));
        assertTrue(
                createFrom("a\nb\na".getBytes(StandardCharsets.UTF_8), "").err().contains("line 3: a is named twice"));
    }

    @Test
    void listingsHoldMoreThanOnePage() {
        assertEquals(9000, cluster.ok("tenant create bulk --count 9000").out().lines().count());
        assertEquals(9000, cluster.ok("tenant list").out().lines().filter(line -> line.startsWith("bulk")).count());
        assertEquals(9000, cluster.ok("credential list").out().lines().filter(line -> line.contains(" bulk")).count());
    }

    @Test
    void aHandedOutProfileDoesOnlyWhatItWasMadeFor() {
        cluster.ok("tenant create own --count 2");
        Path reader = cluster.dir.resolve("reader.profile");
        cluster.ok("credential create own0 --read --out " + reader);
        assertEquals(0, cluster.run(reader, EVENT, "read own0 s").exit());
        for (String line : List.of("read own1 s", "append own0 s", "status", "audit", "tenant create x")) {
            assertEquals(1, cluster.run(reader, EVENT, line).exit(), line);
        }
        Path watcher = cluster.dir.resolve("watcher.profile");
        cluster.ok("credential create --admin --out " + watcher);
        assertEquals(0, cluster.run(watcher, EVENT, "status").exit());
        assertTrue(cluster.run(watcher, EVENT, "tenant create x").err().contains("needs the cluster's authority"));
    }

    @Test
    void revocationReachesOpenConnections() throws IOException {
        String key = cluster.ok("tenant create brief --json").json().get("key").asText();
        try (HawserClient client = HawserClient.connect(Profile.load(cluster.profile).withKey(key))) {
            client.append("brief", "s", List.of(Event.json("1", "", "1")));
            assertEquals(0, cluster.ok("credential revoke --json " + key).json().get("unconfirmed").size());
            IntStream.rangeClosed(1, 3).forEach(node -> assertEquals(ErrorCode.UNAUTHENTICATED, assertThrows(
                    HawserException.class, () -> client.atNode(node).read("brief", "s", ReadOptions.forward()))
                    .code()));
        }
        cluster.refused("credential revoke " + Profile.load(cluster.profile).key(), "this profile's own");
    }
}
