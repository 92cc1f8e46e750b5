package dev.hawser.engine.history;

import static dev.hawser.engine.Fakes.fake;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Platform;
import dev.hawser.engine.loop.Settings;
import dev.hawser.pools.Payer;
import dev.hawser.storage.Store;
import dev.hawser.storage.Trims;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class HistoriesTest {
    private long now;

    @Test
    void aReaderThatIsLateInThisNodesQueueSaysNothingOfTheStore() {
        Platform neverReads = fake(Platform.class,
                (_, method, _) -> method.getName().equals("offloadArchive") ? (Object) true : (Object) now);
        Store store = fake(Store.class, (_, _, _) -> fake(Trims.class, (_, _, _) -> null));
        Loop loop = new Loop(Settings.of(1, 600, 0, 64 << 20, 1), neverReads, null, store);
        Histories histories = new Histories(loop);
        AtomicBoolean refused = new AtomicBoolean();

        assertTrue(histories.fetch(Payer.OPERATORS, _ -> {}, () -> refused.set(true)));
        loop.runPosted();
        now += 2 * loop.timeouts.archiveRead();
        loop.startTurn();
        histories.tick();
        loop.runDeferred();
        assertTrue(refused.get());
        histories.health.failed(ArchiveWait.late());
        assertEquals("", histories.health.trouble());
    }
}
