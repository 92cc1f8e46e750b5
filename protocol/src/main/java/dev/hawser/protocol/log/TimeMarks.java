package dev.hawser.protocol.log;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.List;

/**
 * A shard's marks, thinned as they age, so that years of them take a few kilobytes. It never changes.
 *
 * @param lastIndex the index of the newest mark's own entry, or 0
 * @param marks rising in both index and time
 */
public record TimeMarks(long lastIndex, List<TimeMark> marks) {
    /** Thinning makes an entry seem younger by at most its age divided by this. */
    public static final int PRECISION = 32;

    public static final TimeMarks NONE = new TimeMarks(0, List.of());

    TimeMarks with(long index, TimeMark newest) {
        if (newest.through() <= newest().through()) {
            return new TimeMarks(index, marks);
        }
        ArrayDeque<TimeMark> kept = new ArrayDeque<>(List.of(newest));
        for (int at = marks.size() - 1; at >= 0; at--) {
            long next = kept.getFirst().timeMillis();
            boolean needed = at == 0
                    || next - marks.get(at - 1).timeMillis() > (newest.timeMillis() - next) / PRECISION;
            if (needed && marks.get(at).timeMillis() < next) {
                kept.addFirst(marks.get(at));
            }
        }
        return new TimeMarks(index, List.copyOf(kept));
    }

    /** With no marks, one of index 0 at time 0. */
    public TimeMark newest() {
        return marks.isEmpty() ? new TimeMark(0, 0) : marks.get(marks.size() - 1);
    }

    /** The last index that is known to have been committed by this time, or 0. */
    public long committedBy(long timeMillis) {
        long through = 0;
        for (int at = 0; at < marks.size() && marks.get(at).timeMillis() <= timeMillis; at++) {
            through = marks.get(at).through();
        }
        return through;
    }

    WireWriter write(WireWriter out) {
        return out.number(lastIndex).list(marks, (mark, to) -> to.number(mark.through()).number(mark.timeMillis()));
    }

    static TimeMarks read(WireReader in) {
        return new TimeMarks(in.number(), in.list(Integer.MAX_VALUE, TimeMark::readFields));
    }
}
