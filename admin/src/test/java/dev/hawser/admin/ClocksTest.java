package dev.hawser.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClocksTest {
    private static final long YEAR = Duration.ofDays(365).toMillis();

    @Test
    void twoFastClocksOfFiveDoNotDecideThoughTheyAnswerFirst() {
        Clocks first = new Clocks(Map.of(1, YEAR, 2, YEAR, 3, 0L));
        assertEquals(0, first.sharedBy(3));
        assertFalse(first.agreeOn(0, 3));
    }

    @Test
    void threeOfFiveOverruleThisMachine() {
        assertEquals(-YEAR, new Clocks(Map.of(1, YEAR, 2, -YEAR, 3, -YEAR, 4, -YEAR)).sharedBy(3));
    }
}
