package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.cli.support.Json;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.storage.disk.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Release 0.1.0's cluster. It also shows that anything in a newer format is refused. */
class StoredFormat1Test extends StoredClusterTest {
    private static final String NEWER = "is in format 2, and this version of Hawser reads format 1";

    StoredFormat1Test() {
        super(1);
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
        byte[] token = Base64.getUrlDecoder().decode(appends().getFirst().token());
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
        label.putInt(8, 6).putInt(124, Checksums.crc(label, 0, 124));
        Files.write(anchor, label.array());

        String newer = "is in format 6, and this version of Hawser reads format 5";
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
        ObjectNode receipt = (ObjectNode) Json.MAPPER.readTree(folder.resolve("founded.receipt").toFile());
        Files.writeString(newer, receipt.put("format", "hawser-receipt-5").toString());
        cluster.refused("verify " + newer, "the receipt is in format 5, and this version of Hawser reads format 4");

        byte[] export = Files.readAllBytes(folder.resolve("globex.export"));
        export["hawser-export-".length()] = '5';
        Files.write(newer, export);
        cluster.refused("verify " + newer, "the export is in format 5, and this version of Hawser reads format 4");
    }

    private void assertWillNotStart(int node, String saying) {
        String message = assertThrows(IOException.class, () -> cluster.start(node)).getMessage();
        assertTrue(message.contains(saying), message);
    }
}
