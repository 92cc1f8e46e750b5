package dev.hawser.directory.topology;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * What a restore began: new nodes go on from where the archive ended, and all that came after is lost.
 *
 * @param term the first of every shard from here on, and above any that the old nodes can have reached
 * @param keyFloor every key below this rank is retired, also of a node that the archive never heard of
 * @param cuts the directory's, then those of shards 0, 1, 2 and so on
 */
public record Era(long term, long keyFloor, List<NodeSpec> nodes, List<Cut> cuts) {
    /** An era's number is the high part of its first term. No shard has so many elections that it reaches the next. */
    public static final int TERM_BITS = 32;

    /**
     * Where one shard goes on.
     *
     * @param index of the last entry that was kept
     * @param opening the start of the hash of the entry after it, which seats the voters
     */
    public record Cut(long index, Id128 opening, List<Integer> voters) {}

    public Cut cut(int shard) {
        return cuts.get(Shards.ordinal(shard));
    }

    public WireWriter write(WireWriter out) {
        return out.number(term).number(keyFloor).list(nodes, NodeSpec::write).list(cuts,
                (cut, to) -> cut.opening.write(to.number(cut.index)).numbers(cut.voters));
    }

    public static Era read(WireReader in) {
        int many = Integer.MAX_VALUE;
        return new Era(in.number(), in.number(), in.list(many, NodeSpec::read),
                in.list(many, from -> new Cut(from.number(), Id128.read(from), from.numbers(Shards.MAX_MEMBERS))));
    }
}
