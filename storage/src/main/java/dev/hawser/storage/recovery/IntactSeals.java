package dev.hawser.storage.recovery;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.SealedBatch;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Whether a run's last entry is still the one that was sealed. It pays once for each flush's signature. */
public final class IntactSeals implements Predicate<SealedBatch> {
    private final Hash cluster;
    private final Set<Hash> signedRoots = new HashSet<>();

    public IntactSeals(Hash cluster) {
        this.cluster = cluster;
    }

    @Override
    public boolean test(SealedBatch batch) {
        Hash root = batch.seal().root(batch.last().hash());
        return signedRoots.contains(root) || (batch.seal().signs(cluster, root) && signedRoots.add(root));
    }
}
