package dev.hawser.engine.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class RetentionTest {
    /** Writing a half-dead segment again takes room, so it cannot wait until the disk is full. */
    @Test
    void archivedEntriesMakeRoomForThoseThatWaitWellBeforeTheDiskIsFull() {
        assertEquals(650, Retention.mostKept(1000, 0));
        assertEquals(650, Retention.mostKept(1000, 750));
        assertEquals(400, Retention.mostKept(1000, 800));
        assertEquals(0, Retention.mostKept(1000, 890));
    }
}
