package dev.hawser.dist;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.api.Event;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.support.Json;
import dev.hawser.client.HawserClient;
import dev.hawser.proof.ReceiptJson;
import dev.hawser.proof.TrustEvidence;
import dev.hawser.protocol.Shards;
import dev.hawser.testkit.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds docs/reference/formats.md to the product: the JavaScript verifier, written from it, judges proofs. */
class IndependentVerifierIT {
    private static final String STREAM = "konto-ü";

    @TempDir
    static Path dir;
    private static String clusterId;

    @BeforeAll
    static void takeReceipts() throws Exception {
        Installed hawser = Installed.in(dir);
        try (LocalCluster cluster = hawser.clusterUp(7, 4); HawserClient client = cluster.connect()) {
            clusterId = cluster.genesis().cluster().toString();
            hawser.run("tenant", "create", "acme", "--shards", "3").ok();
            client.append("acme", STREAM,
                    List.of(Event.json("a", "Invoiced", "{\"cents\": 120}").withMetadata("{\"by\": \"Zoë\"}"),
                            Event.binary("b", "Scanned", new byte[]{0, -1, -2}), Event.json("c", "", "\"😀\"")));
            hawser.run("receipt", "acme", STREAM, "1", "--out", "first.json").ok();
            hawser.run("keys", "rotate", "--all").ok();
            hawser.run("receipt", "acme", STREAM, "3", "--out", "rotated.json").ok();
            hawser.run("keys", "rotate", "--authority").ok();
            hawser.run("shards", "move", "--count", "4").ok();
            hawser.run("node", "remove", "" + cluster.genesis().voters(Shards.DIRECTORY).getFirst()).ok();
            hawser.run("receipt", "acme", STREAM, "2", "--out", "moved.json").ok();
            hawser.run("export", "acme", "--out", "acme.export", "--challenge", "prüfung 7").ok();
            hawser.run("trust", "export", "--out", "auditor").ok();
            Files.copy(dir.resolve("auditor/trust.root"), dir.resolve("trust.root"));
        }
    }

    /** {@code files} is a shell word, and may be a pattern. */
    private static Installed.Result verify(String root, String files) throws Exception {
        Programs.findOrSkip("node");
        return new Installed(dir, Map.of("VERIFIER", Installed.HOME.resolve("verifier/verify.mjs").toString()))
                .shell("node \"$VERIFIER\" " + root + " " + files, new byte[0]);
    }

    private static void assertAllRefused(int count, Installed.Result result) {
        assertEquals(1, result.exitCode(), result.err());
        assertEquals(List.of(), result.out().lines().filter(line -> !line.contains(": refused: ")).toList());
        assertEquals(count, result.out().lines().count());
    }

    @Test
    void receiptsVerifyBeforeAndAfterKeysAndMembersChange() throws Exception {
        for (String root : List.of(clusterId, "cluster/node-1/genesis")) {
            assertEquals(3, verify(root, "first.json rotated.json moved.json").ok().out().lines().count());
        }
        TrustEvidence evidence = ReceiptJson.decode(Files.readAllBytes(dir.resolve("moved.json"))).proof().evidence();
        assertFalse(evidence.successions().isEmpty());
        assertFalse(evidence.membershipProofs().isEmpty());
        assertAllRefused(1, verify("0".repeat(64), "first.json"));
    }

    @Test
    void bothVerifiersJudgeAlikeUnderACurrentRoot() throws Exception {
        for (String root : List.of("trust.root", "auditor/ca.pem", "cluster/ca.pem", "cluster/trust.root",
                "cluster/admin.profile")) {
            assertAllRefused(2, verify(root, "first.json rotated.json"));
            Installed.in(dir).run("verify", "rotated.json", "--trust", root).fails(1, "rests on retired keys");
            for (String file : List.of("moved.json", "acme.export")) {
                String known = Installed.in(dir).run("verify", file, "--trust", root).ok().out()
                        .replaceAll("(?s).*The trust (.*)\\.\n", "$1");
                assertTrue(known.contains("authorities before 1, removed nodes"), known);
                assertTrue(verify(root, file).ok().out().contains(known), known);
            }
        }
    }

    @Test
    void itJudgesOddSignaturesAsNodesDo() throws Exception {
        Path cases = Path.of("../client/src/test/ed25519-edge-cases.txt");
        Process node = new ProcessBuilder(Programs.findOrSkip("node"), "--input-type=module", "-e",
                """
                        import { readFileSync } from 'node:fs';
                        import { isSignature } from '../verifier/grounds.mjs';
                        for (const line of readFileSync(0, 'utf8').trim().split('\\n').slice(1)) {
                          const [name, , key, signature] = line.split(' ');
                          const valid = isSignature(Buffer.from(signature, 'hex'), Buffer.from(key, 'hex'), Buffer.alloc(32, 7));
                          console.log(`${name} ${valid} ${key} ${signature}`);
                        }""")
                .redirectInput(cases.toFile()).redirectErrorStream(true).start();
        assertEquals(Files.readAllLines(cases).stream().skip(1).toList(), node.inputReader().lines().toList());
    }

    @Test
    void anExportAnswersItsOwnChallengeAlone() throws Exception {
        String verdict = verify("trust.root", "--challenge 'prüfung 7' acme.export").ok().out();
        assertTrue(verdict.contains("all 3 events of \"acme\", with none altered or missing"), verdict);
        assertAllRefused(2, verify("trust.root", "--challenge 'prüfung 8' acme.export moved.json"));
    }

    @Test
    void theFirstReleasesProofsVerify() throws Exception {
        String stored = "'" + Path.of("../compat/format-1").toRealPath() + "'";
        assertEquals(4, verify(stored + "/ca.pem", stored + "/*.receipt").ok().out().lines().count());
        String verdict = verify(stored + "/ca.pem", stored + "/globex.export").ok().out();
        assertTrue(verdict.contains("cannot show that no shard ends early"), verdict);
        assertAllRefused(1, verify(stored + "/ca.pem", "--challenge x " + stored + "/globex.export"));
    }

    @ParameterizedTest
    @CsvSource({"format-2, ca.pem", "format-3, founding-ca.pem", "level-3, founding-ca.pem",
            "format-4, founding-ca.pem"})
    void laterReleasesProofsVerify(String folder, String root) throws Exception {
        String stored = "'" + Path.of("../compat", folder).toRealPath() + "'";
        assertEquals(5,
                verify(stored + "/" + root, stored + "/*.receipt " + stored + "/globex.export").ok().out().lines()
                        .filter(line -> line.contains("compat/" + folder)).count());
    }

    @Test
    void aChangeToAnyFieldIsRefused() throws Exception {
        String receipt = Files.readString(dir.resolve("first.json"));
        String[][] edits = {{"receipt-2", "receipt-1"}, {"Zoë", "Zoe"}, {"\"acme\"", "\"acmf\""}, {STREAM, "konto-u"},
                {"\"version\":1", "\"version\":2"}, {"\"version\":1", "\"version\":1.0"},
                {"\"time_ms\":", "\"time_ms\":1"}, {"\"id\":\"a\"", "\"id\":\"b\""}, {"Invoiced", "Refunded"},
                {"\"json\":true", "\"json\":false"}, {": 120", ": 12"}, {"\"json\":true,", ""},
                {"\"id\":", "\"note\":\"paid\",\"id\":"}, {"\"id\":", "\"id\":\"z\",\"id\":"},
                {"\"id\":", "\"data_base64\":\"\",\"id\":"}};
        for (int i = 0; i < edits.length; i++) {
            String edited = receipt.replace(edits[i][0], edits[i][1]);
            assertNotEquals(receipt, edited, edits[i][0]);
            Files.writeString(dir.resolve("field-" + i), edited);
        }
        assertAllRefused(edits.length, verify(clusterId, "field-*"));
    }

    @Test
    void aChangeAnywhereInTheProofIsRefused() throws Exception {
        ObjectNode receipt = (ObjectNode) Json.MAPPER.readTree(dir.resolve("moved.json").toFile());
        byte[] proof = Base64.getDecoder().decode(receipt.get("proof").asText());
        int count = 0;
        // Shorter than any id, hash or signature, so each of them is hit.
        for (int at = 0; at < proof.length; at += 13, count++) {
            byte[] altered = proof.clone();
            altered[at] ^= (byte) (1 << at % 8);
            Files.writeString(dir.resolve("byte-" + at),
                    receipt.put("proof", Base64.getEncoder().encodeToString(altered)).toString());
        }
        assertAllRefused(count, verify(clusterId, "byte-*"));
    }
}
