package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.crypto.Seal;

/**
 * What is kept of a {@link Block} so that any of its entries can leave it with a seal of its own.
 *
 * @param leaves the entries' hashes, four words each
 */
public record BlockSeal(long[] leaves, Seal onRoot) {
    /** It hashes the whole tree. For many entries of one block, keep a {@link MerkleTree}. */
    public Seal on(int entry) {
        return new MerkleTree(leaves).seal(entry, onRoot);
    }
}
