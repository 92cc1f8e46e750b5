package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.catalog.Manifest;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class StreamNamesTest {
    private static final Comparator<String> BY_BYTES = Comparator.comparing(StreamNamesTest::utf8,
            Arrays::compareUnsigned);
    /** Lengths on both sides of a row's end, shared beginnings, zeros, and characters that a row's end splits. */
    private static final List<String> PARTS = List.of("a", "b", "\0", "\u8acb", "\uffff", "\ud83d\ude00",
            "x".repeat(45),
            "x".repeat(46), "y".repeat(47));

    @Test
    void namesComeInOrderFromAnyStartThroughMergesAndARebuild() throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        NavigableSet<String> names = new TreeSet<>(BY_BYTES);
        SteppedStore node = new SteppedStore(1);
        Batches batches = new Batches(1);
        LogPosition last = Batches.origin(0);
        while (names.size() < 3000) {
            String name = name(random);
            if (names.add(name)) {
                SealedBatch batch = Batches.of(0, 1, last, List.of(batches.eventBatch(name, 1, 1, 8)));
                last = batch.last().position();
                node.store.append(batch);
                node.store.commit(0, last.index());
                node.settle();
                check(node.store, names, name(random));
            }
        }
        node.tick(3);
        assertTrue(node.files("index-").size() > 1);
        node.disk.mount().delete(Manifest.FILE);
        node.start();
        assertEquals(List.copyOf(names), node.store.streams(0, Batches.TENANT, new byte[0], 5000));
        assertEquals(List.of(), node.store.streams(0, new Id128(77, -78), new byte[0], 5000));
        node.store.drop(0);
        node.store.append(batches.next(0, Batches.origin(0), 8));
        assertEquals(List.of(), node.store.streams(0, Batches.TENANT, new byte[0], 5000));
        node.store.commit(0, 1);
        assertEquals(List.of("s"), node.store.streams(0, Batches.TENANT, new byte[0], 5000));
    }

    private static void check(Store store, NavigableSet<String> names, String from) {
        assertEquals(names.tailSet(from).stream().limit(7).toList(), store.streams(0, Batches.TENANT, utf8(from), 7));
    }

    private static String name(SplittableRandom random) {
        return random.ints(random.nextInt(1, 6), 0, PARTS.size()).mapToObj(PARTS::get).collect(Collectors.joining());
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
