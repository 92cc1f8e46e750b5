package dev.hawser.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.api.Event;
import dev.hawser.api.Retirements;
import dev.hawser.protocol.log.Entry;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes honest files at random. The two verifiers must agree on each, and accept no change of meaning. */
class MutationTest {
    private static final int MUTANTS = 400;

    private final World world = new World(1);
    private final SplittableRandom random = new SplittableRandom(7);
    private Verifiers verifiers;
    private Retirements known;
    private byte[] receipt;

    @BeforeEach
    void write(@TempDir Path dir) {
        verifiers = new Verifiers(dir, world.cluster);
        world.moveDirectory(List.of(4, 5, 6, 7, 8), world.directoryMembers.subList(0, 3));
        world.rotateAuthority();
        known = world.removing(List.of(9));
        for (int shard : World.BOTH.shards()) {
            world.appendNeighbour(shard);
            world.add(shard,
                    world.eventBatch(world.acme, "acme", "konto-ü", 1, Event.binary("b", "", new byte[]{-1, 0})));
        }
        world.appendInFormat1("account", 1, Event.json("old", "", "0"));
        Entry entry = world.append("account", 2, Event.json("a", "Invoiced", "\"Łódź\"").withMetadata("{\"by\": 7}"),
                Event.json("c", "", "1"));
        receipt = ReceiptJson.encode(Receipt.of(entry, 0, 2, world.checkpoint(entry), world.evidence()));
    }

    /** Flips a bit, drops or adds a byte, or cuts the rest off, somewhere in a range. */
    private byte[] mutant(byte[] honest, int from, int to) {
        int at = random.nextInt(from, to);
        String head = new String(honest, 0, at, StandardCharsets.ISO_8859_1);
        String tail = new String(honest, at, honest.length - at, StandardCharsets.ISO_8859_1);
        return (head + switch (random.nextInt(6)) {
            case 0 -> "";
            case 1 -> tail.substring(1);
            case 2 -> (char) random.nextInt(256) + tail;
            default -> (char) (tail.charAt(0) ^ 1 << random.nextInt(8)) + tail.substring(1);
        }).getBytes(StandardCharsets.ISO_8859_1);
    }

    private void assertOnlyTheFirstHolds(List<byte[]> files) throws Exception {
        List<String> verdicts = verifiers.judge(known, files);
        assertEquals(List.of(0), IntStream.range(0, files.size())
                .filter(at -> verdicts.get(at).equals(Verifiers.HOLDS)).boxed().toList());
    }

    @Test
    void noChangeToAnExportHolds() throws Exception {
        ExportHead head = world.head();
        byte[] honest = World.file(head, world.pages());
        int pages = World.file(head, List.of()).length;
        List<byte[]> files = new ArrayList<>(List.of(honest, Arrays.copyOf(honest, honest.length + 1)));
        for (int i = 0; i < MUTANTS; i++) {
            files.add(i % 3 == 0 ? mutant(honest, pages, honest.length) : mutant(honest, 0, pages));
        }
        assertOnlyTheFirstHolds(files);
    }

    @Test
    void noChangeToAReceiptsProofHolds() throws Exception {
        ObjectNode json = (ObjectNode) new ObjectMapper().readTree(receipt);
        byte[] proof = json.get("proof").binaryValue();
        List<byte[]> files = new ArrayList<>(List.of(receipt));
        for (int i = 0; i < MUTANTS; i++) {
            files.add(json.put("proof", mutant(proof, 0, proof.length)).toString().getBytes(StandardCharsets.UTF_8));
        }
        assertOnlyTheFirstHolds(files);
    }

    @Test
    void aReceiptsTextHoldsOnlyIfItMeansTheSame() throws Exception {
        String text = new String(receipt, StandardCharsets.UTF_8);
        List<byte[]> files = new ArrayList<>(List.of(text.getBytes(StandardCharsets.UTF_16),
                ("\uFEFF" + text + "\r\n").getBytes(StandardCharsets.UTF_8)));
        for (int i = 0; i < MUTANTS; i++) {
            files.add(i % 4 == 0
                    ? mutant(receipt, receipt.length - 8, receipt.length)
                    : mutant(receipt, 0, text.indexOf("proof") + 12));
        }
        List<String> verdicts = verifiers.judge(known, files);
        assertEquals(List.of("it is not a receipt or an export: a receipt must be saved as UTF-8", Verifiers.HOLDS),
                verdicts.subList(0, 2));
        ObjectMapper json = new ObjectMapper();
        for (int at = 0; at < files.size(); at++) {
            if (verdicts.get(at).equals(Verifiers.HOLDS)) {
                assertEquals(json.readTree(receipt), json.readTree(files.get(at)));
            }
        }
    }
}
