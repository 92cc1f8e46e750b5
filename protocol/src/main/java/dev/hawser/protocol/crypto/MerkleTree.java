package dev.hawser.protocol.crypto;

import dev.hawser.protocol.Invariant;
import java.util.ArrayList;
import java.util.List;

/** The tree over some statements that a {@link Seal} is a path through. An odd node moves up a level unchanged. */
public final class MerkleTree {
    public static final int WORDS = Hash.BYTES / Long.BYTES;

    /** From the leaves up, each hash as four words. */
    private final List<long[]> levels = new ArrayList<>();

    /** The leaves are not copied. */
    public MerkleTree(long[] leaves) {
        Invariant.check(leaves.length > 0, "a tree has a leaf");
        for (long[] level = leaves;; level = parents(level)) {
            levels.add(level);
            if (level.length == WORDS) {
                return;
            }
        }
    }

    private static long[] parents(long[] level) {
        int count = level.length / WORDS;
        long[] parents = new long[(count + 1) / 2 * WORDS];
        Sha256 sha = Sha256.local();
        for (int i = 0; i + 1 < count; i += 2) {
            sha.finish(Domain.BRANCH.begin(sha).words(level, i * WORDS, 2 * WORDS)).copyTo(parents, i / 2 * WORDS);
        }
        if (count % 2 == 1) {
            System.arraycopy(level, level.length - WORDS, parents, parents.length - WORDS, WORDS);
        }
        return parents;
    }

    public Hash root() {
        return Hash.at(levels.get(levels.size() - 1), 0);
    }

    /** The seal on one leaf, given the seal on the root. */
    public Seal seal(int leaf, Seal onRoot) {
        List<Hash> path = new ArrayList<>(levels.size() + onRoot.path().size());
        int turns = 0;
        for (int depth = 0; depth < levels.size() - 1; depth++) {
            int at = leaf >>> depth;
            if ((at ^ 1) * WORDS < levels.get(depth).length) {
                turns |= (at & 1) << path.size();
                path.add(Hash.at(levels.get(depth), (at ^ 1) * WORDS));
            }
        }
        turns |= onRoot.turns() << path.size();
        path.addAll(onRoot.path());
        return new Seal(onRoot.signer(), onRoot.signature(), turns, path);
    }
}
