package dev.hawser.consensus;

import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import java.util.ArrayList;
import java.util.List;

/**
 * The nodes of a configuration, in any order. A node has one object for each set that its shards use, which gathers the
 * next block for those nodes.
 */
final class MemberSet {
    /** Larger blocks would save little, and delay the first of their entries. */
    private static final int BLOCK_BYTES = 256 << 10;

    /** Without this node. */
    final int[] others;
    private final Blocks blocks;
    private List<Entry> entries = new ArrayList<>();
    private List<Leader> makers = new ArrayList<>();
    private int bytes;

    MemberSet(Blocks blocks, int[] others) {
        this.blocks = blocks;
        this.others = others;
    }

    int seatOf(int node) {
        for (int seat = 0; seat < others.length; seat++) {
            if (others[seat] == node) {
                return seat;
            }
        }
        return -1;
    }

    /** Only during a flush, which ends with {@link #close}. */
    void add(Leader maker, Entry entry) {
        int weight = entry.body().weight();
        if (bytes + weight > BLOCK_BYTES || entries.size() == Block.MAX_ENTRIES) {
            close();
        }
        entries.add(entry);
        makers.add(maker);
        bytes += weight;
    }

    /** Has what has gathered sealed as one block. */
    void close() {
        if (!entries.isEmpty()) {
            blocks.seal(this, entries, makers);
            entries = new ArrayList<>(entries.size());
            makers = new ArrayList<>(makers.size());
            bytes = 0;
        }
    }
}
