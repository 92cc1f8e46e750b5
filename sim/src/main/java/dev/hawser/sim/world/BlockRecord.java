package dev.hawser.sim.world;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every block that a node has stored, and the appends and acks that its messages stand for. It decodes the entries one
 * by one and builds their tree by another method than the product, so that a mistake there cannot hide itself.
 */
public final class BlockRecord {
    /** An entry, and its path to the block's root. */
    private record Leaf(Entry entry, int turns, List<Hash> path) {
        Leaf under(Hash sibling, boolean onTheRight) {
            return new Leaf(entry, turns | (onTheRight ? 1 << path.size() : 0), concat(path, List.of(sibling)));
        }

        SealedBatch batch(Seal onRoot) {
            return new SealedBatch(List.of(entry), new Seal(onRoot.signer(), onRoot.signature(),
                    turns | onRoot.turns() << path.size(), concat(path, onRoot.path())));
        }
    }

    private record Tree(Hash root, List<Leaf> leaves) {}

    private final World world;
    private final Map<Hash, List<Leaf>> blocks = new HashMap<>();

    BlockRecord(World world) {
        this.world = world;
    }

    /** The run that an entry of a block stands for. */
    SealedBatch batch(Block block, int entry, Seal onRoot) {
        return blocks.computeIfAbsent(block.root(), _ -> decode(block, onRoot)).get(entry).batch(onRoot);
    }

    /** The appends or acks that a message stands for, by their places in its block. Any other message has none. */
    public SortedMap<Integer, Message> expand(int sender, Message message) {
        SortedMap<Integer, Message> parts = new TreeMap<>();
        if (message instanceof Message.Entries entries) {
            for (int place : placesNotIn(entries.skipped(), entries.block().size())) {
                SealedBatch batch = batch(entries.block(), place, entries.seal());
                parts.put(place, new Message.Append(batch.shard(), batch.first().term(), List.of(batch)));
            }
        } else if (message instanceof Message.Copy copy) {
            parts.put(0, new Message.Append(copy.shard(), copy.term(), List.of(copy.run().batch())));
        } else if (message instanceof Message.BlockAck ack) {
            List<Leaf> leaves = blocks.get(ack.root());
            if (leaves == null) {
                throw new Violation("P1 durable", "n" + sender + " acks a block that nobody has stored");
            }
            for (int place : placesNotIn(ack.excluded(), leaves.size())) {
                parts.put(place, ack(sender, leaves.get(place).entry));
            }
        }
        return parts;
    }

    /** The same message, but standing for nothing in that place; or null if it would then stand for nothing at all. */
    @Nullable
    Message without(int place, Message message) {
        if (message instanceof Message.Copy) {
            return null;
        } else if (message instanceof Message.Entries entries) {
            BitSet skipped = with(place, entries.skipped());
            return skipped.cardinality() == entries.block().size()
                    ? null
                    : new Message.Entries(entries.block(), entries.seal(), skipped);
        }
        Message.BlockAck ack = (Message.BlockAck) message;
        BitSet excluded = with(place, ack.excluded());
        return excluded.cardinality() == Objects.requireNonNull(blocks.get(ack.root())).size()
                ? null
                : new Message.BlockAck(ack.root(), excluded);
    }

    private Message.Ack ack(int sender, Entry entry) {
        History.Fact fact = world.history.fact(entry.hash());
        Configuration.Member seat = fact == null ? null : fact.configuration.member(sender);
        return new Message.Ack(entry.shard(), entry.term(), entry.position(),
                new Incarnation(seat == null ? 0 : seat.incarnationId(), RecoveryStatus.RECOVERED), -1, false, 0);
    }

    private List<Leaf> decode(Block block, Seal anySeal) {
        WireReader in = new WireReader(Arrays.copyOf(block.bytes(), block.encodedBytes()));
        List<Entry> entries = new ArrayList<>();
        while (in.hasMore()) {
            entries.add(Entry.read(world.cluster(), in));
        }
        Tree tree = tree(entries, anySeal);
        if (!tree.root.equals(block.root())) {
            throw new Violation("P3 rejection", "a block's root is not that of its entries");
        }
        return tree.leaves;
    }

    /** From the top down, as in RFC 6962: the left half is the largest whole tree that leaves some for the right. */
    private static Tree tree(List<Entry> entries, Seal anySeal) {
        if (entries.size() == 1) {
            return new Tree(entries.getFirst().hash(), List.of(new Leaf(entries.getFirst(), 0, List.of())));
        }
        int half = Integer.highestOneBit(entries.size() - 1);
        Tree left = tree(entries.subList(0, half), anySeal);
        Tree right = tree(entries.subList(half, entries.size()), anySeal);
        Hash root = new Seal(anySeal.signer(), anySeal.signature(), 0, List.of(right.root)).root(left.root);
        return new Tree(root, concat(left.leaves.stream().map(leaf -> leaf.under(right.root, false)).toList(),
                right.leaves.stream().map(leaf -> leaf.under(left.root, true)).toList()));
    }

    private static int[] placesNotIn(BitSet places, int size) {
        return IntStream.range(0, size).filter(place -> !places.get(place)).toArray();
    }

    private static BitSet with(int place, BitSet places) {
        BitSet more = (BitSet) places.clone();
        more.set(place);
        return more;
    }

    private static <T> List<T> concat(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
