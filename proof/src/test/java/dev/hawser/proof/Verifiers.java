package dev.hawser.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Retirements;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.testkit.Programs;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Gives files to the Java verifier and to the JavaScript one, and fails unless they agree on each. */
record Verifiers(Path dir, Hash cluster) {
    static final String HOLDS = "holds";

    /** Returns {@link #HOLDS} or the Java verifier's refusal, for each file. */
    List<String> judge(Retirements known, List<byte[]> files) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                List.of(Programs.findOrSkip("node"), Path.of("../verifier/verify.mjs").toRealPath().toString(),
                        Files.write(dir.resolve("trust.root"), rootFile(known)).toString()));
        List<String> verdicts = new ArrayList<>();
        for (byte[] file : files) {
            command.add(Files.write(dir.resolve("file-" + verdicts.size()), file).getFileName().toString());
            verdicts.add(inJava(TrustRoot.of(cluster, known), file));
        }
        Process node = new ProcessBuilder(command).directory(dir.toFile()).redirectErrorStream(true).start();
        List<String> lines = node.inputReader(StandardCharsets.UTF_8).lines().toList();
        assertEquals(verdicts.stream().allMatch(HOLDS::equals) ? 0 : 1, node.waitFor(),
                lines + ", against " + verdicts);
        for (int at = 0; at < files.size(); at++) {
            String expected = "file-" + at + (verdicts.get(at).equals(HOLDS) ? ": verified: " : ": refused: ");
            assertTrue(lines.get(at).startsWith(expected), lines.get(at) + "; in Java: " + verdicts.get(at));
        }
        return verdicts;
    }

    void assertHolds(Retirements known, byte[] file) throws IOException, InterruptedException {
        assertEquals(List.of(HOLDS), judge(known, List.of(file)));
    }

    void assertRefused(String reason, Retirements known, byte[] file) throws IOException, InterruptedException {
        String verdict = judge(known, List.of(file)).getFirst();
        assertTrue(verdict.contains(reason), verdict);
    }

    private static String inJava(TrustRoot root, byte[] file) throws IOException {
        try {
            InputStream in = new ByteArrayInputStream(file);
            if (ExportFile.startsAt(in)) {
                ExportFile export = new ExportFile(in, root);
                while (export.checkPage(_ -> {})) {
                    assertTrue(export.checkedBytes() <= file.length);
                }
                export.checker().finish();
            } else {
                ReceiptJson.decode(file).verify(root);
            }
            return HOLDS;
        } catch (ProofException e) {
            return e.getMessage();
        }
    }

    private List<String> rootFile(Retirements known) {
        List<String> lines = new ArrayList<>(List.of("cluster = " + cluster));
        if (!known.equals(Retirements.NONE)) {
            lines.add("directory-version = " + known.version());
            lines.add("authority-floor = " + known.authorityFloor());
            lines.add("directory-generation = " + known.directoryGeneration());
            lines.add("shard-signers = " + known.shardSigners());
        }
        known.keyFloors().forEach((node, floor) -> lines.add("key-floor = " + node + " " + floor));
        known.authorityKeys().forEach((epoch, key) -> lines.add("authority-key = " + epoch + " " + key));
        known.directoryMembers().forEach((generation, nodes) -> lines.add("directory-members = " + generation
                + nodes.stream().map(node -> " " + node).collect(Collectors.joining())));
        return lines;
    }
}
