package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SealedBatch;
import java.io.IOException;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reader that never waits for the disk gives the store's own answer, or none. */
class InMemoryTest {
    private static final Id128 STREAM = Batches.streamKey("s");

    private final Batches batches = new Batches(1);
    private LogPosition last = Batches.origin(0);
    private SteppedStore node;

    @BeforeEach
    void open() throws IOException {
        node = new SteppedStore(1);
    }

    @Test
    void eachNewEntryIsThere() {
        for (int i = 0; i < 300; i++) {
            append(300);
            assertSame(reads -> reads.slot(0, last.index()));
            assertSame(reads -> reads.head(0, STREAM));
            assertSame(reads -> reads.findVersion(0, STREAM, last.index()));
            assertSame(reads -> reads.view(0, last.index()).position());
            node.settle();
        }
    }

    @Test
    void whatOnlyTheFilesHaveIsNot() {
        for (int i = 0; i < 3000; i++) {
            append(300);
            node.settle();
        }
        node.disk.cachedPercent = 0;
        assertMissing(reads -> reads.slot(0, 1));
        assertMissing(reads -> reads.findVersion(0, STREAM, 1));
        assertMissing(reads -> reads.view(0, 1));
    }

    @Test
    void afterARestartTheBytesAreOnlyInTheFiles() throws IOException {
        append(300);
        node.settle();
        node.start();
        assertEquals(last, node.store.entry(0, 1).position());
        assertMissing(reads -> reads.view(0, 1));
    }

    @Test
    void itNeverSaysThatSomethingIsAbsent() {
        append(300);
        assertMissing(reads -> reads.head(0, Batches.streamKey("other")));
        assertMissing(reads -> reads.findVersion(0, STREAM, 2));
        assertMissing(reads -> reads.slot(0, 2));
        assertMissing(reads -> reads.slot(1, 1));
    }

    @Test
    void aLongEntryIsLeftToAnotherThread() {
        append(9000);
        assertMissing(reads -> reads.view(0, 1));
    }

    private void append(int bytes) {
        SealedBatch batch = batches.next(0, last, bytes);
        last = batch.last().position();
        node.store.append(batch);
        node.store.commit(0, last.index());
    }

    private void assertSame(Function<StoreReads, Object> question) {
        assertEquals(question.apply(node.store), question.apply(node.store.inMemory()));
    }

    private void assertMissing(Function<StoreReads, Object> question) {
        assertThrows(NotInMemoryException.class, () -> question.apply(node.store.inMemory()));
    }
}
