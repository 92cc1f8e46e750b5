package dev.hawser.stores;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderStoreTest extends StoreContract {
    @TempDir
    Path folder;

    @Override
    protected ObjectStore store() {
        FolderStore.mark(folder);
        return new FolderStore(folder, "cluster");
    }

    @Test
    void theFolderUnderALostMountIsNeitherEmptyNorWrittenTo() throws IOException {
        ObjectStore store = new FolderStore(folder, "cluster");
        assertTrue(fails(Kind.UNAVAILABLE, () -> store.list("", "")).getMessage().contains("not mounted"));
        fails(Kind.UNAVAILABLE, () -> store.get("a/x", 0, 1));
        fails(Kind.UNAVAILABLE, () -> store.put("a/x", Content.of(bytes(1))));
        assertEquals(List.of(), files());
    }

    @Test
    void anUploadThatFailsLeavesNothing() throws IOException {
        ObjectStore store = store();
        assertTrue(fails(Kind.UNAVAILABLE, () -> store.put("x", new Content(5, () -> {
            throw new IOException("No space left on device");
        }))).getMessage().endsWith(": No space left on device"));
        fails(Kind.UNAVAILABLE, () -> store.put("x", new Content(5, Content.of(bytes(4)).source())));
        assertEquals(List.of(folder.resolve(FolderStore.MARKER)), files());
    }

    @Test
    void aLongFolderIsListedAPageAtATimeAndInOrder() throws IOException {
        ObjectStore store = store();
        // A folder's files sort after the neighbours whose names go on with a dash, and before those with a digit.
        List<String> names = IntStream.range(0, 150).boxed()
                .flatMap(n -> Stream.of("a/" + n + "x/in", "a/" + n + "x-1", "a/" + n + "x0")).sorted().toList();
        for (String name : names) {
            Path file = folder.resolve("cluster/" + name);
            Files.createDirectories(file.getParent());
            Files.createFile(file);
        }
        assertEquals(100, store.list("a/", "").size());
        assertEquals(names, store.stream("", "").map(ObjectStore.Item::name).toList());
    }

    @Test
    void aSlowUploadDoesNotReplaceWhatWasStoredMeanwhile() {
        ObjectStore store = store();
        store.put("x", new Content(5, () -> {
            store.put("x", Content.of(bytes(9)));
            return Content.of(bytes(5)).open();
        }));
        assertEquals(List.of(new ObjectStore.Item("x", 9)), store.listAll("", ""));
    }

    /** Only root can give files away, so any other user keeps its own. */
    @Test
    void whatAnOperatorMakesBelongsToTheFoldersOwner() throws IOException {
        if (Files.getAttribute(folder, "unix:uid").equals(0)) {
            Files.setAttribute(folder, "unix:uid", 65534);
        }
        store().put("a/b/x", Content.of(bytes(1)));
        try (Stream<Path> all = Files.walk(folder)) {
            for (Path made : all.toList()) {
                assertEquals(Files.getOwner(folder), Files.getOwner(made), made::toString);
            }
        }
    }

    @Test
    void aNameCannotLeadOutOfTheFolder() {
        assertThrows(IllegalArgumentException.class, () -> store().put("a/../../x", Content.of(bytes(1))));
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(Files::isRegularFile).toList();
        }
    }
}
