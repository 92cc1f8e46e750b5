package dev.hawser.storage.index;

import dev.hawser.storage.disk.Checksums;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A memtable's {@link NameRows}. The thread that adds them only keeps them: whoever needs their order links them into search
 * trees. Rows with the same first word share a tree, so most trees are tiny. Each is a treap, whose ranks are hashes.
 */
final class NewNames implements NameScan.Source {
    private static final int WORDS = Section.NAMES.words;

    private final Keys keys;
    /** End to end: a collection would have to copy rows that were objects, and the node would wait for it. */
    private final long[] added;
    private final AtomicInteger count = new AtomicInteger();
    /** Each row's two children, and then the roots. A link is a row's number plus one. */
    private int[] links = {};
    private int sortedCount;

    NewNames(Keys keys, int capacity) {
        this(keys, new long[capacity * WORDS]);
    }

    private NewNames(Keys keys, long[] added) {
        this.keys = keys;
        this.added = added;
    }

    /** An empty one in the same array. This one stays as its readers have sorted it, which may be incomplete. */
    synchronized NewNames recycle() {
        count.set(sortedCount);
        return new NewNames(keys, added);
    }

    int count() {
        return count.get();
    }

    int room() {
        return capacity() - count.getPlain();
    }

    private int capacity() {
        return added.length / WORDS;
    }

    void add(int incarnation, long index, long[] rows, int at) {
        int to = count.getPlain() * WORDS;
        System.arraycopy(rows, at, added, to, NameRows.WORDS);
        added[to + 1] = Keys.second(rows[at + 1], incarnation);
        added[to + NameRows.WORDS] = Keys.place(incarnation, index);
        count.setRelease(count.getPlain() + 1);
    }

    @Override
    public synchronized long @Nullable [] ceiling(long[] key) {
        catchUp();
        int least = -1;
        for (int row = links[root(key[0])] - 1; row >= 0;) {
            boolean below = compare(row, key, 0) < 0;
            least = below ? least : row * WORDS;
            row = links[2 * row + (below ? 1 : 0)] - 1;
        }
        return least >= 0 && added[least] == key[0] && added[least + 1] == key[1]
                ? Arrays.copyOfRange(added, least, least + NameRows.WORDS)
                : null;
    }

    SortedRows.Input rows() {
        return new SortedRows.Input(added, count.get());
    }

    private void catchUp() {
        if (links.length == 0) {
            links = new int[3 * capacity()];
        }
        for (int end = count.get(); sortedCount < end; sortedCount++) {
            insert(sortedCount, root(added[sortedCount * WORDS]));
        }
    }

    /** Puts a row into the tree that hangs from a link. */
    private void insert(int row, int link) {
        int top = links[link] - 1;
        if (top < 0) {
            links[link] = row + 1;
            return;
        }
        int side = compare(top, added, row * WORDS) < 0 ? 1 : 0;
        int down = 2 * top + side;
        insert(row, down);
        if (links[down] == row + 1 && scramble(row) > scramble(top)) {
            int inner = 2 * row + 1 - side;
            links[down] = links[inner];
            links[inner] = top + 1;
            links[link] = row + 1;
        }
    }

    private int root(long firstWord) {
        return 2 * capacity() + Math.floorMod(scramble(firstWord), capacity());
    }

    /** Callers choose names and their order, so they must not know the ranks. */
    private long scramble(long value) {
        return Checksums.mix(value ^ keys.secret());
    }

    private int compare(int row, long[] key, int at) {
        return Arrays.compare(added, row * WORDS, row * WORDS + NameRows.WORDS, key, at, at + NameRows.WORDS);
    }
}
