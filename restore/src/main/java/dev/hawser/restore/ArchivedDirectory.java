package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.Founding;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The directory as far as one era's catalog proves it, from the cluster's id on.
 *
 * @param damage why it ends before what the catalog lists, or null if it does not
 */
public record ArchivedDirectory(Catalog catalog, Directory directory, List<Delta> deltas, @Nullable String damage) {
    /** Throws {@link StoreException} if the store fails, and {@link RestoreException} if the era is not there. */
    public static ArchivedDirectory read(Catalog catalog, Hash cluster) {
        Directory directory = new Directory(genesis(catalog, cluster));
        List<Delta> deltas = new ArrayList<>();
        List<Catalog.Part> parts = Fetch.patiently(catalog::directory);
        Queue<Catalog.Part> reachable = new PriorityQueue<>(Comparator.comparingLong(Catalog.Part::last).reversed());
        String damage = null;
        for (int next = 0;;) {
            for (; next < parts.size() && parts.get(next).first() <= directory.version() + 1; next++) {
                reachable.add(parts.get(next));
            }
            Catalog.Part part = reachable.poll();
            if (part == null || part.last() <= directory.version()) {
                break;
            }
            damage = apply(catalog.store(), part, directory, deltas);
        }
        if (directory.eras().term() != catalog.era()) {
            throw new RestoreException("the archive has only a part of the directory of era "
                    + EraChoice.number(catalog.era()) + (damage == null ? "" : " (" + damage + ")"));
        }
        long listed = parts.stream().mapToLong(Catalog.Part::last).max().orElse(0);
        return new ArchivedDirectory(catalog, directory, deltas,
                listed <= directory.version()
                        ? null
                        : "the directory has a gap after version " + directory.version() + ", and goes on to " + listed
                                + (damage == null ? "" : " (" + damage + ")"));
    }

    private static Genesis genesis(Catalog catalog, Hash cluster) {
        for (ObjectStore.Item copy : Fetch.patiently(catalog::genesisCopies)) {
            try {
                return Fetch.checked(catalog.store(), copy, bytes -> {
                    WireReader.require(Founding.cluster(bytes).equals(cluster), "it is not this cluster's");
                    return Genesis.decode(bytes);
                });
            } catch (StoreException failure) {
                if (!Fetch.isDamage(failure)) {
                    throw failure;
                }
            }
        }
        throw new RestoreException("the archive has no sound copy of the genesis of cluster " + cluster);
    }

    /** Returns what is wrong with the part, or null. */
    private static @Nullable String apply(ObjectStore store, Catalog.Part part, Directory directory,
            List<Delta> applied) {
        try {
            return Fetch.<@Nullable String>checked(store, part.item(), bytes -> {
                for (byte[] encoded : WireReader.whole(bytes, in -> in.list(Integer.MAX_VALUE, WireReader::bytes))) {
                    Delta delta = WireReader.whole(encoded, in -> Delta.read(directory.cluster(), in));
                    Directory.Applied result = directory.apply(delta);
                    WireReader.require(result.rejection() == null, "a delta in it does not verify");
                    if (result.advanced()) {
                        applied.add(delta);
                    }
                }
                WireReader.require(directory.version() >= part.last(), "it holds less than its name says");
                return null;
            });
        } catch (StoreException failure) {
            if (!Fetch.isDamage(failure)) {
                throw failure;
            }
            return failure.getMessage();
        }
    }

    /**
     * The same, less a last order that removed most of the directory's own members. Nothing can follow such an order,
     * an era no more than anything else.
     */
    public ArchivedDirectory whileItHadMembers() {
        List<Integer> members = directory.topology().placement(Shards.DIRECTORY).current();
        long left = members.stream().filter(node -> !directory.topology().node(node).removed()).count();
        if (left >= Shards.majority(members.size())) {
            return this;
        }
        Directory earlier = new Directory(directory.genesis());
        List<Delta> kept = deltas.subList(0, deltas.size() - 1);
        kept.forEach(earlier::apply);
        return new ArchivedDirectory(catalog, earlier, kept, damage);
    }
}
