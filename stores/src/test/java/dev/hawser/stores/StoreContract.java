package dev.hawser.stores;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.ObjectStore.Item;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.store.StoreException.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** What every store must do. */
abstract class StoreContract {
    /** An empty one. */
    protected abstract ObjectStore store();

    protected static byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }

    protected static StoreException fails(Kind kind, Executable call) {
        StoreException failure = assertThrows(StoreException.class, call);
        assertEquals(kind, failure.kind(), failure.getMessage());
        return failure;
    }

    @Test
    void anObjectReadsBackWholeAndInParts() throws IOException {
        ObjectStore store = store();
        byte[] whole = bytes(9_000_001);
        store.put("a/b/c", Content.of(List.of(Arrays.copyOf(whole, 77), Arrays.copyOfRange(whole, 77, whole.length))));
        try (InputStream in = store.open("a/b/c", 0)) {
            assertArrayEquals(whole, in.readAllBytes());
        }
        try (InputStream in = store.open("a/b/c", 5)) {
            assertEquals(whole[5] & 0xff, in.read());
        }
        try (InputStream in = store.open("a/b/c", whole.length)) {
            assertEquals(-1, in.read());
        }
        assertArrayEquals(Arrays.copyOfRange(whole, 70, 5000), store.get("a/b/c", 70, 4930));
        assertArrayEquals(new byte[]{whole[9_000_000]}, store.get("a/b/c", 9_000_000, 1));
        fails(Kind.WRONG, () -> store.get("a/b/c", 9_000_000, 2));
        fails(Kind.WRONG, () -> store.get("a/b/c", 9_000_009, 2));
    }

    @Test
    void aTakenNameKeepsItsObject() {
        ObjectStore store = store();
        store.put("x", Content.of(bytes(10)));
        store.put("x", Content.of(bytes(11)));
        assertEquals(List.of(new Item("x", 10)), store.listAll("", ""));
        assertArrayEquals(bytes(10), store.get("x", 0, 10));
    }

    @Test
    void aMissingObjectIsAFailure() {
        ObjectStore store = store();
        store.put("a/x", Content.of(bytes(1)));
        fails(Kind.MISSING, () -> store.get("a/y", 0, 1));
        fails(Kind.MISSING, () -> store.open("b/y", 0));
    }

    @Test
    void aListingIsInOrderAndStartsAfterAnyName() {
        ObjectStore store = store();
        List<String> names = List.of("a/1/x", "a/1/y", "a/10/x", "a/2/x", "a/z", "ab/x");
        names.reversed().forEach(name -> store.put(name, Content.of(bytes(3))));
        assertEquals(names, names(store, "", ""));
        assertEquals(names.subList(0, 5), names(store, "a/", ""));
        assertEquals(names.subList(1, 5), names(store, "a/", "a/1/x"));
        assertEquals(names.subList(2, 5), names(store, "a/", "a/1/z"));
        assertEquals(List.of(), names(store, "c/", ""));
    }

    @Test
    void aListingGoesPastAThousandObjects() {
        ObjectStore store = store();
        List<String> names = IntStream.range(0, 1010).mapToObj(i -> "many/%04d".formatted(i)).toList();
        names.parallelStream().forEach(name -> store.put(name, Content.of(bytes(1))));
        assertEquals(names, names(store, "many/", ""));
    }

    private static List<String> names(ObjectStore store, String folder, String after) {
        return store.listAll(folder, after).stream().map(Item::name).toList();
    }
}
