package dev.hawser.protocol.log;

import dev.hawser.wire.WireReader;
import java.util.List;
import java.util.stream.Stream;

/**
 * Ages a shard's events while its wall clocks cannot. It may stand still but never gains, and its readings are compared only with
 * each other. So no setting of a clock makes it overstate an age. It never changes.
 *
 * @param millis its reading at the newest {@link Lapse}
 * @param times the readings by which indexes had been committed
 */
public record Stopwatch(long millis, TimeMarks times) {
    public static final Stopwatch NONE = new Stopwatch(0, TimeMarks.NONE);

    public boolean hasStarted() {
        return times.lastIndex() > 0;
    }

    public boolean isAdvancedBy(Lapse lapse) {
        return lapse.after() == times.lastIndex() && lapse.millis() >= millis;
    }

    Stopwatch with(long index, Lapse lapse) {
        return isAdvancedBy(lapse)
                ? new Stopwatch(lapse.millis(), times.with(index, new TimeMark(lapse.through(), lapse.millis())))
                : this;
    }

    /** How it is stored: a lapse for each of its times, and then one for its reading. */
    Stream<Lapse> asLapses() {
        return Stream.concat(times.marks().stream().map(mark -> new Lapse(0, mark.through(), mark.timeMillis())),
                hasStarted() ? Stream.of(new Lapse(times.lastIndex(), 0, millis)) : Stream.empty());
    }

    static Stopwatch of(List<Lapse> lapses) {
        if (lapses.isEmpty()) {
            return NONE;
        }
        Lapse reading = lapses.get(lapses.size() - 1);
        WireReader.require(reading.after() > 0, "a stopwatch without a reading");
        return new Stopwatch(reading.millis(), new TimeMarks(reading.after(), lapses.stream().limit(lapses.size() - 1L)
                .map(lapse -> new TimeMark(lapse.through(), lapse.millis())).toList()));
    }
}
