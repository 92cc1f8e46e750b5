package dev.hawser.consensus;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.Configuration;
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
    /** Those of them that have a use for acks. On a small machine a packet costs more than copying ten entries. */
    final int[] listeners;
    private final Blocks blocks;
    private List<Entry> entries = new ArrayList<>();
    private List<Row> makers = new ArrayList<>();
    private int bytes;
    private int leastQuorum = Integer.MAX_VALUE;

    MemberSet(Blocks blocks, List<Integer> others, List<Integer> listeners) {
        this.blocks = blocks;
        this.others = others.stream().mapToInt(Integer::intValue).toArray();
        this.listeners = listeners.stream().mapToInt(Integer::intValue).toArray();
    }

    /** Whether the node is a learner that has yet to come near enough to be seated, or a stranger. */
    static boolean isCopying(Configuration configuration, int node) {
        Configuration.Member member = configuration.member(node);
        return member == null || (member.incarnationId() == 0 && !configuration.isVoter(node));
    }

    void usedBy(Configuration configuration) {
        leastQuorum = Math.min(leastQuorum, Shards.majority(configuration.voters().size()));
    }

    /** Fewer acks than this commit nothing, in any configuration of these nodes. */
    int leastQuorum() {
        return leastQuorum;
    }

    int seatOf(int node) {
        for (int seat = 0; seat < others.length; seat++) {
            if (others[seat] == node) {
                return seat;
            }
        }
        return -1;
    }

    /** Adds to the open block, which the next flush seals. */
    void add(Row maker, Entry entry) {
        int weight = entry.body().weight();
        if (bytes + weight > BLOCK_BYTES || entries.size() == Block.MAX_ENTRIES) {
            close();
        }
        entries.add(entry);
        makers.add(maker);
        bytes += weight;
        blocks.opened();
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
