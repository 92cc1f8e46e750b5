package dev.hawser.storage.index;

import java.util.Arrays;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A memtable's {@link NameRows}. The thread that adds them only keeps them: whoever needs their order sorts them. */
final class NewNames implements NameScan.Source {
    private final long[][] added;
    private final AtomicInteger count = new AtomicInteger();
    private final NavigableSet<long[]> sorted = new TreeSet<>(NameRows.ORDER);
    private int sortedCount;

    NewNames(int capacity) {
        added = new long[capacity][];
    }

    int count() {
        return count.get();
    }

    void add(int incarnation, long[] rows) {
        for (int at = 0; at < rows.length; at += NameRows.WORDS) {
            long[] row = Arrays.copyOfRange(rows, at, at + NameRows.WORDS);
            row[1] = Section.secondWord(row[1], incarnation);
            added[count.get()] = row;
            count.setRelease(count.get() + 1);
        }
    }

    @Override
    public synchronized long @Nullable [] ceiling(long[] key) {
        long[] row = catchUp().ceiling(key);
        return row != null && row[0] == key[0] && row[1] == key[1] ? row : null;
    }

    /** Only once no more are added. */
    synchronized TableBuilder.Rows inOrder() {
        Iterator<long[]> rows = catchUp().iterator();
        return writer -> {
            boolean more = rows.hasNext();
            if (more) {
                writer.add(rows.next(), 0);
            }
            return more;
        };
    }

    private NavigableSet<long[]> catchUp() {
        for (int end = count.get(); sortedCount < end; sortedCount++) {
            sorted.add(added[sortedCount]);
        }
        return sorted;
    }
}
