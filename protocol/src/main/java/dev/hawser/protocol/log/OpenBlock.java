package dev.hawser.protocol.log;

import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.WireWriter;

/** The block that a leader is filling. A body is copied once, to the place from which it is hashed, sent and stored. */
public final class OpenBlock {
    /** Larger blocks would save little, and delay the first of their entries. */
    private static final int MOST_WEIGHT = 256 << 10;

    private final Hash cluster;
    private WireWriter out;
    private BlockRows rows;
    private int weight;
    /** The next block's arrays are made for a little more than the last ones held, when its first entry comes. */
    private int expectedEntries = 1;
    private int expectedWeight;

    public OpenBlock(Hash cluster) {
        this.cluster = cluster;
        out = new WireWriter(0);
        rows = new BlockRows(cluster, 0);
    }

    /** An empty block has room for any body. */
    public boolean hasRoomFor(EventsBody body) {
        return size() == 0 || (size() < Block.MAX_ENTRIES && weight + body.weight() <= MOST_WEIGHT);
    }

    /** Adds an entry, and returns its place. */
    public int add(int shard, long term, long index, Hash previous, EventsBody body) {
        if (size() == 0) {
            out = new WireWriter(Math.max(expectedWeight, body.weight()));
            rows = new BlockRows(cluster, expectedEntries);
        }
        int start = out.size();
        body.write(Entry.writeLink(shard, term, index, previous, out));
        rows.addOwn(out.array(), start, out.size(), body);
        weight += body.weight();
        return size() - 1;
    }

    public int size() {
        return rows.size();
    }

    public Hash hash(int place) {
        return rows.hash(place);
    }

    /** Hands over what has been added, and is empty again. */
    public Block close() {
        Invariant.check(size() > 0, "a block has an entry");
        Block block = rows.block(out.array());
        expectedEntries = expect(expectedEntries, size(), Block.MAX_ENTRIES);
        expectedWeight = expect(expectedWeight, weight, MOST_WEIGHT);
        out = new WireWriter(0);
        rows = new BlockRows(cluster, 0);
        weight = 0;
        return block;
    }

    private static int expect(int expected, int found, int most) {
        return Math.min(most, (expected + found + found / 2) / 2);
    }
}
