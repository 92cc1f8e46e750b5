package dev.hawser.consensus;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.OpenBlock;
import dev.hawser.protocol.quorum.Configuration;
import java.util.ArrayList;
import java.util.List;

/**
 * The nodes of a configuration, in any order. A node has one object for each set that its shards use, which gathers the
 * next block for those nodes.
 */
final class MemberSet {
    /** Without this node. */
    final int[] others;
    /** Those of them that have a use for acks. On a small machine a packet costs more than copying ten entries. */
    final int[] listeners;
    private final Blocks blocks;
    private final OpenBlock open;
    private List<Row> makers = new ArrayList<>();
    private int leastQuorum = Integer.MAX_VALUE;

    MemberSet(Blocks blocks, Hash cluster, List<Integer> others, List<Integer> listeners) {
        this.blocks = blocks;
        open = new OpenBlock(cluster);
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

    /** Adds the entry after the maker's head to the open block, which the next flush seals. */
    LogPosition add(Row maker, EventsBody body) {
        if (!open.hasRoomFor(body)) {
            close();
        }
        long index = maker.head.index() + 1;
        int place = open.add(maker.shard, maker.term, index, maker.head.hash(), body);
        makers.add(maker);
        blocks.opened();
        return new LogPosition(maker.term, index, open.hash(place));
    }

    /** Has what has gathered sealed as one block. */
    void close() {
        if (open.size() > 0) {
            blocks.seal(this, open.close(), makers);
            makers = new ArrayList<>(makers.size());
        }
    }
}
