package dev.hawser.engine.history;

import static dev.hawser.engine.Fakes.fake;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.loop.Platform;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Either the reader goes on or the loop gives it up, and never both. */
class ArchiveWaitTest {
    private final List<String> seen = new ArrayList<>();
    private long now;
    private long nanosInCall = -1;
    private final Platform platform = fake(Platform.class,
            (_, method, _) -> method.getName().equals("nanos") ? (Object) now : null);
    private final ArchiveWait wait = new ArchiveWait(platform, nanos -> {
        nanosInCall = nanos;
        seen.add("given up");
    });

    @Test
    void aReaderThatIsGivenUpInTheQueueNeverStarts() {
        wait.expire();
        wait.run(() -> seen.add("read"));
        assertEquals(List.of("given up"), seen);
    }

    @Test
    void aLateAnswerOfTheStoreIsNotUsed() {
        now = 5;
        wait.run(() -> assertThrows(StoreException.class, () -> wait.call(() -> {
            now = 7;
            wait.expire();
            return "bytes";
        })));
        assertEquals(2, nanosInCall);
        assertEquals(List.of("given up"), seen);
    }

    @Test
    void aReaderAtWorkKeepsItsRequestAndMakesNoMoreCalls() {
        wait.run(() -> {
            seen.add(wait.call(() -> "bytes"));
            wait.expire();
            assertThrows(StoreException.class, () -> wait.call(() -> seen.add("called")));
        });
        assertEquals(List.of("bytes"), seen);
    }
}
