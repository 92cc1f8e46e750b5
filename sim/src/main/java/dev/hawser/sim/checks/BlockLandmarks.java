package dev.hawser.sim.checks;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Block;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.IntStream;

/** Notes the ways in which blocks and their acks leave the steady path. */
final class BlockLandmarks implements Watcher {
    /** What has reached one process. */
    private static final class Arrivals {
        final Set<Hash> blocks = new HashSet<>();
        final Set<Hash> ackedFirst = new HashSet<>();
        /** The entries that have come in a block and were not skipped, until they are taken. */
        final SequencedSet<Hash> untaken = new LinkedHashSet<>();
    }

    private final World world;
    private final Map<Boot, Arrivals> arrivals = new HashMap<>();

    BlockLandmarks(World world) {
        this.world = world;
    }

    @Override
    public void sent(Boot from, int to, Message message) {
        if (message instanceof Message.Entries entries) {
            Block block = entries.block();
            if (IntStream.range(0, block.size()).map(block::shard).distinct().count() > 1) {
                world.reach(Landmark.BLOCK_OF_SHARDS, from);
            }
            if (!entries.skipped().isEmpty()) {
                world.reach(Landmark.ENTRY_SKIPPED, from);
            }
        } else if (message instanceof Message.BlockAck ack && !ack.excluded().isEmpty()) {
            world.reach(Landmark.ENTRY_EXCLUDED, from);
        }
    }

    @Override
    public void arriving(Boot boot, Message message) {
        if (message instanceof Message.Entries entries) {
            Block block = entries.block();
            at(boot).blocks.add(block.root());
            IntStream.range(0, block.size()).filter(entry -> !entries.skipped().get(entry))
                    .forEach(entry -> at(boot).untaken.add(block.hash(entry)));
        } else if (message instanceof Message.BlockAck ack && !at(boot).blocks.contains(ack.root())) {
            at(boot).ackedFirst.add(ack.root());
        }
    }

    @Override
    public void took(Boot boot, Block block, int entry) {
        Arrivals arrived = at(boot);
        if (arrived.ackedFirst.remove(block.root())) {
            world.reach(Landmark.EARLY_ACK, boot);
        }
        // Entries are dealt with in order, so any that came before this one has gone the other way.
        Hash hash = block.hash(entry);
        if (arrived.untaken.contains(hash)) {
            while (!arrived.untaken.removeFirst().equals(hash)) {
                world.reach(Landmark.ENTRY_EXPANDED, boot);
            }
        }
    }

    private Arrivals at(Boot boot) {
        return arrivals.computeIfAbsent(boot, _ -> new Arrivals());
    }
}
