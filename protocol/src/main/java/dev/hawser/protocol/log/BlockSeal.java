package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;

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

    public void write(WireWriter out) {
        out.number(leaves.length / MerkleTree.WORDS).words(leaves, 0, leaves.length);
        onRoot.write(out);
    }

    public static BlockSeal read(WireReader in) {
        int count = in.smallNumber();
        WireReader.require(count >= 1 && count <= Block.MAX_ENTRIES, "bad number of entries in a block");
        long[] leaves = new long[count * MerkleTree.WORDS];
        Arrays.setAll(leaves, word -> in.i64());
        return new BlockSeal(leaves, Seal.read(in));
    }
}
