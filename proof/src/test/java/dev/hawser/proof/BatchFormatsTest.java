package dev.hawser.proof;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.api.Event;
import dev.hawser.api.Request;
import dev.hawser.api.Retirements;
import dev.hawser.pools.Footprint;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One stream that has batches of both formats, under both verifiers. */
class BatchFormatsTest {
    private static final Event YES = Event.json("vote", "", "true");

    private final World world = new World(1);
    private final Entry old = world.appendInFormat1("s", 1, Event.json("a", "", "1"), YES);
    private final Entry recent = world.append("s", 3, Event.json("c", "", "3").withMetadata("{ \"by\": \"Łucja\" }"),
            YES,
            new Event("e", "", new byte[]{-1}, false, new byte[]{-2}));

    @TempDir
    Path dir;

    private Receipt receipt(long version) {
        Entry entry = version < 3 ? old : recent;
        return Receipt.of(entry, 0, version, world.checkpoint(entry), world.evidence());
    }

    private String text(long version) {
        return new String(ReceiptJson.encode(receipt(version)), UTF_8);
    }

    private List<String> judge(List<byte[]> files) throws Exception {
        return new Verifiers(dir, world.cluster).judge(Retirements.NONE, files);
    }

    @Test
    void everyReceiptAndTheExportHold() throws Exception {
        World.BOTH.shards().forEach(world::appendNeighbour);
        List<byte[]> files = new ArrayList<>(List.of(World.file(world.head(), world.pages())));
        for (long version = 1; version <= 5; version++) {
            files.add(ReceiptJson.encode(receipt(version)));
            assertEquals(receipt(version).event(), ReceiptJson.decode(files.getLast()).event());
        }
        assertEquals(Collections.nCopies(6, Verifiers.HOLDS), judge(files));
    }

    @Test
    void metadataCannotBeChangedDroppedOrAdded() throws Exception {
        String proof = "\"proof\"";
        List<String> verdicts = judge(Stream.of(text(3).replace("Łucja", "Lucja"), text(3).replace("{ ", "{"),
                text(3).replaceFirst("\"metadata_text\":.* }\",", ""),
                text(3).replace(proof, "\"metadata_base64\":\"e30=\"," + proof),
                text(4).replace(proof, "\"metadata_text\":\"{}\"," + proof),
                text(4).replace(proof, "\"metadata_text\":\"\"," + proof),
                text(1).replace(proof, "\"metadata_text\":\"{}\"," + proof),
                text(1).replace("receipt-1", "receipt-2"), text(4).replace("receipt-2", "receipt-1"))
                .map(text -> text.getBytes(UTF_8)).toList());
        assertFalse(verdicts.contains(Verifiers.HOLDS), verdicts::toString);
    }

    @Test
    void aBlockHoldsOnlyFormat2AndHashesItAlike() {
        Block block = throughTheWire(recent);
        assertEquals(recent.hash(), block.hash(0));
        assertEquals(recent.hash(), block.entry(0).hash());
        assertEquals("a block holds only events, from format 2 on",
                assertThrows(MalformedException.class, () -> throughTheWire(old)).getMessage());
    }

    private Block throughTheWire(Entry entry) {
        WireWriter out = new WireWriter();
        Block.of(world.cluster, List.of(entry)).write(out);
        return WireReader.whole(out.toBytes(), in -> Block.read(world.cluster, in));
    }

    @Test
    void metadataWeighsAsDataDoes() {
        Event bare = Event.binary("e", "", new byte[1000]);
        Event full = bare.withMetadata("{" + " ".repeat(98) + "}");
        assertEquals(100, world.append("s", 7, full).body().weight() - world.append("s", 6, bare).body().weight());
        assertEquals(100, Footprint.of(new Request.Append("k", "t", "s", 0, List.of(full)))
                - Footprint.of(new Request.Append("k", "t", "s", 0, List.of(bare))));
    }

    @Test
    void onlyAReceiptOfFormat1ConfirmsAGuessAtTheNextEvent() {
        Receipt first = receipt(1);
        assertEquals(first.proof().after().getFirst(), first.format().eventDigest(first.proof().salt(), YES));
        Receipt third = receipt(3);
        assertNotEquals(third.proof().after().getFirst(), third.format().eventDigest(third.proof().salt(), YES));
        Set<Object> salts = LongStream.rangeClosed(3, 5).mapToObj(version -> receipt(version).proof().salt())
                .collect(Collectors.toSet());
        assertEquals(3, salts.size());
    }
}
