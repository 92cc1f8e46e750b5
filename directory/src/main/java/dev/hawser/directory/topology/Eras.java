package dev.hawser.directory.topology;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every restore that a cluster has been through, oldest first. */
public record Eras(List<Era> all) {
    public static final Eras NONE = new Eras(List.of());

    public Eras with(Era next) {
        return new Eras(Stream.concat(all.stream(), Stream.of(next)).toList());
    }

    /** The newest era's, or 0. */
    public long term() {
        return all.isEmpty() ? 0 : all.getLast().term();
    }

    /** The newest era's, or 0. */
    public long keyFloor() {
        return all.isEmpty() ? 0 : all.getLast().keyFloor();
    }

    /** The lowest cut that lost the entry of this term at this index, or null if none did. */
    public Era.@Nullable Cut loser(int shard, long term, long index) {
        Era.Cut lowest = null;
        for (Era era : all) {
            if (term < era.term() && era.cut(shard).index() < (lowest == null ? index : lowest.index())) {
                lowest = era.cut(shard);
            }
        }
        return lowest;
    }

    /** Whether a restore passed over another era, which may have parted from these anywhere. It then skips a number. */
    public boolean passOverAnother() {
        return term() >>> Era.TERM_BITS > all.size();
    }

    /** Whether the entry at this position is the first of an era. */
    public boolean opens(int shard, LogPosition position) {
        for (Era era : all) {
            if (era.term() == position.term() && Shards.ordinal(shard) < era.cuts().size()
                    && era.cut(shard).opening().equals(Id128.of(position.hash()))) {
                return true;
            }
        }
        return false;
    }
}
