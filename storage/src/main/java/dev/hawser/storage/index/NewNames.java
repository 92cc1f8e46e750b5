package dev.hawser.storage.index;

import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A memtable's {@link NameRows}. The thread that adds them only keeps them: whoever needs their order sorts them. */
final class NewNames implements NameScan.Source {
    private static final int WORDS = Section.NAMES.words;

    /** End to end: a collection would have to copy rows that were objects, and the node would wait for it. */
    private final long[] added;
    private final AtomicInteger count = new AtomicInteger();
    private final NavigableSet<long[]> sorted = new TreeSet<>(NameRows.ORDER);
    private int sortedCount;

    NewNames(int capacity) {
        this(new long[capacity * WORDS]);
    }

    private NewNames(long[] added) {
        this.added = added;
    }

    /** An empty one in the same array. This one stays as its readers have sorted it, which may be incomplete. */
    synchronized NewNames recycle() {
        count.set(sortedCount);
        return new NewNames(added);
    }

    int count() {
        return count.get();
    }

    int room() {
        return added.length / WORDS - count.getPlain();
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
        long[] row = catchUp().ceiling(key);
        return row != null && row[0] == key[0] && row[1] == key[1] ? row : null;
    }

    SortedRows.Input rows() {
        return new SortedRows.Input(added, count.get());
    }

    private NavigableSet<long[]> catchUp() {
        for (int end = count.get(); sortedCount < end; sortedCount++) {
            sorted.add(Arrays.copyOfRange(added, sortedCount * WORDS, sortedCount * WORDS + NameRows.WORDS));
        }
        return sorted;
    }
}
