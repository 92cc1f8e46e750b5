package dev.hawser.kafka;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.Reply;
import dev.hawser.api.Reply.History.Part;
import dev.hawser.client.HistoryGuard;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.junit.jupiter.api.Test;

class WriteMarksTest {
    private static final TopicPartition BILLS = new TopicPartition("bills", 0);
    private static final int FIRST = Anchor.ORIGINAL;
    private static final long END = 100_000_000;

    private int shards = 256;
    /** What every shard answers. */
    private Reply.History now = new Reply.History(FIRST, FIRST, true, List.of(new Part(FIRST, END)));
    private WriteMarks marks = new WriteMarks("sink");

    @Test
    void aTaskBeginsAfterARestartOfAllNodesThatLostNothing() {
        clear();
        restartNodes(END);
        restartTask("sink");
        assertTrue(marks.allow(clear()));
    }

    @Test
    void itWaitsAfterAPutBackAndKeepsTheMarkForTheNext() {
        clear();
        restartNodes(END - 1);
        for (int task = 0; task < 2; task++) {
            restartTask("sink");
            assertWaits("has been put back");
        }
        restartTask("a sink with other settings");
        assertTrue(marks.allow(clear()));
    }

    @Test
    void aRunningTaskWaitsForTheMarkOfAPartitionThatItGetsLater() {
        clear();
        WriteMark mark = committed();
        restartNodes(END - 1);
        marks = new WriteMarks("sink");
        HistoryGuard guard = clear();
        marks.open(BILLS, mark);
        assertFalse(marks.allow(guard));
        assertWaits("has been put back");
        assertEquals(mark, committed());
    }

    @Test
    void theRecoveryHasNoNameUntilItHasReachedTheShards() {
        clear();
        restartNodes(END - 1);
        now = new Reply.History(FIRST, 7, true, now.parts());
        assertWaits("has been put back");
        now = new Reply.History(7, 7, true);
        assertEquals(shards + 1, clear().recovered().size());
    }

    @Test
    void aKeyThatHasNoTenantOnAShardDoesNotWaitForIt() {
        clear();
        now = new Reply.History(FIRST, FIRST, true, List.of(new Part(FIRST, 0), new Part(-5, 0)));
        restartTask("sink");
        assertTrue(marks.allow(clear()));
    }

    @Test
    void aPutBackToBeforeTheUpgradeIsNoAllClear() {
        clear();
        now = new Reply.History(FIRST, FIRST, false);
        restartTask("sink");
        assertWaits("below level 5");
    }

    @Test
    void aTaskOfManyShardsBeginsAfterARestartThatLostNothingToo() {
        shards = 4096;
        clear();
        restartNodes(END);
        restartTask("sink");
        KnownBug.shows("too many shards or partitions", () -> assertDoesNotThrow(this::clear));
    }

    @Test
    void aMarkOfTooManyShardsPassesNoPutBack() {
        shards = 4096;
        clear();
        assertTrue(committed().text().length() < 100);
        restartTask("sink");
        assertTrue(marks.allow(clear()));
        WriteMark mark = committed();
        restartNodes(END - 1);
        restartTask("sink");
        assertThrows(ConnectException.class, this::clear);
        assertEquals(mark, committed());
    }

    @Test
    void aCommitOfManyPartitionsHasShorterMarks() {
        clear();
        assertNotEquals(committed().isDigest(), marks.toCommit(1000).apply(BILLS).isDigest());
    }

    private void restartNodes(long kept) {
        now = new Reply.History(FIRST, FIRST, true, List.of(new Part(FIRST, kept), new Part(-5, END + 9)));
    }

    private void restartTask(String scope) {
        WriteMark mark = committed();
        marks = new WriteMarks(scope);
        marks.open(BILLS, mark);
    }

    private WriteMark committed() {
        return marks.toCommit(1).apply(BILLS);
    }

    private void assertWaits(String cause) {
        String said = assertThrows(CompletionException.class, this::clear).getMessage();
        assertTrue(said.contains(cause), said);
    }

    private HistoryGuard clear() {
        HistoryGuard guard = new HistoryGuard((_, reply) -> reply.accept(now), "key", true);
        marks.trust(guard, marks.handTo(guard, guard.learn(IntStream.range(0, shards).boxed().toList())).join());
        return guard;
    }
}
