package dev.hawser.directory.accounts;

import dev.hawser.directory.records.Outcome;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/** Every order's outcome, encoded and outside the heap, which holds only a hash table. One thread adds; any thread reads. */
public final class Outcomes {
    private static final int CHUNK_BYTES = 16 << 10;

    private final List<ByteBuffer> chunks = new CopyOnWriteArrayList<>();
    /** Each outcome's chunk, in the high half, and its offset there. */
    private final WordRows places = new WordRows(1);
    /** 0, or an outcome's number plus one. */
    private volatile AtomicIntegerArray slots = new AtomicIntegerArray(16);
    private int usedBytes;

    /** Its order must have none yet. */
    public void add(Outcome outcome) {
        WireWriter out = new WireWriter();
        outcome.write(out);
        if (chunks.isEmpty() || usedBytes + out.size() > chunks.getLast().capacity()) {
            chunks.add(ByteBuffer.allocateDirect(Math.max(CHUNK_BYTES, out.size())));
            usedBytes = 0;
        }
        chunks.getLast().put(usedBytes, out.array(), 0, out.size());
        places.add((chunks.size() - 1L) << 32 | usedBytes);
        usedBytes += out.size();
        boolean grows = places.size() > slots.length() / 2;
        AtomicIntegerArray table = grows ? new AtomicIntegerArray(2 * slots.length()) : slots;
        for (int number = grows ? 0 : places.size() - 1; number < places.size(); number++) {
            table.set(~find(table, Id128.read(open(number))), number + 1);
        }
        slots = table;
    }

    public @Nullable Outcome get(Id128 order) {
        int number = find(slots, order);
        return number < 0 ? null : Outcome.read(open(number));
    }

    /** Those that there are now, oldest first. */
    public List<Outcome> all() {
        return new ListView<>(places.size(), number -> Outcome.read(open(number)));
    }

    /** The outcome's number, or the complement of the free slot where it would go. */
    private int find(AtomicIntegerArray table, Id128 order) {
        int mask = table.length() - 1;
        for (int slot = KeyedTable.hash(order) & mask;; slot = (slot + 1) & mask) {
            int number = table.get(slot) - 1;
            if (number < 0 || Id128.read(open(number)).equals(order)) {
                return number < 0 ? ~slot : number;
            }
        }
    }

    private WireReader open(int number) {
        long place = places.get(number, 0);
        return new WireReader(chunks.get((int) (place >>> 32)).duplicate().position((int) place));
    }
}
