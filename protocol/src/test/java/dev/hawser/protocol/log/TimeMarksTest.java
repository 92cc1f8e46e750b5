package dev.hawser.protocol.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeMarksTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void tenYearsOfHourlyMarksStaySmallAndNeverOverstateAnAge() {
        int hours = 10 * 365 * 24;
        TimeMarks times = TimeMarks.NONE;
        for (int hour = 1; hour <= hours; hour++) {
            times = times.with(hour + 1, new TimeMark(hour, hour * HOUR_MILLIS));
        }
        assertTrue(times.marks().size() < 450, times.marks().size() + " marks");
        for (int age = 0; age < hours; age++) {
            long late = hours - age - times.committedBy((hours - age) * HOUR_MILLIS);
            assertTrue(late >= 0 && late <= age / TimeMarks.PRECISION, late + " hours late at an age of " + age);
        }
        assertEquals(times, WireReader.whole(times.write(new WireWriter()).toBytes(), TimeMarks::read));
    }

    @Test
    void aMarkOfAnEarlierTimeReplacesThoseThatItCovers() {
        TimeMarks times = TimeMarks.NONE.with(6, new TimeMark(5, 900)).with(9, new TimeMark(8, 100)).with(10,
                new TimeMark(7, 50));
        assertEquals(List.of(new TimeMark(8, 100)), times.marks());
        assertEquals(0, times.committedBy(99));
    }
}
