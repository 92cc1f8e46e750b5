package dev.hawser.dist;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.admin.ProofCalls;
import dev.hawser.api.Event;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.cluster.LocalNode;
import dev.hawser.cli.support.Json;
import dev.hawser.client.Events;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.proof.End;
import dev.hawser.proof.ExportFile;
import dev.hawser.proof.ExportHead;
import dev.hawser.proof.FolderAudit;
import dev.hawser.proof.ReceiptJson;
import dev.hawser.proof.TrustEvidence;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An auditor's work, offline, on proofs taken before and after the cluster changed its keys and members. */
class ProofsIT {
    private static final int LARGE_EVENTS = 40;
    private static final String CHALLENGE = "audit of Łódź";
    private static final String CURRENT = "cluster/admin.profile";

    @TempDir
    static Path dir;
    private static Installed auditor;
    private static String clusterId;
    private static List<Integer> removed;
    private static String foundersGrounds;
    private static String longChallenge;

    @BeforeAll
    static void takeProofsThenStop() throws Exception {
        Installed hawser = Installed.in(dir);
        auditor = new Installed(dir, Map.of());
        try (LocalCluster cluster = hawser.clusterUp(7, 3)) {
            clusterId = cluster.genesis().cluster().toString();
            Files.copy(cluster.caFile(), dir.resolve("root.pem"));
            String key = hawser.run("tenant", "create", "acme", "--shards", "3", "--json").json().get("key").asText();
            Profile.load(cluster.adminProfile()).withKey(key).save(dir.resolve("acme.profile"));
            hawser.run("tenant", "create", "globex", "--shards", "3").ok();
            load(cluster);
            hawser.run("receipt", "acme", "account", "1", "--out", "before.json").ok();

            List<Integer> directory = cluster.genesis().voters(Shards.DIRECTORY);
            hawser.run("node", "remove", "" + directory.get(0)).ok();
            Files.copy(cluster.adminProfile(), dir.resolve("one-removed.profile"));
            hawser.run("keys", "rotate", "--authority").ok();
            hawser.run("shards", "move", "--count", "2").ok();
            hawser.run("node", "remove", "" + directory.get(1)).ok();
            hawser.pipe("{\"amount\": 120}", "append", "acme", "account", "--id", "pay-1").ok();

            hawser.run("receipt", "acme", "account", "--id", "inv-1", "--out", "after.json", "--profile",
                    "acme.profile").ok();
            hawser.run("export", "acme", "--out", "acme.export", "--profile", "acme.profile", "--challenge", CHALLENGE)
                    .ok();
            byte[] whole = Files.readAllBytes(dir.resolve("acme.export"));
            Files.write(dir.resolve("resumed.export.partial"), Arrays.copyOf(whole, whole.length / 2));
            hawser.run("export", "acme", "--out", "resumed.export").ok();
            Files.write(dir.resolve("restarted.export.partial"), Arrays.copyOf(whole, whole.length / 2));
            hawser.pipe("1", "append", "acme", "late").ok();
            hawser.run("export", "acme", "--out", "restarted.export", "--challenge", "a later audit").ok();
            removed = directory.subList(0, 2);
            askWhatIsNotSigned(cluster, directory.get(2));
            cluster.stopAll();
        }
    }

    private static void askWhatIsNotSigned(LocalCluster cluster, int node) throws IOException {
        try (HawserClient client = cluster.connect()) {
            ProofCalls calls = new ProofCalls(client, "acme");
            foundersGrounds = refusal(calls.evidence(node, IntStream.range(0, 3)
                    .mapToObj(shard -> new CheckpointBody(shard, LogPosition.origin(Hash.parse(clusterId), shard), 0))
                    .toList()));
            longChallenge = refusal(calls.end(node, 0, "x".repeat(End.MAX_CHALLENGE_BYTES + 1)));
        }
    }

    private static String refusal(CompletableFuture<?> call) {
        return call.handle((_, failure) -> String.valueOf(failure)).join();
    }

    @Test
    void nodesSignNoPastGenerationAndNoOverlongChallenge() {
        assertTrue(foundersGrounds.contains("has moved"), foundersGrounds);
        assertTrue(longChallenge.contains("1 to 1024 bytes"), longChallenge);
    }

    private static void load(LocalCluster cluster) throws IOException {
        try (HawserClient client = cluster.connect()) {
            client.append("acme", "account", List.of(Event.json("inv-1", "Invoiced", "{\"amount\": 120}")));
            for (int i = 0; i < LARGE_EVENTS; i++) {
                client.append("acme", "scans-" + i % 7, List.of(Events.binary("Scanned", new byte[200_000])));
                client.append("globex", "globex-" + i, List.of(Event.json("globex-id", "T", "\"globex-data\"")));
            }
        }
    }

    private static String latin1(Path file) throws IOException {
        return Files.readString(file, StandardCharsets.ISO_8859_1);
    }

    @Test
    void receiptsVerifyUnderEveryFormOfTheRoot() throws Exception {
        auditor.run("verify", "before.json", "--trust", "root.pem").ok();
        for (String root : List.of("root.pem", "cluster/ca.pem", clusterId, "acme.profile", "one-removed.profile",
                CURRENT, "cluster/node-1/genesis")) {
            JsonNode verdict = auditor.run("verify", "after.json", "--trust", root, "--json").json();
            assertEquals("inv-1", verdict.get("id").asText());
        }
        TrustEvidence evidence = ReceiptJson.decode(Files.readAllBytes(dir.resolve("after.json"))).proof().evidence();
        assertEquals(1, evidence.successions().size());
        assertTrue(evidence.membershipProofs().size() >= 2);
    }

    @Test
    void aCurrentRootRefusesRetiredKeysAndSaysWhichItKnew() throws Exception {
        auditor.run("verify", "before.json", "--trust", CURRENT).fails(1, "rests on retired keys");
        JsonNode known = auditor.run("verify", "after.json", "--trust", CURRENT, "--json").json().get("retirements");
        assertEquals(1, known.get("authority_floor").asInt());
        assertEquals(Json.MAPPER.valueToTree(removed.stream().sorted().toList()), known.get("removed_nodes"));
        assertTrue(auditor.run("verify", "before.json", "--trust", "root.pem").ok().out().contains("no retirements"));
        auditor.run("verify", "acme.export", "--trust", CURRENT).ok();
    }

    @Test
    void anExportAnswersItsOwnChallengeAlone() throws Exception {
        JsonNode verdict = auditor.run("verify", "acme.export", "--trust", CURRENT, "--challenge", CHALLENGE, "--json")
                .json();
        assertTrue(verdict.get("complete").asBoolean());
        assertEquals(CHALLENGE, verdict.get("challenge").asText());
        auditor.run("verify", "acme.export", "--trust", CURRENT, "--challenge", "x").fails(1, "another challenge");
        auditor.run("verify", "after.json", "--trust", CURRENT, "--challenge", "x").fails(1, "answers no challenge");
    }

    @Test
    void aPartialExportIsNotResumedForAnotherChallenge() throws Exception {
        assertEquals(LARGE_EVENTS + 3, auditor.run("verify", "restarted.export", "--trust", CURRENT, "--challenge",
                "a later audit", "--json").json().get("events").asInt());
    }

    @Test
    void aShardCannotEndAtAnOldReceiptsCheckpoint() throws Exception {
        Checkpoint early = ReceiptJson.decode(Files.readAllBytes(dir.resolve("after.json"))).proof().checkpoint();
        try (InputStream in = Files.newInputStream(dir.resolve("acme.export"));
                OutputStream out = Files.newOutputStream(dir.resolve("cut.export"))) {
            ExportHead head = new ExportFile(in, TrustRoot.of(Hash.parse(clusterId))).checker().head();
            ExportFile.writeHead(out, new ExportHead(head.evidence(), head.checkpoints().stream()
                    .map(each -> each.body().shard() == early.body().shard() ? early : each).toList(),
                    head.completeness()));
        }
        auditor.run("verify", "cut.export", "--trust", "root.pem").fails(1, "the export ends early");
    }

    @Test
    void anExportOfTheFirstReleaseVerifiesButIsNotCalledComplete() throws Exception {
        Path stored = Path.of("../compat/format-1").toRealPath();
        String export = stored.resolve("globex.export").toString();
        String root = stored.resolve("ca.pem").toString();
        assertFalse(auditor.run("verify", export, "--trust", root).ok().out().contains("missing"));
        assertEquals("false", auditor.run("verify", export, "--trust", root, "--json").json().get("complete").asText());
        auditor.run("verify", export, "--trust", root, "--challenge", "x").fails(1, "answers no challenge");
    }

    @Test
    void aCurrentRootBelievesTheFoldersOfMembersAlone() throws Exception {
        Profile profile = Profile.load(dir.resolve(CURRENT));
        TrustRoot root = TrustRoot.of(Hash.parse(clusterId), profile.retirements());
        for (LocalNode node : LocalCluster.open(dir.resolve("cluster")).nodes()) {
            if (!removed.contains(node.id())) {
                assertTrue(FolderAudit.verify(node.data(), root, _ -> {}).entries() > 0);
            }
        }
        auditor.run("verify", "--data", "cluster/node-" + removed.getFirst() + "/data", "--trust", CURRENT)
                .fails(1, "rests on retired keys");
    }

    @Test
    void aReceiptFailsIfEditedOrUnderAnotherRoot() throws Exception {
        Files.writeString(dir.resolve("edited.json"),
                Files.readString(dir.resolve("after.json")).replace(": 120", ": 12"));
        auditor.run("verify", "edited.json", "--trust", "root.pem").fails(1, "not the one that was committed");
        auditor.run("verify", "after.json", "--trust", "0".repeat(64)).fails(1, "the trust root is cluster 000");
        auditor.run("verify", "after.json", "--trust", "before.json").fails(2, "not a trust root");
        auditor.run("verify", "root.pem", "--trust", "root.pem").fails(1, "not a receipt or an export");
    }

    @Test
    void anExportHoldsAllOfTheTenantAndNothingOfItsNeighbour() throws Exception {
        assertEquals(LARGE_EVENTS + 2,
                auditor.run("verify", "acme.export", "--trust", "root.pem", "--events").ok().out().lines().count());
        assertFalse(latin1(dir.resolve("acme.export")).contains("globex"));
    }

    @Test
    void anInterruptedExportIsFinished() throws Exception {
        JsonNode whole = auditor.run("verify", "acme.export", "--trust", "root.pem", "--json").json();
        assertEquals(whole, auditor.run("verify", "resumed.export", "--trust", "root.pem", "--json").json());
    }

    @Test
    void anAlteredExportNamesTheEntryAndPrintsNoEvent() throws Exception {
        JsonNode entry = auditor.run("verify", "after.json", "--trust", "root.pem", "--json").json().get("entry");
        Files.writeString(dir.resolve("altered.export"),
                latin1(dir.resolve("acme.export")).replaceFirst("\"amount\": 120", "\"amount\": 999"),
                StandardCharsets.ISO_8859_1);
        Installed.Result result = auditor.run("verify", "altered.export", "--trust", "root.pem", "--events");
        result.fails(1, "shard " + entry.get("shard") + ", entry " + entry.get("index") + ": altered");
        assertArrayEquals(new byte[0], result.bytes());
    }

    @Test
    void everyDataFolderVerifiesUntilItIsAltered() throws Exception {
        TrustRoot root = TrustRoot.of(Hash.parse(clusterId));
        for (LocalNode node : LocalCluster.open(dir.resolve("cluster")).nodes()) {
            assertTrue(FolderAudit.verify(node.data(), root, _ -> {}).entries() > 0);
        }
        JsonNode verdict = auditor.run("verify", "after.json", "--trust", "root.pem", "--json").json();
        JsonNode entry = verdict.get("entry");
        String data = "altered-data";
        auditor.shell("cp -r cluster/node-" + verdict.at("/signers/0") + "/data " + data, new byte[0]).ok();
        auditor.run("verify", "--data", data, "--trust", "root.pem").ok();
        try (Stream<Path> files = Files.walk(dir.resolve(data))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                String content = latin1(file);
                if (content.contains("\"amount\": 120")) {
                    Files.writeString(file, content.replace("\"amount\": 120", "\"amount\": 999"),
                            StandardCharsets.ISO_8859_1);
                }
            }
        }
        auditor.run("verify", "--data", data, "--trust", "root.pem")
                .fails(1, "shard " + entry.get("shard") + ", entry " + entry.get("index") + ": damaged");
    }
}
