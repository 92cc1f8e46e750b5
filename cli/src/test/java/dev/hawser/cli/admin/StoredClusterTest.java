package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.cli.admin.OperatedCluster.Ran;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.support.Json;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.storage.disk.Checksums;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What release 0.1.0 stored must open whole, and anything in a newer format must be refused. See compat/README.md. */
@ExtendWith(ShortWaits.class)
class StoredClusterTest {
    private static final Path STORED = Path.of("../compat/format-1");
    private static final List<String> STAGES = List.of("founded", "rotated", "moved", "removed");
    private static final int[] NODES = {2, 3, 4};
    /** The nodes' ports are fixed by the genesis. Whoever holds this one may use them, so two builds take turns. */
    private static final int TURN_PORT = 30950;
    private static final String NEWER = "is in format 2, and this version of Hawser reads format 1";

    private record Append(String tenant, String stream, String id, String token, String data) {}

    @TempDir
    Path dir;
    private ServerSocket turn;
    private OperatedCluster cluster;

    @BeforeEach
    void unpack() throws Exception {
        assertEquals(0, new ProcessBuilder("tar", "-xzf", STORED.resolve("cluster-with-test-keys.tar.gz").toString(),
                "-C", dir.toString()).start().waitFor());
        turn = awaitTurn();
        cluster = new OperatedCluster(dir.resolve("cluster"), NODES.length, 0);
    }

    private static ServerSocket awaitTurn() throws Exception {
        for (Deadline deadline = new Deadline(Duration.ofMinutes(2));;) {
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

    @Test
    void itsFoldersAndProofsVerify() throws IOException {
        for (int node : NODES) {
            assertEquals(2111, verify("--data " + data(node)).path("events").asInt());
        }
        for (String id : STAGES) {
            assertEquals(STAGES.indexOf(id) + 1,
                    verify(STORED.resolve(id + ".receipt").toString()).path("version").asInt());
        }
        assertEquals(6, verify(STORED.resolve("globex.export").toString()).path("events").asInt());
    }

    @Test
    void itServesItsTokensAndGoesOn() throws Exception {
        cluster.start(NODES);
        cluster.awaitAtRest();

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
        assertAllNumbersAt(NODES);
        assertCursorsResume();
        assertEquals(3, cluster.ok("read acme --position reader").out().lines().count());
        assertEquals(3, cluster.ok("read globex --position reader").out().lines().count());
        assertEquals(2106, cluster.ok("read --all-tenants globex --position archiver").out().lines().count());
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
        cluster.start(NODES);
        cluster.awaitAtRest();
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
                    Files.readString(Path.of(file.toString() + version)).contains("hawser-receipt-" + (version - 3)));
        }
        cluster.ok("export acme --out " + file);
        assertTrue(cluster.ok("verify --events " + file).out().contains("\"metadata\":" + metadata));
        cluster.stop(2, 3, 5);
        for (int node : new int[]{2, 5}) {
            assertEquals(2112, verify("--data " + data(node)).path("events").asInt());
        }
    }

    /** Its certificates have random serial numbers, and its roots may not sign a revocation list. */
    @Test
    void itsCertificatesAreRefusedOverHttpsOnceTheirNodeIsRemoved() throws Exception {
        cluster.start(NODES);
        cluster.awaitAtRest();
        NodeKeys removed = cluster.running(4).keys();
        cluster.ok("node remove 4");
        assertTrue(cluster.ok("trust export --out " + dir).err().contains("keys rotate --authority"));

        HttpsCaller.CURL.assertRefuses(dir, removed.https());
        for (HttpsCaller caller : List.of(HttpsCaller.CURL_WITH_LIST, HttpsCaller.PYTHON, HttpsCaller.NODE,
                HttpsCaller.JAVA)) {
            caller.assertConnects(dir, HttpsTrustTest.healthOf(cluster, 2));
        }

        NodeKeys replaced = cluster.running(2).keys();
        cluster.ok("cluster upgrade");
        cluster.ok("keys rotate --authority");
        assertEquals("", cluster.ok("trust export --out " + dir).err());
        HttpsTrustTest.assertAllConnect(dir, cluster, 2);
        HttpsTrustTest.assertAllRefuse(dir, removed);
        HttpsTrustTest.assertAllRefuse(dir, replaced);
    }

    @Test
    void aNewerIndexIsRebuiltAndANewerTokenRefused() throws Exception {
        Path snapshot = data(2).resolve("snapshot");
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(snapshot));
        int checkAt = bytes.limit() - Long.BYTES;
        bytes.put(Long.BYTES, (byte) 127).putLong(checkAt, Checksums.crc(bytes, 0, checkAt));
        Files.write(snapshot, bytes.array());

        cluster.start(NODES);
        cluster.awaitAtRest();

        assertFalse(Files.exists(snapshot) && Arrays.equals(bytes.array(), Files.readAllBytes(snapshot)));
        assertAllNumbersAt(2);
        byte[] token = Base64.getUrlDecoder().decode(appends().getFirst().token);
        token[0] = 2;
        cluster.refused("read acme account-7 --token " + Base64.getUrlEncoder().withoutPadding().encodeToString(token),
                "newer format");
    }

    /** Release 0.1.0 reads both slots of the anchor first, and refuses any format but 1. */
    @Test
    void aFolderBecomesFormat2WhenANodeOpensItEvenIfTheFirstTryIsTorn() throws IOException {
        verify("--data " + data(2));
        assertEquals(List.of(1, 1), anchorFormats(2));

        Path anchor = data(2).resolve("anchor");
        byte[] torn = Files.readAllBytes(anchor);
        torn[torn.length / 2 + 11] = 2;
        Files.write(anchor, torn);
        cluster.start(2, 3);
        assertTrue(anchorFormats(3).contains(2));
        cluster.stop(2, 3);

        assertEquals(List.of(1, 2), anchorFormats(2));
        for (int node : new int[]{2, 3}) {
            assertEquals(2111, verify("--data " + data(node)).path("events").asInt());
        }
    }

    private List<Integer> anchorFormats(int node) throws IOException {
        ByteBuffer slots = ByteBuffer.wrap(Files.readAllBytes(data(node).resolve("anchor")));
        return List.of(slots.getInt(8), slots.getInt(slots.limit() / 2 + 8));
    }

    @Test
    void aNewerDataFolderIsRefusedAndLeftAsItIs() throws IOException {
        Path anchor = data(2).resolve("anchor");
        ByteBuffer label = ByteBuffer.wrap(Files.readAllBytes(anchor));
        label.putInt(8, 3).putInt(124, Checksums.crc(label, 0, 124));
        Files.write(anchor, label.array());

        String newer = "is in format 3, and this version of Hawser reads format 2";
        assertWillNotStart(2, newer);
        cluster.refused("verify --data " + data(2), newer);
        assertEquals(label, ByteBuffer.wrap(Files.readAllBytes(anchor)));
    }

    @Test
    void aNewerGenesisOrBundleIsRefused() throws IOException {
        byte[] genesis = Files.readAllBytes(data(2).resolve("genesis"));
        genesis[0] = 2;
        Files.write(cluster.bundle(2).resolve("genesis"), genesis);
        Files.write(data(2).resolve("genesis"), genesis);
        assertWillNotStart(2, "the genesis " + NEWER);
        cluster.refused("verify --data " + data(2), "the genesis " + NEWER);

        for (String file : List.of("keys/current.key", "keys/trust", "node.conf")) {
            Path path = cluster.bundle(3).resolve(file);
            Files.writeString(path, "novelty = 1\n" + Files.readString(path));
            assertWillNotStart(3, file + ", line 1: unknown setting \"novelty\"");
        }
    }

    @Test
    void aNewerReceiptOrExportIsRefused() throws IOException {
        Path newer = dir.resolve("newer");
        ObjectNode receipt = (ObjectNode) Json.MAPPER.readTree(STORED.resolve("founded.receipt").toFile());
        Files.writeString(newer, receipt.put("format", "hawser-receipt-3").toString());
        cluster.refused("verify " + newer, "the receipt is in format 3, and this version of Hawser reads format 2");

        byte[] export = Files.readAllBytes(STORED.resolve("globex.export"));
        export["hawser-export-".length()] = '3';
        Files.write(newer, export);
        cluster.refused("verify " + newer, "the export is in format 3, and this version of Hawser reads format 2");
    }

    /** Each cursor gives the appends of its feed that came after it, and no others. */
    private void assertCursorsResume() throws IOException {
        for (String line : Files.readAllLines(STORED.resolve("cursors.tsv"))) {
            String[] row = line.split("\t", -1);
            String events = cluster.ok("read " + row[1] + " --raw --cursor " + row[2]).out();
            for (Append stored : appends()) {
                boolean inFeed = row[1].startsWith(stored.tenant) || row[1].equals("--all-tenants");
                assertEquals(inFeed && STAGES.indexOf(stored.id) > STAGES.indexOf(row[0]),
                        events.contains(stored.data), line + ", " + stored);
            }
        }
    }

    private Path data(int node) {
        return cluster.bundle(node).resolve("data");
    }

    private static List<Append> appends() throws IOException {
        return Files.readAllLines(STORED.resolve("appends.tsv")).stream().map(line -> line.split("\t"))
                .map(row -> new Append(row[0], row[1], row[2], row[3], row[4])).toList();
    }

    private Ran append(Path profile, String data, String arguments) {
        return cluster.run(profile, data.getBytes(StandardCharsets.UTF_8), "append --json " + arguments);
    }

    private JsonNode verify(String subject) throws IOException {
        return cluster.ok("verify --json --trust " + STORED.resolve("ca.pem") + " " + subject).json();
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

    private void assertAllNumbersAt(int... nodes) {
        String numbers = IntStream.range(0, 2100).mapToObj(Integer::toString).collect(Collectors.joining());
        for (int node : nodes) {
            assertEquals(numbers, cluster.ok("read bulk numbers --raw --node " + node).out());
        }
    }

    private void assertWillNotStart(int node, String saying) {
        String message = assertThrows(IOException.class, () -> cluster.start(node)).getMessage();
        assertTrue(message.contains(saying), message);
    }
}
