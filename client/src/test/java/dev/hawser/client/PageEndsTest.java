package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which of two histories an index stands for. An entry's fingerprint is its history's number. */
class PageEndsTest {
    private static final PageEnds.End START = new PageEnds.End("t", null, 0, 0);
    private static final int LOST = 1;
    private static final int KEPT = 2;

    private final PageEnds ends = new PageEnds();

    @Test
    void aReaderThatHasBeenToldGoesOnInTheNewHistory() {
        read(0, 5, LOST);
        read(5, 6, LOST);
        refuse(6);
        read(0, 5, KEPT);
        assertEquals(KEPT, historyOf(5));
        read(5, 6, KEPT);
        assertEquals(KEPT, historyOf(6));
    }

    @Test
    void anIndexStaysLostUntilSomeoneIsTold() {
        read(0, 5, LOST);
        read(5, 6, LOST);
        read(0, 5, KEPT);
        assertEquals(LOST, historyOf(5));
    }

    @Test
    void andWhileAnotherReaderMayStillHoldIt() {
        read(0, 5, LOST);
        read(0, 6, LOST);
        for (long refused : List.of(6, 5, 5)) {
            refuse(refused);
            read(0, 5, KEPT);
            assertEquals(LOST, historyOf(5));
        }
    }

    private void read(long after, long through, int history) {
        ends.note(START.at(after), new Reply.FeedPage(List.of(), through, false, List.of(new Anchor(through, history)),
                history, List.of(), List.of(), List.of()));
    }

    private void refuse(long after) {
        ends.note(START.at(after), Reply.Failure.of(ErrorCode.LOST_IN_RESTORE, "lost"));
    }

    private int historyOf(long index) {
        return ends.at(START.at(index)).fingerprint();
    }
}
