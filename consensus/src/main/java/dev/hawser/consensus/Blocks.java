package dev.hawser.consensus;

import dev.hawser.peer.gate.Gate;
import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.Configuration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A node's steady path for all its shards: it sends, takes and acks entries a block at a time. A block only abbreviates
 * one {@link Message.Append} for each of its entries, and a block's ack one {@link Message.Ack} for each, so every rule
 * is still a replica's own. Whatever is out of the ordinary goes back to those messages. journal/blocks.md has the argument.
 */
public final class Blocks {
    /** For each sender. A quick member's acks can overtake the leader's blocks. */
    private static final int MAX_EARLY_ACKS = 1024;
    /** While a member is down, no block has every ack. A leader probes for whatever it has forgotten. */
    private static final int MAX_HELD_ENTRIES = 1 << 16;

    private final Host host;
    private final IntFunction<@Nullable Replica> replicas;
    private final Map<List<List<Integer>>, MemberSet> sets = new LinkedHashMap<>();
    /** By root, oldest first. */
    private final LinkedHashMap<Hash, HeldBlock> held = new LinkedHashMap<>();
    /** By sender and root, oldest first. */
    private final Map<Integer, LinkedHashMap<Hash, Verified>> earlyAcks = new TreeMap<>();
    private final List<HeldBlock> unacked = new ArrayList<>();
    private int heldEntries;

    public Blocks(Host host, IntFunction<@Nullable Replica> replicas) {
        this.host = host;
        this.replicas = replicas;
    }

    MemberSet setOf(Configuration configuration) {
        List<Integer> others = configuration.members().stream().map(Configuration.Member::node)
                .filter(node -> node != host.self()).sorted().toList();
        List<Integer> listeners = others.stream().filter(node -> !MemberSet.isCopying(configuration, node)).toList();
        return sets.computeIfAbsent(List.of(others, listeners), _ -> new MemberSet(this, others, listeners));
    }

    /** Whether {@link #sendAcks} has any to send. */
    public boolean owesAcks() {
        return !unacked.isEmpty();
    }

    /** The first step of a flush. It can ask for flushes of replicas. */
    public void sendAcks() {
        for (HeldBlock block : unacked) {
            Message.BlockAck ack = block.ack();
            for (int node : ack == null ? new int[0] : Objects.requireNonNull(block.members()).listeners) {
                host.send(node, Objects.requireNonNull(ack));
            }
        }
        unacked.clear();
    }

    /** The step of a flush after the replicas' own, and before the signature. */
    public void closeAll() {
        sets.values().forEach(MemberSet::close);
    }

    void seal(MemberSet set, List<Entry> entries, List<Leader> makers) {
        Block block = Block.of(host.membership().cluster(), entries);
        host.seal(block.root(), seal -> publish(set, block, seal, makers));
    }

    private void publish(MemberSet set, Block block, Seal seal, List<Leader> makers) {
        BlockSeal kept = new BlockSeal(block.hashes(), seal);
        HeldBlock taken = new HeldBlock(block, host.now());
        BitSet[] skipped = new BitSet[set.others.length];
        Arrays.setAll(skipped, _ -> new BitSet(0));
        for (int entry = 0; entry < block.size(); entry++) {
            makers.get(entry).publish(block, entry, kept, taken, skipped);
        }
        hold(taken);
        for (int seat = 0; seat < skipped.length; seat++) {
            if (skipped[seat].cardinality() < block.size()) {
                host.send(set.others[seat], new Message.Entries(block, seal, skipped[seat]));
            }
        }
    }

    /** Takes the entries that extend their shards' logs, and gives {@code unusual} the others, each as an append. */
    public void take(Verified verified, Message.Entries message, Consumer<Verified> unusual) {
        Block block = message.block();
        BlockSeal kept = new BlockSeal(block.hashes(), message.seal());
        HeldBlock taken = new HeldBlock(block, host.now());
        IntFunction<Verified> expanded = Gate.expand(verified, message);
        for (int entry = 0; entry < block.size(); entry++) {
            if (!message.skipped().get(entry)) {
                Replica replica = replicas.apply(block.shard(entry));
                if (replica != null && Inbox.takes(replica, verified.from(), block, entry, kept)) {
                    taken.took(entry, replica);
                } else {
                    unusual.accept(expanded.apply(entry));
                }
            }
        }
        hold(taken);
    }

    private void hold(HeldBlock block) {
        if (block.members() == null) {
            return;
        }
        host.afterSync(() -> {
            block.synced();
            unacked.add(block);
        });
        forget(block.root);
        held.put(block.root, block);
        heldEntries += block.size();
        for (Map<Hash, Verified> early : earlyAcks.values()) {
            Verified ack = early.remove(block.root);
            if (ack != null && !host.membership().isRetired(ack.from().node(), ack.from().keyRank())) {
                onAck(ack, (Message.BlockAck) ack.message());
            }
        }
        while (heldEntries > MAX_HELD_ENTRIES) {
            forget(held.firstEntry().getKey());
        }
    }

    /** An ack of a block that is not held counts for nothing until that block arrives. */
    public void onAck(Verified verified, Message.BlockAck ack) {
        HeldBlock block = held.get(ack.root());
        if (block == null) {
            LinkedHashMap<Hash, Verified> early = earlyAcks.computeIfAbsent(verified.from().node(),
                    _ -> new LinkedHashMap<>());
            early.put(ack.root(), verified);
            if (early.size() > MAX_EARLY_ACKS) {
                early.pollFirstEntry();
            }
        } else if (block.count(verified, ack.excluded())) {
            forget(ack.root());
        }
    }

    public void tick() {
        while (!held.isEmpty() && host.now() - held.firstEntry().getValue().takenAt > host.timing().patience()) {
            forget(held.firstEntry().getKey());
        }
        earlyAcks.keySet().removeIf(node -> !host.peers().reachable(node));
    }

    private void forget(Hash root) {
        HeldBlock block = held.remove(root);
        heldEntries -= block == null ? 0 : block.size();
    }
}
