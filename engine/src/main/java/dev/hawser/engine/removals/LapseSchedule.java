package dev.hawser.engine.removals;

import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.log.Lapse;
import dev.hawser.protocol.log.Stopwatch;
import dev.hawser.protocol.log.TimeMark;
import dev.hawser.protocol.log.TimeMarks;
import org.jspecify.annotations.Nullable;

/**
 * Says when a leader that can make no time mark advances its shard's {@link Stopwatch}: as often as it would make marks while events
 * come, and then ever less often, so that a restart loses little of their age. On the loop.
 */
final class LapseSchedule {
    private final Loop loop;
    private final Stopwatches stopwatches;
    private final EventSearch events;
    /** The index of the newest lapse when one was last due, and the reading then. */
    private long triedAfter = -1;
    private long triedAtMillis;

    LapseSchedule(Loop loop, Stopwatches stopwatches) {
        this.loop = loop;
        this.stopwatches = stopwatches;
        events = new EventSearch(loop);
    }

    @Nullable
    Lapse due(HostedShard shard, long intervalMillis) {
        Stopwatch stopwatch = loop.store.rulings(shard.id).stopwatch();
        TimeMark newest = stopwatch.times().newest();
        long after = stopwatch.times().lastIndex();
        long reading = stopwatch.hasStarted() ? stopwatches.read(shard, stopwatch) : 0;
        long sinceMillis = reading - stopwatch.millis();
        boolean hasEvents = events.hasAnyAfter(shard, newest.through());
        long restMillis = Math.clamp((stopwatch.millis() - newest.timeMillis()) / TimeMarks.PRECISION, intervalMillis,
                MarkSchedule.LONGEST_MILLIS);
        if (stopwatch.hasStarted() ? sinceMillis < (hasEvents ? intervalMillis : restMillis) : !hasEvents) {
            return null;
        }
        // Members that have restarted may have measured only since the last try.
        long claimed = triedAfter == after ? Math.clamp(reading - triedAtMillis, 0, sinceMillis) : sinceMillis;
        triedAfter = after;
        triedAtMillis = reading;
        return new Lapse(after, hasEvents ? shard.committed() : newest.through(), stopwatch.millis() + claimed);
    }
}
