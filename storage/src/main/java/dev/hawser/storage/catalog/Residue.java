package dev.hawser.storage.catalog;

import dev.hawser.protocol.Shards;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * For each shard, the index through which the log's files hold no entry, live or dead. A trim or a drop leaves it as it is. Only a wipe
 * raises it, and a new replica lowers it again by what it copies. Safe from any thread.
 */
public final class Residue {
    /** For a shard of which the files hold nothing. */
    public static final long ALL = WireReader.MAX_NUMBER;

    /** At one moment. {@code others} stands for the shards that are not listed. */
    public record Image(Map<Integer, Long> listed, long others) {
        static final Image EMPTY = new Image(Map.of(), ALL);
        static final Image UNKNOWN = new Image(Map.of(), 0);

        public long goneThrough(int shard) {
            return listed.getOrDefault(shard, others);
        }

        void write(WireWriter out) {
            out.list(List.copyOf(new TreeMap<>(listed).entrySet()),
                    (each, to) -> Shards.write(each.getKey(), to).number(each.getValue())).number(others);
        }

        static Image read(WireReader in) {
            return new Image(in.list(Integer.MAX_VALUE, from -> Map.entry(Shards.read(from), from.number())).stream()
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)), in.number());
        }
    }

    private final Map<Integer, Long> listed;
    /** What the wipe that is under way will have shown. */
    private final Map<Integer, Long> wiping = new HashMap<>();
    private long others;

    Residue(Image image) {
        listed = new HashMap<>(image.listed);
        others = image.others;
    }

    synchronized Image image() {
        return new Image(Map.copyOf(listed), others);
    }

    public synchronized long goneThrough(int shard) {
        return listed.getOrDefault(shard, others);
    }

    /** The log has got an entry that follows this index, or a base whose heads may be no newer. */
    public synchronized void holdsAfter(int shard, long index) {
        listed.put(shard, Math.min(goneThrough(shard), index));
        wiping.computeIfPresent(shard, (_, through) -> Math.min(through, index));
    }

    /** Nothing says whose entries lie in a damaged range. */
    synchronized void holdsAnything() {
        listed.clear();
        others = 0;
    }

    public synchronized void beginWipe(int shard, long through) {
        wiping.put(shard, through);
    }

    /** The wipe has read the whole log, and {@code present} has every shard that it met, or that had a replica when it began. */
    public synchronized void endWipe(Set<Integer> present) {
        present.forEach(shard -> listed.putIfAbsent(shard, others));
        wiping.forEach((shard, through) -> listed.put(shard, Math.max(goneThrough(shard), through)));
        wiping.clear();
        others = ALL;
    }
}
