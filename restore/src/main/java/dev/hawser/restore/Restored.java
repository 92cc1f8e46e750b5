package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.DirectoryPacks;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.directory.Directory;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * A new era, signed and not yet running.
 *
 * @param cuts of shards 0, 1, 2 and so on, as are the openings
 */
public record Restored(Directory directory, List<Delta> deltas, List<SealedBatch> directoryLog, List<Cut> cuts,
        List<SealedBatch> openings, Parting parting) {
    /** What one of the new nodes starts with. */
    public Seed seed(int node) {
        return new Seed(Objects.requireNonNull(directory.archive()), deltas, directory.hostedShards(node).stream()
                .map(shard -> shard == Shards.DIRECTORY
                        ? new Seed.Replica(null, directoryLog)
                        : new Seed.Replica(cuts.get(shard).certified(), List.of(openings.get(shard))))
                .toList());
    }

    /** Adds the era to the archive, so that it can itself be restored before it has archived anything. */
    public void publish(ObjectStore store, RandomGenerator random) {
        Catalog catalog = new Catalog(store, directory.eras().term());
        for (Cut cut : cuts) {
            Cut.Certified certified = cut.certified();
            if (certified != null) {
                Fetch.patiently(() -> {
                    catalog.put(certified.certificate(), random);
                    return true;
                });
            }
        }
        Fetch.patiently(() -> {
            parting.put(catalog, random);
            return true;
        });
        NavigableMap<Long, Delta> byEnd = new TreeMap<>();
        deltas.forEach(delta -> byEnd.put(delta.entries().getLast().index(), delta));
        DirectoryPacks packs = new DirectoryPacks(catalog);
        Fetch.patiently(() -> packs.publish(directory.genesis().encode(), byEnd.navigableKeySet(),
                end -> encode(byEnd.ceilingEntry(end).getValue()), random));
    }

    static byte[] encode(Delta delta) {
        WireWriter out = new WireWriter();
        delta.write(out);
        return out.toBytes();
    }
}
