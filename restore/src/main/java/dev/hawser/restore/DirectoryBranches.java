package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.trust.Founding;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads every history of the directory that one era's catalog proves. */
final class DirectoryBranches {
    private record Branch(Directory directory, List<Delta> deltas) {
        boolean take(Delta delta) {
            return directory.apply(delta).advanced() && deltas.add(delta);
        }
    }

    private final Catalog catalog;
    private final Genesis genesis;
    private final List<Branch> branches = new ArrayList<>();
    private final List<Delta> unplaced = new ArrayList<>();
    private final Map<Catalog.Part, String> unreadable = new HashMap<>();

    private DirectoryBranches(Catalog catalog, Hash cluster) {
        this.catalog = catalog;
        genesis = genesis(catalog, cluster);
        branches.add(new Branch(new Directory(genesis), new ArrayList<>()));
    }

    /** Never empty. Throws {@link StoreException} if the store fails. */
    static List<ArchivedDirectory> read(Catalog catalog, Hash cluster) {
        DirectoryBranches tree = new DirectoryBranches(catalog, cluster);
        List<Catalog.Part> parts = Fetch.patiently(catalog::directory);
        // Of two checkpoints on one entry, only the earlier members' can prove their handover.
        tree.fetch(parts).stream().sorted(Comparator.comparingLong(DirectoryBranches::last)
                .thenComparingInt(delta -> delta.checkpoint().body().generation())).forEach(tree::place);
        long listed = parts.stream().mapToLong(Catalog.Part::last).max().orElse(0);
        return tree.branches.stream().map(branch -> new ArchivedDirectory(catalog, branch.directory, branch.deltas,
                listed, tree.damage(branch.directory, listed), null, List.of())).toList();
    }

    private static long last(Delta delta) {
        return delta.entries().getLast().index();
    }

    private static Genesis genesis(Catalog catalog, Hash cluster) {
        for (ObjectStore.Item copy : Fetch.patiently(catalog::genesisCopies)) {
            Genesis genesis = Fetch.unlessDamaged(() -> Fetch.checked(catalog, copy, bytes -> {
                WireReader.require(Founding.cluster(bytes).equals(cluster), "it is not this cluster's");
                return Genesis.decode(bytes);
            }), _ -> {});
            if (genesis != null) {
                return genesis;
            }
        }
        throw new RestoreException("the archive has no sound copy of the genesis of cluster " + cluster);
    }

    /** Packs come first, so that an object whose name shows it to repeat a delta of one need not be read. */
    private List<Delta> fetch(List<Catalog.Part> parts) {
        List<Delta> deltas = new ArrayList<>();
        Set<String> seen = new HashSet<>();
        for (Catalog.Part part : parts.stream().sorted(Comparator.comparingLong(each -> each.first() - each.last()))
                .toList()) {
            List<Delta> held = seen.contains(part.mark())
                    ? null
                    : Fetch.unlessDamaged(
                            () -> Fetch.checked(catalog, part.item(), bytes -> decode(part, bytes)),
                            damage -> unreadable.put(part, damage));
            if (held != null) {
                held.stream().filter(delta -> seen.add(Catalog.mark(List.of(Restored.encode(delta)))))
                        .forEach(deltas::add);
                seen.add(part.mark());
            }
        }
        unreadable.keySet().removeIf(part -> seen.contains(part.mark()));
        return deltas;
    }

    private List<Delta> decode(Catalog.Part part, byte[] bytes) {
        List<byte[]> encoded = WireReader.whole(bytes, in -> in.list(Integer.MAX_VALUE, WireReader::bytes));
        WireReader.require(Catalog.mark(encoded).equals(part.mark()), "it is not what its name says");
        return encoded.stream().map(each -> WireReader.whole(each, in -> Delta.read(genesis.cluster(), in))).toList();
    }

    private void place(Delta delta) {
        if (branches.stream().anyMatch(branch -> branch.directory.holds(delta))
                || branches.stream().anyMatch(branch -> branch.take(delta))) {
            return;
        }
        for (Branch trunk : branches) {
            Branch fork = before(trunk, delta);
            if (fork != null && fork.take(delta)) {
                branches.add(fork);
                return;
            }
        }
        unplaced.add(delta);
    }

    /** A copy of a branch as it was where a delta leaves it, or null if the delta does not start on it. */
    private @Nullable Branch before(Branch trunk, Delta delta) {
        Entry leaving = delta.entries().stream()
                .dropWhile(entry -> entry.position().equals(trunk.directory.position(entry.index()))).findFirst()
                .orElse(null);
        LogPosition shared = leaving == null || leaving.index() < 1
                ? null
                : trunk.directory.position(leaving.index() - 1);
        if (leaving == null || shared == null || !leaving.follows(shared)) {
            return null;
        }
        Branch copy = new Branch(new Directory(genesis), new ArrayList<>());
        trunk.deltas.stream().takeWhile(each -> last(each) <= shared.index()).forEach(copy::take);
        return copy;
    }

    /** A longer branch must not hide that this one has lost its end, nor that another has lost its start. */
    private @Nullable String damage(Directory directory, long listed) {
        Map.Entry<Catalog.Part, String> beyond = unreadable.entrySet().stream()
                .filter(each -> each.getKey().last() > directory.version())
                .min(Comparator.comparingLong(each -> each.getKey().first())).orElse(null);
        if (beyond != null || branches.stream().allMatch(branch -> branch.directory.version() < listed)) {
            return "the directory has a gap after version " + directory.version() + ", and goes on to " + listed
                    + (beyond == null ? "" : " (" + beyond.getValue() + ")");
        }
        Proofs proofs = new Proofs(directory);
        return unplaced.stream().filter(delta -> proofs.check(delta.checkpoint()) == null).findFirst()
                .map(delta -> "keys in force signed version " + last(delta)
                        + " of a history of the directory whose earlier versions are missing")
                .orElse(null);
    }
}
