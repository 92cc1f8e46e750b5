package dev.hawser.storage.index;

import dev.hawser.protocol.Shards;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The entries that are only in an earlier release's files, and so have no {@link TenantRows} yet.
 *
 * @param ranges by incarnation
 * @param lacksNames whether those files also lack their streams' names
 */
public record Backlog(SortedMap<Integer, Range> ranges, boolean lacksNames) {
    public static final Backlog NONE = new Backlog(Collections.emptySortedMap(), false);

    /** Both ends are included. */
    public record Range(int shard, int incarnation, long first, long last) {}

    public static Backlog of(List<Range> ranges, boolean lacksNames) {
        SortedMap<Integer, Range> left = new TreeMap<>();
        ranges.stream().filter(range -> range.first <= range.last).forEach(range -> left.put(range.incarnation, range));
        return left.isEmpty() ? NONE : new Backlog(left, lacksNames);
    }

    public void write(WireWriter out) {
        out.list(List.copyOf(ranges.values()), (range, to) -> Shards.write(range.shard, to).number(range.incarnation)
                .number(range.first).number(range.last)).bool(lacksNames);
    }

    public static Backlog read(WireReader in) {
        return of(
                in.list(Integer.MAX_VALUE,
                        from -> new Range(Shards.read(from), from.smallNumber(), from.number(), from.number())),
                in.bool());
    }
}
