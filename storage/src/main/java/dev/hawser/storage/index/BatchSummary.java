package dev.hawser.storage.index;

import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.Run;
import dev.hawser.storage.log.Log;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All that the index will need of a run, kept until it commits: about 150 bytes an entry, and no payload.
 *
 * @param words where each of the {@link Summaries} after the first starts, and then all of them. Of a spilled run, only its
 *     last entry's location.
 */
public record BatchSummary(long firstIndex, int entries, long[] words) {
    /** What an earlier release kept for each entry, from its location on. */
    private static final int OLD_ENTRY_WORDS = 12;

    /** {@code offsets} says where each entry starts in the record. */
    public static BatchSummary of(List<Entry> entries, Log.Place record, int[] offsets) {
        Summaries all = new Summaries();
        return of(entries.getFirst().index(), entries.size(), all,
                i -> all.add(entries.get(i), record.address(), offsets[i],
                        (i + 1 < entries.size() ? offsets[i + 1] : record.bytes()) - offsets[i]));
    }

    /** A copy of one of some {@link Summaries}. */
    public static BatchSummary of(long index, long[] words, int at) {
        return new BatchSummary(index, 1, Arrays.copyOfRange(words, at, at + Summaries.length(words, at)));
    }

    /** Of a run whose first entry starts at {@code offset} in its record. */
    public static BatchSummary of(Run run, Log.Place record, int offset) {
        Block block = run.entries();
        Summaries all = new Summaries();
        return of(run.firstIndex(), run.size(), all, entry -> {
            int start = offset + block.start(entry);
            int end = entry + 1 < run.size() ? offset + block.end(entry) : record.bytes();
            return all.add(block, entry, record.address(), start, end - start);
        });
    }

    private static BatchSummary of(long firstIndex, int entries, Summaries all, IntUnaryOperator add) {
        all.reset(entries - 1);
        for (int entry = 0; entry < entries; entry++) {
            int at = add.applyAsInt(entry);
            if (entry > 0) {
                all.words()[entry - 1] = at;
            }
        }
        return new BatchSummary(firstIndex, entries, Arrays.copyOf(all.words(), all.size()));
    }

    /** Where an entry's summary starts. */
    int start(int entry) {
        return entry == 0 ? entries - 1 : (int) words[entry - 1];
    }

    /** Enough to link the next run to it, and to read it back. */
    public BatchSummary spilled() {
        return spilledAt(start(entries - 1));
    }

    private BatchSummary spilledAt(int last) {
        return new BatchSummary(firstIndex, entries, Arrays.copyOfRange(words, last, last + Location.WORDS));
    }

    public boolean isSpilled() {
        return words.length == Location.WORDS;
    }

    public long lastIndex() {
        return firstIndex + entries - 1;
    }

    /** A spilled run gives its last entry's location for every index. */
    public Location location(long index) {
        return isSpilled()
                ? Location.read(words, 0, lastIndex())
                : Location.read(words, start((int) (index - firstIndex)), index);
    }

    /** Of a spilled run, only the last. */
    public List<LogPosition> positions() {
        return IntStream.range(isSpilled() ? entries - 1 : 0, entries)
                .mapToObj(entry -> location(firstIndex + entry).position()).toList();
    }

    public long address() {
        return location(firstIndex).address();
    }

    public boolean isControl() {
        return !isSpilled() && Summaries.isControl(words, start(0));
    }

    /** Null unless the run is a removal or a hold, which is always alone. */
    public @Nullable Ruling ruling() {
        return isSpilled() ? null : Summaries.ruling(words, start(0));
    }

    int events() {
        int events = 0;
        for (int entry = 0; entry < entries; entry++) {
            events += Summaries.events(words, start(entry));
        }
        return events;
    }

    int nameRows() {
        int rows = 0;
        for (int entry = 0; entry < entries; entry++) {
            rows += Summaries.nameRows(words, start(entry));
        }
        return rows;
    }

    public void write(WireWriter out) {
        out.number(firstIndex).number(entries).number(words.length);
        Arrays.stream(words).forEach(out::i64);
    }

    public static BatchSummary read(WireReader in) {
        return new BatchSummary(in.number(), in.smallNumber(), readWords(in, in.smallNumber()));
    }

    /** One that an earlier release wrote. Unless it was spilled, {@code readBack} must make it again from the log. */
    public static BatchSummary readOld(WireReader in, boolean withNames, UnaryOperator<BatchSummary> readBack) {
        BatchSummary old = new BatchSummary(in.number(), in.smallNumber(),
                readWords(in, in.smallNumber() + (withNames ? in.smallNumber() : 0)));
        return old.isSpilled() ? old : readBack.apply(old.spilledAt((old.entries - 1) * OLD_ENTRY_WORDS));
    }

    private static long[] readWords(WireReader in, int count) {
        long[] words = new long[count];
        Arrays.setAll(words, _ -> in.i64());
        return words;
    }
}
