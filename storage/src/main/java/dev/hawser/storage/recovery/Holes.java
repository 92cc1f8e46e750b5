package dev.hawser.storage.recovery;

import dev.hawser.storage.log.LogRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Ranges of the log that failed their checks, in order. A LOSS record lists those that a start has dealt with. */
public final class Holes {
    public record Range(long from, long to) {}

    private final List<Range> ranges = new ArrayList<>();

    public void add(long from, long to) {
        ranges.add(new Range(from, to));
    }

    public List<Range> ranges() {
        return ranges;
    }

    /** Neighbours are joined, since a later scan may cut the same damage up differently. */
    public void write(WireWriter out) {
        List<Range> joined = new ArrayList<>();
        for (Range range : ranges) {
            boolean touches = !joined.isEmpty() && joined.getLast().to >= range.from;
            joined.add(touches ? new Range(joined.removeLast().from, range.to) : range);
        }
        out.list(joined, (range, to) -> to.number(range.from).number(range.to));
    }

    /** Forgets the hole that begins here. */
    void forgive(long from) {
        ranges.removeIf(range -> range.from == from);
    }

    /** Forgets the holes that a LOSS record covers. Damage that came after it stays. */
    void forgive(LogRecord loss) {
        NavigableMap<Long, Long> known = new TreeMap<>();
        new WireReader(loss.body()).list(Integer.MAX_VALUE, in -> new Range(in.number(), in.number()))
                .forEach(range -> known.put(range.from, range.to));
        ranges.removeIf(range -> {
            Map.Entry<Long, Long> cover = known.floorEntry(range.from);
            return cover != null && range.to <= cover.getValue();
        });
    }
}
