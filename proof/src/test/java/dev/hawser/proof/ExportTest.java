package dev.hawser.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.wire.WireWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExportTest {
    private final World world = new World(1);
    private final ExportHead head;
    /** Entries 1 to 6 of shard 0, then of shard 1. The even ones are acme's. */
    private final List<byte[]> pages;

    ExportTest() {
        for (int shard : World.BOTH.shards()) {
            for (int version = 1; version <= 3; version++) {
                world.appendNeighbour(shard);
                world.add(shard, eventBatch(version, "120"));
            }
        }
        head = world.head();
        pages = world.pages();
    }

    private EventBatch eventBatch(int version, String amount) {
        return world.eventBatch(world.acme, "acme", "account", version,
                Event.json("inv-" + version, "Invoiced", amount));
    }

    private Entry entry(int shard, int index) {
        return world.logs.get(shard).get(index - 1);
    }

    private List<Entry> verify(byte[] file) throws IOException {
        ExportFile export = new ExportFile(new ByteArrayInputStream(file), world.root);
        List<Entry> own = new ArrayList<>();
        while (export.checkPage(own::add)) {
            assertTrue(export.checkedBytes() <= file.length);
        }
        export.checker().finish();
        return own;
    }

    private void assertRefused(String start, byte[] file) {
        String message = assertThrows(ProofException.class, () -> verify(file)).getMessage();
        assertTrue(message.startsWith(start), message);
    }

    private void assertRefused(String start) throws IOException {
        assertRefused(start, World.file(head, pages));
    }

    @Test
    void givesTheTenantsEntriesAndNothingOfItsNeighbour() throws IOException {
        byte[] file = World.file(head, pages);
        assertEquals(List.of(2L, 4L, 6L, 2L, 4L, 6L), verify(file).stream().map(Entry::index).toList());
        String shown = new String(file, StandardCharsets.ISO_8859_1);
        assertFalse(shown.contains("globex"));
        assertFalse(shown.contains(
                new String(world.neighbour.write(new WireWriter()).toBytes(), StandardCharsets.ISO_8859_1)));
    }

    @Test
    void namesAnAlteredEntry() throws IOException {
        pages.set(9,
                World.page(new Entry(world.cluster, 1, 1, 4, entry(1, 3).hash(), eventBatch(2, "999")), world.acme));
        assertRefused("shard 1, entry 4: altered");
    }

    @Test
    void refusesARewrittenChain() throws IOException {
        world.logs.get(0).subList(3, 6).clear();
        world.add(0, eventBatch(2, "999"));
        world.appendNeighbour(0);
        world.add(0, eventBatch(3, "120"));
        assertRefused("shard 0, entry 6: altered, or the end of a rewritten chain", World.file(head, world.pages()));
    }

    @Test
    void namesAnEntryPassedOffAsANeighbours() throws IOException {
        pages.set(3, World.page(entry(0, 4), Id128.ZERO));
        assertRefused("shard 0, entry 4: it is this tenant's, and its events are withheld");
    }

    @Test
    void refusesANeighboursEntryPassedOffAsTheTenants() throws IOException {
        pages.set(2, World.page(entry(0, 3), world.neighbour));
        assertRefused("shard 0, entry 3: it is not this tenant's");
    }

    @Test
    void namesAMissingEntry() throws IOException {
        pages.remove(3);
        assertRefused("shard 0, entry 4: missing or out of order");
    }

    @Test
    void namesAReorderedEntry() throws IOException {
        Collections.swap(pages, 1, 3);
        assertRefused("shard 0, entry 2: missing or out of order");
    }

    @Test
    void namesAnEntrySplicedFromAnotherShard() throws IOException {
        Collections.swap(pages, 1, 7);
        assertRefused("shard 0, entry 2: missing or out of order: entry 2 of shard 1");
    }

    @Test
    void refusesEntriesSplicedFromAnotherCluster() throws IOException {
        pages.set(0, World.page(new World(2).appendNeighbour(0), world.acme));
        assertRefused("shard 0, entry 1: altered");
    }

    @Test
    void refusesAnExportThatLeavesOutAShard() throws IOException {
        assertRefused("it covers shards [0]",
                World.file(new ExportHead(head.evidence(), head.checkpoints().subList(0, 1), head.completeness()),
                        pages.subList(0, 6)));
    }

    @Test
    void refusesAnythingAfterTheCheckpoint() throws IOException {
        pages.add(World.page(world.add(1, eventBatch(4, "1")), world.acme));
        assertRefused("there is more after");
    }

    @Test
    void namesWhereATruncatedFileEnds() throws IOException {
        assertRefused("shard 1, entry 1: missing", World.file(head, pages.subList(0, 6)));
        byte[] file = World.file(head, pages);
        for (int length = 0; length < file.length; length += 29) {
            assertRefused("", Arrays.copyOf(file, length));
        }
    }

    @Test
    void everyByteOfThePagesMatters() throws IOException {
        byte[] file = World.file(head, pages);
        for (int at = World.file(head, List.of()).length; at < file.length; at += 3) {
            byte[] altered = file.clone();
            altered[at] ^= (byte) (1 << at % 8);
            assertRefused("shard ", altered);
        }
    }

    @Test
    void aPageEndsWhenItsTimeIsUpButIsNeverEmpty() {
        List<Entry> small = IntStream.range(0, 5).mapToObj(i -> world.add(0,
                world.eventBatch(world.acme, "acme", "s", i + 1, Event.binary("id" + i, "", new byte[1])))).toList();
        long first = small.getFirst().index();
        byte[] page = ExportPage.encode(_ -> null, index -> List.of(small.get((int) (index - first))),
                world.acme, first, first + 4, () -> false);
        assertEquals(1, new ExportPage(world.cluster, page).count());
    }

    @Test
    void aPageEndsOnceItIsFull() {
        List<Entry> large = IntStream.range(0, 5).mapToObj(i -> world.add(0,
                world.eventBatch(world.acme, "acme", "s", i + 1, Event.binary("id" + i, "", new byte[400_000]))))
                .toList();
        assertEquals(3,
                new ExportPage(world.cluster,
                        ExportPage.encode(_ -> null, _ -> large, world.acme, 8, 11, () -> true))
                        .count());
    }
}
