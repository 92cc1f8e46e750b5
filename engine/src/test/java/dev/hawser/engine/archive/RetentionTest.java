package dev.hawser.engine.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class RetentionTest {
    /** Writing a half-dead segment again takes room, so it cannot wait until the disk is full. */
    @Test
    void archivedEntriesMakeRoomForThoseThatWaitWellBeforeTheDiskIsFull() {
        assertEquals(650, Retention.mostKept(1000, 0, 0));
        assertEquals(650, Retention.mostKept(1000, 750, 0));
        assertEquals(400, Retention.mostKept(1000, 800, 0));
        assertEquals(0, Retention.mostKept(1000, 890, 0));
    }

    @Test
    void aLargeIndexTakesItsRoomFromTheLog() {
        assertEquals(300, Retention.mostKept(600, 300, 400));
        assertEquals(600, Retention.leftOf(1000, 400));
        assertEquals(250, Retention.leftOf(1000, 2000));
    }
}
