package dev.hawser.storage.recovery;

import dev.hawser.storage.catalog.BatchCodec;
import dev.hawser.storage.log.LogRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Passes a scan's records on, and works out which of its holes may have cost something that a start has yet to admit. */
final class Losses implements SealedRecords.Visitor {
    private record Unsealed(int incarnation, long index, long address) {}

    final Holes all = new Holes();
    /** Leaves out those that an earlier start has dealt with, lone seals, and entries that were dropped or replaced. */
    final Holes fresh = new Holes();

    private final Consumer<LogRecord> onRecord;
    private final Map<Integer, List<Unsealed>> unsealedByShard = new HashMap<>();

    Losses(Consumer<LogRecord> onRecord) {
        this.onRecord = onRecord;
    }

    @Override
    public void record(LogRecord record) {
        if (record.kind() == LogRecord.Kind.LOSS) {
            fresh.forgive(record);
        } else if (!unsealedByShard.isEmpty()
                && (record.kind().holdsEntries() || record.kind() == LogRecord.Kind.DROP)) {
            forgiveEntriesEndedBy(record);
        }
        onRecord.accept(record);
    }

    private void forgiveEntriesEndedBy(LogRecord record) {
        List<Unsealed> entries = unsealedByShard.getOrDefault(record.shard(), List.of());
        long replacesFrom = record.kind() == LogRecord.Kind.DROP ? 0 : BatchCodec.firstIndex(record);
        while (!entries.isEmpty() && (entries.getLast().index >= replacesFrom
                || entries.getLast().incarnation != record.incarnation())) {
            fresh.forgive(entries.removeLast().address);
        }
    }

    @Override
    public void unsealed(LogRecord entry) {
        forgiveEntriesEndedBy(entry);
        hole(entry.address(), entry.address() + entry.storedBytes());
        unsealedByShard.computeIfAbsent(entry.shard(), _ -> new ArrayList<>())
                .add(new Unsealed(entry.incarnation(), BatchCodec.firstIndex(entry), entry.address()));
    }

    /** Each entry that needed it is patched, or is a hole of its own. */
    @Override
    public void heldOnlyASeal(long from) {
        fresh.forgive(from);
    }

    @Override
    public void hole(long from, long to) {
        all.add(from, to);
        fresh.add(from, to);
    }
}
