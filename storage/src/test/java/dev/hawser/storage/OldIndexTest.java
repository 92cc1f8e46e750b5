package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.Usage;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.WholeFiles;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The folders were written with the tiny settings, by the release of format 2, which kept no names, and that of level 3, which
 * kept no rows for tenants. Shards 0 and 1 have 100 streams each, nearly all
 * in index files. Shard 2 has one entry, which the snapshot holds as uncommitted. The older one's seals sign nothing.
 */
class OldIndexTest {
    private SteppedStore node;

    private void unpack(String lacking) throws IOException {
        node = new SteppedStore(1);
        node.sealsAreReal = false;
        node.disk.wipe();
        Disk disk = node.disk.mount();
        try (ZipInputStream zip = new ZipInputStream(
                getClass().getResourceAsStream("/store-without-" + lacking + ".zip"))) {
            for (ZipEntry file = zip.getNextEntry(); file != null; file = zip.getNextEntry()) {
                WholeFiles.replace(disk, file.getName(), zip.readAllBytes());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"names", "tenants"})
    void itServesFromTheOldFilesWhileItAddsWhatTheyLack(String lacking) throws IOException {
        unpack(lacking);
        node.start();
        assertEquals(lacking.equals("tenants"), node.store.listsAllStreams());
        Sought stranger = Sought.atAnyTime(new Id128(1, 1));
        assertEquals(1, node.store.skipTo(0, stranger, 1), "the old files are in use");
        checkAgainstEntries(0);
        assertEquals(2, node.store.head(0, Batches.streamKey("s4")).version());
        node.store.commit(2, 1);
        SealedBatch added = Batches.of(1, 1, Objects.requireNonNull(node.recovered.get(1)).committed(),
                List.of(new Batches(2).eventBatch("new", 1, 1, 8)));
        node.store.append(added);
        node.store.commit(1, added.last().index());
        node.tick(3);

        for (int twice = 0; twice < 2; twice++) {
            assertTrue(node.store.listsAllStreams());
            assertEquals(Long.MAX_VALUE, node.store.skipTo(0, stranger, 1));
            IntStream.range(0, 3).forEach(this::checkAgainstEntries);
            assertEquals(stored(0), listed(0));
            assertEquals(Stream.concat(Stream.of("new"), stored(1).stream()).toList(), listed(1));
            assertEquals(List.of("uncommitted"), listed(2));
            node.losePowerAndStart();
        }
    }

    @Test
    void itGoesOnFromWhereThePowerWasLost() throws IOException {
        unpack("names");
        node.start();
        for (int steps = 1; !node.store.listsAllStreams(); steps++) {
            node.store.tick();
            for (int step = 0; step < steps; step++) {
                SteppedStore.step(node.writer);
                SteppedStore.step(node.background);
            }
            node.losePowerAndStart();
            checkAgainstEntries(1);
            assertTrue(steps < 25, "each start begins again");
        }
        assertEquals(List.of(stored(0), stored(1)), List.of(listed(0), listed(1)));
    }

    @Test
    void aDamagedFirstEntryHoldsTheListBackUntilItIsRepaired() throws IOException {
        unpack("names");
        node.start();
        SealedBatch first = Objects.requireNonNull(node.store.run(0, 5));
        node.damage(first);
        node.tick(5);
        assertFalse(node.store.listsAllStreams());
        assertNotNull(node.store.pollDamage());

        assertTrue(node.store.repair(first));
        node.tick(5);
        assertTrue(node.store.listsAllStreams());
        assertEquals(stored(0), listed(0));
    }

    private void checkAgainstEntries(int shard) {
        Usage usage = Usage.NONE;
        for (long index = 1; node.store.slot(shard, index) != null; index++) {
            for (EventBatch batch : node.store.entry(shard, index).body().sections()) {
                assertEquals(index, node.store.findEvent(shard, batch.unsequenced().eventKeys().getFirst()));
                assertEquals(index,
                        node.store.findVersion(shard, batch.unsequenced().streamKey(), batch.firstVersion()));
                assertEquals(index, node.store.skipTo(shard, Sought.atAnyTime(Batches.TENANT), index));
            }
            usage = usage.plus(Usage.of(node.store.view(shard, index), Batches.TENANT));
            assertEquals(usage, node.store.usage(shard, Batches.TENANT, 0, index));
        }
        assertTrue(usage.events() > 0);
    }

    private static List<String> stored(int shard) {
        return IntStream.range(0, 200).filter(i -> i % 2 == shard)
                .mapToObj(i -> (i % 10 == 0 ? "x".repeat(60) : "s") + i)
                .sorted().toList();
    }

    private List<String> listed(int shard) {
        return node.store.streams(shard, Batches.TENANT, new byte[0], 1000);
    }
}
