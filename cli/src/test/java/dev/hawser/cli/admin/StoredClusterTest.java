package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.admin.Deadline;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.cli.admin.OperatedCluster.Ran;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What each release stored must open whole. See compat/README.md. */
@ExtendWith(ShortWaits.class)
abstract class StoredClusterTest {
    private static final List<String> STAGES = List.of("founded", "rotated", "moved", "removed");
    static final int[] NODES = {2, 3, 4};
    /** The nodes' ports are fixed by the genesis. Whoever holds this one may use them, so two builds take turns. */
    private static final int TURN_PORT = 30950;

    record Append(String tenant, String stream, String id, String token, String data) {}

    @TempDir
    Path dir;
    private ServerSocket turn;
    OperatedCluster cluster;
    Path folder;
    private final int format;

    StoredClusterTest(int format) {
        this.format = format;
        folder = Path.of("../compat/format-" + format);
    }

    @BeforeEach
    void unpack() throws Exception {
        turn = unpackInTurn(folder.resolve("cluster-with-test-keys.tar.gz"), dir);
        cluster = new OperatedCluster(dir.resolve("cluster"), NODES.length, 0);
    }

    /** The stored nodes may run until the result is closed. */
    static ServerSocket unpackInTurn(Path tarball, Path into) throws Exception {
        assertEquals(0, new ProcessBuilder("tar", "-xzf", tarball.toString(), "-C", into.toString()).start().waitFor());
        for (Deadline deadline = new Deadline(Duration.ofMinutes(20));;) {
            try {
                return new ServerSocket(TURN_PORT, 1, InetAddress.getLoopbackAddress());
            } catch (BindException busy) {
                assertTrue(deadline.pause(), "port " + TURN_PORT + " stays in use");
            }
        }
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
        turn.close();
    }

    void start() throws Exception {
        cluster.start(NODES);
        cluster.awaitAtRest();
    }

    /** Restarted nodes wait for the store, which is no longer where the directory has it. */
    static void startWithMovedArchive(OperatedCluster cluster, Path archive, int... nodes) throws Exception {
        String vouch = "node vouch --without-archive "
                + IntStream.of(nodes).mapToObj(String::valueOf).collect(Collectors.joining(" "));
        cluster.start(nodes);
        cluster.awaitSaying(vouch);
        cluster.ok(vouch);
        cluster.awaitAtRest();
        cluster.ok("archive set " + archive);
    }

    /** What every stored proof verifies against. */
    Path root() {
        return folder.resolve("ca.pem");
    }

    /** Events that were appended last, to push the others out of the nodes' logs. */
    int fillers() {
        return 0;
    }

    void assertFolderVerifies(int node, int addedEvents) throws IOException {
        assertEquals(2111 + addedEvents, verify("--data " + data(node)).path("events").asInt());
    }

    @Test
    void itsFoldersAndProofsVerify() throws IOException {
        for (int node : NODES) {
            assertFolderVerifies(node, 0);
        }
        for (String id : STAGES) {
            assertEquals(STAGES.indexOf(id) + 1,
                    verify(folder.resolve(id + ".receipt").toString()).path("version").asInt());
        }
        assertEquals(6, verify(folder.resolve("globex.export").toString()).path("events").asInt());
    }

    @Test
    void itServesItsTokensAndGoesOn() throws Exception {
        start();

        for (Append stored : appends()) {
            String stream = stored.tenant + " " + stored.stream;
            for (int node : NODES) {
                String events = cluster.ok("read " + stream + " --raw --token " + stored.token + " --node " + node)
                        .out();
                assertTrue(events.contains(stored.data), events);
            }
            JsonNode repeat = append(cluster.profile, stored.data, stream + " --id " + stored.id).json();
            assertTrue(repeat.path("duplicate").asBoolean(), repeat::toString);
            assertEquals(stored.token, repeat.path("token").asText());
        }
        assertTrue(cluster.ok("stream list acme").out().lines().anyMatch("4\taccount-7"::equals));
        assertAllNumbersAt(NODES);
        assertCursorsResume();
        assertEquals(3, cluster.ok("read acme --position reader").out().lines().count());
        assertEquals(3, cluster.ok("read globex --position reader").out().lines().count());
        assertEquals(2106 + fillers(),
                cluster.ok("read --all-tenants globex --position archiver").out().lines().count());
        assertEquals(4, cluster.run(cluster.dir.resolve("globex-reader.profile"), new byte[0], "read globex").out()
                .lines().count());
        assertEquals(1, append(cluster.dir.resolve("revoked.profile"), "{}", "acme account-7").exit());
        assertEquals(5, append(cluster.dir.resolve("acme.profile"), "{}", "acme account-7 --expect 4").json()
                .path("version").asInt());

        assertRetriesMayRegroupTheNumbers();

        cluster.ok("keys rotate --all");
        cluster.ok("receipt acme account-7 5 --out " + dir.resolve("new.receipt"));
        verify(dir.resolve("new.receipt").toString());

        for (int twice = 0; twice < 2; twice++) {
            cluster.ok("keys split");
            assertEquals(List.of(), Profile.load(cluster.profile).authorities());
        }
        cluster.ok("tenant create initech");
    }

    @Test
    void itsEntriesMoveAndAreProvedBesideNewOnes() throws Exception {
        start();
        Path acme = cluster.dir.resolve("acme.profile");
        String metadata = "{\"by\":\"Łucja\"}";
        Append old = appends().stream().filter(each -> each.tenant.equals("acme")).findFirst().orElseThrow();
        assertEquals(old.token, append(acme, old.data, "acme account-7 --metadata {} --id " + old.id).json()
                .path("token").asText());
        assertEquals(0, append(acme, "5", "acme account-7 --expect 4 --metadata " + metadata).exit());

        cluster.ok("node add --host 127.0.0.1 --zone z --port " + Ports.freeBase(1) + " --out " + cluster.bundle(5));
        cluster.start(5);
        cluster.ok("node remove 4");
        cluster.stop(4);
        cluster.awaitAtRest();
        JsonNode events = cluster.ok("read acme account-7 --json --node 5").json().path("events");
        assertEquals(List.of(5, List.of(metadata)),
                List.of(events.size(), events.findValues("metadata").stream().map(JsonNode::toString).toList()));
        assertAllNumbersAt(5);

        Path file = dir.resolve("proof");
        for (int version : new int[]{4, 5}) {
            cluster.ok("receipt acme account-7 " + version + " --out " + file + version);
            assertEquals(version, verify(file.toString() + version).path("version").asInt());
            assertTrue(
                    Files.readString(Path.of(file.toString() + version))
                            .contains("hawser-receipt-" + (version == 4 && format == 1 ? 1 : 2)));
        }
        cluster.ok("export acme --out " + file);
        assertTrue(cluster.ok("verify --events " + file).out().contains("\"metadata\":" + metadata));
        assertEquals(0, append(acme, "6", "acme account-7 --expect 5").exit());
        for (int node : new int[]{2, 5}) {
            assertEquals(6, cluster.ok("read acme account-7 --json --node " + node).json().path("head").asInt());
        }
        cluster.stop(2, 3, 5);
        assertFolderVerifies(2, 2);
        // With an archive, the new node may have started from a base that covers the first of those two.
        assertFolderVerifies(5, format < 3 ? 2 : 1);
    }

    @Test
    void itsEventsCanBeErasedAndPurged() throws Exception {
        start();
        cluster.ok("cluster upgrade");
        cluster.ok("archive set " + cluster.dir.resolve("archive"));
        List<String> removed = List.of("für acme", "founded – für globex", "removed – für globex");
        for (String marker : removed) {
            assertNotEquals(List.of(), Markers.find(dir, marker));
        }
        cluster.ok("tenant delete acme --yes");
        cluster.ok("stream erase globex orders/founded --yes");
        cluster.ok("stream erase globex orders/removed --yes");
        cluster.ok("archive purge");
        for (String marker : removed) {
            assertEquals(List.of(), Markers.find(dir, marker), marker);
        }
        assertEquals(2, cluster.ok("read globex").out().lines().filter(line -> line.contains("für")).count());
        assertAllNumbersAt(NODES);
        cluster.ok("archive verify");
        cluster.stop(NODES);
        for (int node : NODES) {
            verify("--data " + data(node));
        }
    }

    /** Each cursor gives the appends of its feed that came after it, and no others. */
    private void assertCursorsResume() throws IOException {
        for (String line : Files.readAllLines(folder.resolve("cursors.tsv"))) {
            String[] row = line.split("\t", -1);
            String events = cluster.ok("read " + row[1] + " --raw --cursor " + row[2]).out();
            for (Append stored : appends()) {
                boolean inFeed = row[1].startsWith(stored.tenant) || row[1].equals("--all-tenants");
                assertEquals(inFeed && STAGES.indexOf(stored.id) > STAGES.indexOf(row[0]),
                        events.contains(stored.data), line + ", " + stored);
            }
        }
    }

    Path data(int node) {
        return cluster.bundle(node).resolve("data");
    }

    List<Append> appends() throws IOException {
        return Files.readAllLines(folder.resolve("appends.tsv")).stream().map(line -> line.split("\t"))
                .map(row -> new Append(row[0], row[1], row[2], row[3], row[4])).toList();
    }

    private Ran append(Path profile, String data, String arguments) {
        return cluster.run(profile, data.getBytes(StandardCharsets.UTF_8), "append --json " + arguments);
    }

    JsonNode verify(String subject) throws IOException {
        return cluster.ok("verify --json --trust " + root() + " " + subject).json();
    }

    /** They were stored in three appends of 700. */
    private void assertRetriesMayRegroupTheNumbers() throws IOException {
        List<Event> numbers = IntStream.rangeClosed(1399, 2101).mapToObj(Integer::toString)
                .map(number -> Event.json(number, "", number)).toList();
        try (HawserClient client = HawserClient.connect(Profile.load(cluster.profile))) {
            Reply.Appended repeat = client.append("bulk", "numbers", numbers.subList(0, 2));
            assertEquals(List.of(1401L, 0), List.of(repeat.version(), repeat.written()));
            Reply.Appended more = client.append("bulk", "numbers", 1399, numbers);
            assertEquals(List.of(2102L, 2), List.of(more.version(), more.written()));
        }
    }

    void assertAllNumbersAt(int... nodes) {
        String numbers = IntStream.range(0, 2100).mapToObj(Integer::toString).collect(Collectors.joining());
        for (int node : nodes) {
            assertEquals(numbers, cluster.ok("read bulk numbers --raw --node " + node).out());
        }
    }
}
