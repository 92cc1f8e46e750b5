package dev.hawser.engine.liveness;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A heartbeat is laid out as in the release of level 3, which has more verdicts and a second delay. */
class ConditionTest {
    private static byte[] released(int verdict, long delay, long lateness) {
        return new WireWriter().u8(verdict).bool(false).bool(true).bool(false).number(delay).number(lateness).u8(150)
                .toBytes();
    }

    @ParameterizedTest
    @CsvSource({"3, LOOP_STUCK, 3", "7, FAILED_REQUEST, 7", "8, SLOW, 10", "9, SLOW, 10", "10, SLOW, 10",
            "11, BEHIND, 12",
            "12, BEHIND, 12", "13, STARTING, 13", "14, WELL, 14"})
    void bothReleasesReadEachOthersVerdicts(int read, NodeHealth verdict, int written) {
        Condition condition = new Condition(verdict, false, true, false, 700, 0.5);
        assertEquals(condition, WireReader.whole(released(read, 700, 20), Condition::read));
        WireWriter out = new WireWriter();
        condition.write(out);
        assertArrayEquals(released(written, 700, 700), out.toBytes());
    }
}
