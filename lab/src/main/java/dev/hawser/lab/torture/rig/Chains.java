package dev.hawser.lab.torture.rig;

import dev.hawser.cli.cluster.LocalNode;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.disk.FileDisk;
import dev.hawser.storage.recovery.FolderScan;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Reads the stopped nodes' folders, follows each replica's chain link by link, and records where it leads. */
final class Chains {
    private static final class Chain {
        /** By index, from where the replica is trimmed. */
        final Map<Long, Hash> hashes = new HashMap<>();
        final Map<Integer, Long> keyFloors = new HashMap<>();
        LogPosition tip;

        Chain(LogPosition start) {
            tip = start;
            hashes.put(start.index(), start.hash());
        }

        void reach(LogPosition position) {
            tip = position;
            hashes.put(position.index(), position.hash());
        }
    }

    private final Map<Integer, Map<Integer, Chain>> byShard = new TreeMap<>();
    private final Recorder recorder;

    Chains(Recorder recorder) {
        this.recorder = recorder;
    }

    void read(LocalNode node) throws IOException {
        try (FileDisk disk = FileDisk.openForReading(node.data())) {
            FolderScan scan = FolderScan.of(disk);
            for (int shard : scan.shards()) {
                StoredBase base = scan.base(shard);
                if (base != null) {
                    chain(node, shard, base.trimmed());
                }
            }
            scan.forEachBatch((batch, committed) -> {
                if (committed) {
                    Chain chain = chain(node, batch.shard(), LogPosition.origin(scan.cluster(), batch.shard()));
                    StoredBase base = scan.base(batch.shard());
                    if (base != null && batch.firstIndex() == base.base().end().index() + 1
                            && chain.tip.index() < base.base().end().index()) {
                        // Damaged entries that the base covers are not replaced.
                        chain.reach(base.base().end());
                    }
                    extend(node.id(), batch, chain);
                }
            });
        }
    }

    private Chain chain(LocalNode node, int shard, LogPosition start) {
        return byShard.computeIfAbsent(shard, _ -> new TreeMap<>()).computeIfAbsent(node.id(), _ -> new Chain(start));
    }

    private void extend(int node, SealedBatch batch, Chain chain) {
        KeyCertificate key = batch.seal().signer();
        long floor = chain.keyFloors.getOrDefault(key.node(), 0L);
        if (key.rank() < floor) {
            recorder.add(new Line.LateSeal(node, batch.shard(), batch.last().index(), key.node(), key.rank(), floor));
        }
        for (Entry entry : batch.entries()) {
            if (!entry.follows(chain.tip)) {
                // Two hashes for the one place: the entry before, and what this entry takes that to be.
                recorder.add(new Line.Chain(node, batch.shard(), chain.tip.index(), chain.tip.hash().toString()));
                recorder.add(new Line.Chain(node, batch.shard(), chain.tip.index(), "not before " + entry.position()));
            }
            chain.reach(entry.position());
            if (entry.body() instanceof ControlEntry controlEntry) {
                controlEntry.configuration().members()
                        .forEach(member -> chain.keyFloors.merge(member.node(), member.keyFloor(), Math::max));
            }
        }
    }

    /** A replica's last committed hash stands for its whole log, so it is set beside every other's at that index. */
    void record() {
        byShard.forEach((shard, replicas) -> {
            Set<Line.Chain> lines = new LinkedHashSet<>();
            replicas.values().forEach(ending -> replicas.forEach((node, chain) -> {
                Hash hash = chain.hashes.get(ending.tip.index());
                if (hash != null) {
                    lines.add(new Line.Chain(node, shard, ending.tip.index(), hash.toString()));
                }
            }));
            lines.forEach(recorder::add);
        });
    }
}
