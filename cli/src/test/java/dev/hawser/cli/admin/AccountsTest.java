package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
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
import java.nio.file.Files;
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

    private OperatedCluster.Ran as(Path profile, String line) {
        return cluster.run(profile, EVENT, line);
    }

    @Test
    void aProvisionerMakesTenantsThatCanBeProvedAndSeesNoOthers(@TempDir Path dir) throws IOException {
        Path signup = dir.resolve("signup.profile");
        String id = cluster.ok("credential create --provisioner --label signup --json --out " + signup).json().get("id")
                .asText();
        cluster.ok("tenant create house");
        Path guest = dir.resolve("guest.profile");
        for (String line : List.of("tenant create guest --shards 2", "tenant quota guest 90000",
                "credential create guest --out " + guest)) {
            assertEquals("", as(signup, line).err(), line);
        }
        assertEquals(0, as(guest, "append guest s").exit());
        Path receipt = Files.writeString(dir.resolve("receipt.json"), as(guest, "receipt guest s 1").out());
        cluster.ok("verify " + receipt);
        assertTrue(cluster.ok("audit").out().contains(id + " (signup): create tenant guest"));
        for (String listing : List.of("tenant list", "credential list", "audit")) {
            String seen = as(signup, listing).out();
            assertTrue(seen.contains("guest") && !seen.contains("house") && !seen.contains("admin"), seen);
        }
        for (String line : List.of("read guest s", "append guest s", "stream list guest", "credential create house",
                "credential create --admin", "credential create --all-tenants", "tenant freeze house", "status",
                "node drain 1")) {
            assertEquals(1, as(signup, line).exit(), line);
        }
        cluster.ok("credential revoke " + id);
        assertEquals(1, as(signup, "tenant create late").exit());
    }

    @Test
    void aMonitorSeesTheStatusAndNothingElse(@TempDir Path dir) {
        Path monitor = dir.resolve("monitor.profile");
        cluster.ok("credential create --monitor --out " + monitor);
        cluster.ok("tenant create watched");
        assertEquals(0, as(monitor, "status --json").exit());
        for (String line : List.of("read watched s", "read --all-tenants", "append watched s", "stream list watched",
                "tenant list", "credential list", "audit", "tenant create more", "credential create --monitor",
                "tenant freeze watched")) {
            assertEquals(1, as(monitor, line).exit(), line);
        }
    }

    @Test
    void aConsumerOfAllTenantsKeepsItsPlaceAndAppendsNothing(@TempDir Path dir) {
        Path consumer = dir.resolve("consumer.profile");
        cluster.ok("tenant create ledger");
        cluster.ok("credential create --all-tenants --consume --out " + consumer);
        assertEquals(0, as(cluster.profile, "append ledger s --id first").exit());
        assertTrue(as(consumer, "read ledger --position mailer").out().contains("first"));
        assertEquals("", as(consumer, "read ledger --position mailer").out());
        for (String stream : List.of("s", "$hawser/position/mailer", "$hawser/other")) {
            assertNotEquals(0, as(consumer, "append ledger " + stream).exit(), stream);
        }
        assertEquals("1\ts\n", as(consumer, "stream list ledger").out());
        assertEquals(2, cluster.run("credential create ledger --consume --write").exit());
    }

    @Test
    void aKeyEndsByItself(@TempDir Path dir) throws Exception {
        Path brief = dir.resolve("brief.profile");
        Path month = dir.resolve("month.profile");
        cluster.ok("tenant create rented");
        cluster.ok("credential create --admin --expires 1s --out " + brief);
        cluster.ok("credential create rented --expires 30d --out " + month);
        cluster.await("the key has expired", () -> cluster.ok("credential list").out().contains("expired 2"));
        for (String line : List.of("append rented s", "read rented s", "status", "credential list",
                "export rented --out " + dir.resolve("export"))) {
            OperatedCluster.Ran ran = as(brief, line);
            assertTrue(ran.exit() == 1 && ran.err().contains("the credential expired at 2"), line + ": " + ran);
        }
        assertEquals(0, as(month, "append rented s --expect 0").exit());
        for (String time : List.of("30", "0s", "1y", "9999d")) {
            assertEquals(2, cluster.run("credential create rented --expires " + time).exit(), time);
        }
    }

    @Test
    void aFrozenTenantTakesNothingNewAndStillAnswersRetries() {
        cluster.ok("tenant create debtor");
        assertEquals(0, as(cluster.profile, "append debtor s --id first").exit());
        cluster.ok("tenant freeze debtor");
        assertTrue(as(cluster.profile, "append debtor s --json").err().contains("\"code\":\"frozen\""));
        assertTrue(as(cluster.profile, "append debtor s --id first").out().contains("already there as version 1"));
        assertTrue(cluster.ok("read debtor --position mailer").out().contains("first"));
        assertFalse(cluster.ok("read debtor --position mailer").out().contains("first"));
        assertTrue(cluster.ok("tenant list").out().contains(", frozen"));
        cluster.ok("tenant unfreeze debtor");
        assertEquals(0, as(cluster.profile, "append debtor s --expect 1").exit());
        assertEquals("2\ts\n", cluster.ok("stream list debtor").out());
    }

    private static String lines(String tenant, int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(n -> "{\"tenant\": \"%s\", \"stream\": \"s%d\", \"id\": %d, \"data\": %d}\n"
                        .formatted(tenant, n % 3, n, n))
                .collect(Collectors.joining());
    }

    private OperatedCluster.Ran importing(String file, String flags) {
        return cluster.run(cluster.profile, file.getBytes(StandardCharsets.UTF_8), "import - --json" + flags);
    }

    @Test
    void anImportStopsAtABadLineAndGoesOnInOrderOnceItIsMended() throws IOException {
        cluster.ok("tenant create moved --shards 2");
        String start = lines("moved", 0, 2500);
        assertTrue(
                importing(start + "{\"tenant\": 1,\n" + lines("moved", 2501, 4000), "").err().contains("line 2501: "));
        String other = lines("moved", 2700, 2701).replace("2700}", "0}");
        String conflict = importing(lines("moved", 0, 3000) + other + lines("moved", 3000, 4000), "").err();
        assertTrue(conflict.contains("id_conflict") && conflict.contains("line 3001: "), conflict);
        assertEquals(1000, cluster.ok("read moved s0").out().lines().count());
        assertTrue(importing(start + lines("nobody", 0, 9), "").err().contains("line 2501: "));

        // A line that is there twice is stored once.
        String whole = lines("moved", 0, 3900) + lines("moved", 3897, 4000);
        assertEquals(4003, importing(whole, "").json().get("events").asInt());
        assertEquals(0, importing(whole, "").json().get("written").asInt());
        assertEquals(IntStream.range(0, 4000).filter(n -> n % 3 == 0).mapToObj(String::valueOf).toList(),
                cluster.ok("read moved s0 --json").json().findValuesAsText("id"));
    }

    @Test
    void anImportTakesAFileAsPeopleSaveIt() throws IOException {
        String clean = lines("t", 0, 3);
        for (String file : List.of("\uFEFF" + clean, clean.replace("\n", "\r\n"), clean.replace("\n", "\r"),
                clean.strip(),
                "\n" + clean.replace("\n", " \n\t\n"))) {
            assertEquals("{\"events\":3,\"bad\":0}", importing(file, " --check").out().strip());
        }
        String timed = clean.replace("{", "{\"time\": {}, ");
        assertEquals(0, importing(timed, " --check --ignore time").exit());
        Map.of(timed, "--ignore", "[" + clean, "line 1: this is a JSON array", "\r\n\r\n{\r\n",
                "line 3: an object goes on",
                clean.replace("\"id\": 1, ", ""), "line 2: the line needs an id", "x".repeat(3 << 20), "longer than")
                .forEach((file, cause) -> assertTrue(importing(file, " --check").err().contains(cause), cause));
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
