package dev.hawser.protocol.log;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class StopwatchTest {
    private final Rulings rulings = Rulings.NONE.with(4, new TimeMark(3, 900_000)).with(6, new Lapse(0, 5, 0))
            .with(9, new Lapse(6, 8, 1000)).with(10, new Lapse(9, 8, 5000));

    @Test
    void itIsStoredBesideTheMarks() {
        assertEquals(new Stopwatch(5000, new TimeMarks(10, List.of(new TimeMark(5, 0), new TimeMark(8, 1000)))),
                rulings.stopwatch());
        assertEquals(rulings, WireReader.whole(rulings.write(new WireWriter()).toBytes(), Rulings::read));
    }

    @Test
    void otherRulingsLeaveItAsItIs() {
        Id128 id = new Id128(1, 2);
        assertEquals(rulings.stopwatch(), rulings.with(11, Removal.ofPrefix(id, "t", "", 3, "by"))
                .with(12, Removal.ofStream(id, "t", "s", "by")).with(13, new Hold(id, "t", id, "", true))
                .with(14, new TimeMark(13, 901_000)).stopwatch());
    }

    /** It would count the same time twice, for the events between them. */
    @Test
    void aLapseThatAnotherHasOvertakenHasNoEffect() {
        assertEquals(rulings, rulings.with(11, new Lapse(9, 8, 60_000)));
    }
}
