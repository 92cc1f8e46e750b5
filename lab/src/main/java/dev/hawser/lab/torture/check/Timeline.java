package dev.hawser.lab.torture.check;

import dev.hawser.lab.torture.history.Call;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How long one stream was known to be, at each moment. */
final class Timeline {
    /** A reply that showed the stream to have reached a version. */
    record Sighting(long version, Call call) {}

    /** For each clock, by the time of the reply. Versions rise with time: a sighting that adds nothing is dropped. */
    private final Map<Integer, TreeMap<Long, Sighting>> bySource = new HashMap<>();
    private final long skewMicros;

    Timeline(long skewMicros) {
        this.skewMicros = skewMicros;
    }

    void add(long version, Call call) {
        TreeMap<Long, Sighting> steps = bySource.computeIfAbsent(call.source(), _ -> new TreeMap<>());
        Map.Entry<Long, Sighting> earlier = steps.floorEntry(call.end());
        if (earlier == null || earlier.getValue().version() < version) {
            steps.put(call.end(), new Sighting(version, call));
            Iterator<Sighting> later = steps.tailMap(call.end(), false).values().iterator();
            while (later.hasNext() && later.next().version() <= version) {
                later.remove();
            }
        }
    }

    /** A reply that certainly came before {@code call} began and showed more than {@code version}, or null. */
    @Nullable
    Sighting beyond(long version, Call call) {
        for (Map.Entry<Integer, TreeMap<Long, Sighting>> clock : bySource.entrySet()) {
            Map.Entry<Long, Sighting> last = clock.getValue().lowerEntry(call.start() - slack(clock.getKey(), call));
            if (last != null && last.getValue().version() > version) {
                return last.getValue();
            }
        }
        return null;
    }

    /** Whether {@code first} certainly ended before {@code second} began. */
    boolean precedes(Call first, Call second) {
        return first.end() < second.start() - slack(first.source(), second);
    }

    private long slack(int source, Call call) {
        return source == call.source() ? 0 : skewMicros;
    }
}
