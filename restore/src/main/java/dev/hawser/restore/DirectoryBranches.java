package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.DirectoryTree;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.Founding;
import dev.hawser.wire.WireReader;
import java.util.List;

/** Reads every history of the directory that one era's catalog proves. */
final class DirectoryBranches {
    private DirectoryBranches() {}

    /** Never empty. Throws {@link StoreException} if the store fails. */
    static List<ArchivedDirectory> read(Catalog catalog, Hash cluster) {
        DirectoryTree tree = new DirectoryTree(catalog, genesis(catalog, cluster), (_, _) -> true);
        return tree.branches().stream()
                .map(branch -> new ArchivedDirectory(catalog, branch.directory(), branch.deltas(),
                        tree.listed(), tree.damage(branch.directory()), null, List.of()))
                .toList();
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
}
