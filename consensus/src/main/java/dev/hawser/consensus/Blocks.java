package dev.hawser.consensus;

import dev.hawser.peer.gate.Gate;
import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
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
 * is still a replica's own, in its {@link Row}. Whatever is out of the ordinary goes back to those messages. journal/blocks.md has the argument.
 */
public final class Blocks {
    /** For each sender. A quick member's acks can overtake the leader's blocks. */
    private static final int MAX_EARLY_ACKS = 1024;
    /** While a member is down, no block has every ack. A leader probes for whatever it has forgotten. */
    private static final int MAX_HELD_ENTRIES = 1 << 16;
    private static final int HURRIED_TICKS = 2;

    private final Host host;
    private final IntFunction<@Nullable Row> rows;
    private final Map<List<List<Integer>>, MemberSet> sets = new LinkedHashMap<>();
    /** By root, oldest first. */
    private final LinkedHashMap<Hash, HeldBlock> held = new LinkedHashMap<>();
    /** By sender and root, oldest first. */
    private final Map<Integer, LinkedHashMap<Hash, Verified>> earlyAcks = new TreeMap<>();
    private final List<HeldBlock> unacked = new ArrayList<>();
    /** Those with acks or a sync to count in this turn. */
    private final List<HeldBlock> due = new ArrayList<>();
    /** Those whose acks were too few to be worth a pass over their replicas. */
    private final List<HeldBlock> uncounted = new ArrayList<>();
    /** Until this many ticks have passed, every ack is counted as it comes. */
    private int hurriedTicks;
    private long tickedAt;
    private int heldEntries;
    private boolean anyOpen;

    public Blocks(Host host, IntFunction<@Nullable Row> rows) {
        this.host = host;
        this.rows = rows;
    }

    MemberSet setOf(Configuration configuration) {
        List<Integer> others = configuration.members().stream().map(Configuration.Member::node)
                .filter(node -> node != host.self()).sorted().toList();
        List<Integer> listeners = others.stream().filter(node -> !MemberSet.isCopying(configuration, node)).toList();
        MemberSet set = sets.computeIfAbsent(List.of(others, listeners),
                _ -> new MemberSet(this, host.membership().cluster(), others, listeners));
        set.usedBy(configuration);
        return set;
    }

    /** Whether {@link #count}, {@link #sendAcks} or {@link #closeAll} has anything to do. */
    public boolean hasWork() {
        return anyOpen || !unacked.isEmpty() || !due.isEmpty();
    }

    /** Whether a block has been synced, and not yet acked. */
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
        if (anyOpen) {
            anyOpen = false;
            sets.values().forEach(MemberSet::close);
        }
    }

    void opened() {
        anyOpen = true;
    }

    void seal(MemberSet set, Block block, List<Row> makers) {
        host.seal(block.root(), seal -> publish(set, block, seal, makers));
    }

    private void publish(MemberSet set, Block block, Seal seal, List<Row> makers) {
        BlockSeal kept = new BlockSeal(block.hashes(), seal);
        HeldBlock taken = new HeldBlock(block, host.now());
        taken.own = true;
        BitSet[] skipped = new BitSet[set.others.length];
        Arrays.setAll(skipped, _ -> new BitSet(0));
        for (int entry = 0; entry < block.size(); entry++) {
            Row row = makers.get(entry);
            boolean stands = row.leadsIn(block.term(entry));
            if (stands) {
                row.append(block, entry, kept);
                taken.took(entry, row);
            }
            for (int seat = 0; seat < skipped.length; seat++) {
                if (!stands || !row.progresses[seat].offer(block.index(entry))) {
                    skipped[seat].set(entry);
                }
            }
        }
        taken.store(host, block, kept);
        hold(taken);
        // One message is encoded once.
        Message whole = new Message.Entries(block, seal, new BitSet(0));
        for (int seat = 0; seat < skipped.length; seat++) {
            if (skipped[seat].cardinality() < block.size()) {
                host.send(set.others[seat],
                        skipped[seat].isEmpty() ? whole : new Message.Entries(block, seal, skipped[seat]));
            }
        }
    }

    /** Takes the entries that extend their shards' logs, and gives {@code unusual} the others, each as an append. */
    public void take(Verified verified, Message.Entries message, Consumer<Verified> unusual) {
        Block block = message.block();
        BlockSeal kept = new BlockSeal(block.hashes(), message.seal());
        HeldBlock taken = new HeldBlock(block, host.now());
        IntFunction<Verified> expanded = Gate.expand(verified, message);
        boolean atEase = Follower.takesAnyEntries(host);
        // A short pass lets the processor wait for many rows at once.
        @Nullable
        Row[] heeding = new Row[block.size()];
        for (int entry = 0; entry < heeding.length; entry++) {
            heeding[entry] = rowThatHeeds(verified, message, entry);
        }
        boolean outdated = false;
        for (int entry = 0; entry < block.size(); entry++) {
            if (!message.skipped().get(entry)) {
                Row row = outdated ? rowThatHeeds(verified, message, entry) : heeding[entry];
                if (row != null && row.takes(verified.from(), block, entry, kept, atEase)) {
                    taken.took(entry, row);
                } else {
                    // It may follow, or replace, an entry that has been taken.
                    taken.store(host, block, kept);
                    unusual.accept(expanded.apply(entry));
                    outdated = true; // It may have shown that the sender lies.
                }
            }
        }
        taken.store(host, block, kept);
        hold(taken);
    }

    private @Nullable Row rowThatHeeds(Verified verified, Message.Entries message, int entry) {
        Row row = rows.apply(message.block().shard(entry));
        return row != null && row.heeds(verified.from(), message.block().term(entry), message.seal()) ? row : null;
    }

    private void hold(HeldBlock block) {
        if (block.members() == null) {
            return;
        }
        host.afterSync(() -> {
            block.synced();
            unacked.add(block);
            countSoon(block);
        });
        forget(block.root);
        held.put(block.root, block);
        heldEntries += block.size();
        for (Map<Hash, Verified> early : earlyAcks.values()) {
            Verified ack = early.remove(block.root);
            if (ack != null) {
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
        } else if (block.heard(verified, ack.excluded())) {
            if (block.own) {
                host.peers().acked(block.takenAt);
            }
            countSoon(block);
            if (block.isAckedByAll()) {
                forget(ack.root());
            }
        }
    }

    /**
     * A replica has left the cache by the time that an ack comes, so it is visited once, when the acks can commit its
     * entry. To count one later is as safe as if the network had delayed it.
     */
    private void countSoon(HeldBlock block) {
        (hurriedTicks > 0 || block.mayCommit() ? due : uncounted).add(block);
    }

    /** Counts the acks and syncs that have been noted. Call it once a turn, when its arrivals have been taken. */
    public void count() {
        due.forEach(block -> block.count(host));
        due.clear();
    }

    /** A member has acked shard by shard, so a block's acks may complete a quorum however few they are. */
    void hurry() {
        hurriedTicks = HURRIED_TICKS;
        if (!uncounted.isEmpty()) {
            due.addAll(uncounted);
            uncounted.clear();
        }
    }

    public void tick() {
        // A single ack that came before the block may be what the block's acks lack.
        uncounted.removeIf(block -> block.takenAt - tickedAt < 0 && due.add(block));
        tickedAt = host.now();
        count();
        hurriedTicks = Math.max(0, hurriedTicks - 1);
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
