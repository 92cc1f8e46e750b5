package dev.hawser.lab.torture.rig;

import dev.hawser.cli.cluster.LocalNode;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.disk.FileDisk;
import dev.hawser.storage.recovery.FolderScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Reads the stopped nodes' folders, follows each replica's chain link by link, and records where it leads. */
final class Chains {
    private static final class Chain {
        final List<Hash> hashes = new ArrayList<>();
        final Map<Integer, Long> keyFloors = new HashMap<>();
        Position tip;

        Chain(Position origin) {
            tip = origin;
            hashes.add(origin.hash());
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
            scan.forEachBatch((batch, committed) -> {
                if (committed) {
                    extend(node.id(), batch, byShard.computeIfAbsent(batch.shard(), _ -> new TreeMap<>())
                            .computeIfAbsent(node.id(),
                                    _ -> new Chain(Position.origin(scan.cluster(), batch.shard()))));
                }
            });
        }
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
            chain.tip = entry.position();
            chain.hashes.add(entry.hash());
            if (entry.body() instanceof ControlEntry controlEntry) {
                controlEntry.configuration().members()
                        .forEach(member -> chain.keyFloors.merge(member.node(), member.keyFloor(), Math::max));
            }
        }
    }

    /** Each replica's last committed hash stands for its whole log, so it is set beside the longest replica's there. */
    void record() {
        byShard.forEach((shard, replicas) -> {
            Map.Entry<Integer, Chain> longest = Collections.max(replicas.entrySet(),
                    Comparator.comparingInt(each -> each.getValue().hashes.size()));
            Set<Line.Chain> lines = new LinkedHashSet<>();
            replicas.forEach((node, chain) -> {
                int index = chain.hashes.size() - 1;
                lines.add(new Line.Chain(node, shard, index, chain.hashes.get(index).toString()));
                lines.add(new Line.Chain(longest.getKey(), shard, index,
                        longest.getValue().hashes.get(index).toString()));
            });
            lines.forEach(recorder::add);
        });
    }
}
