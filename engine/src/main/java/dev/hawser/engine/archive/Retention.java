package dev.hawser.engine.archive;

import dev.hawser.engine.history.HeadsBudget;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.storage.Store;
import dev.hawser.storage.Trims;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * How much of its log a node keeps: the newest bytes, and of those only the entries since a time, if that is not 0.
 * Asking it may wait for the disk.
 */
record Retention(long bytes, long sinceMillis) {
    private static final long KEPT_MILLIS = TimeUnit.DAYS.toMillis(3);
    private static final double KEPT_SHARE = 0.65;
    /** Of the log and its index together. The index of small events is larger than their log. */
    private static final double FULL_SHARE = 0.7;
    /** The log keeps this part of {@code local-retention}, since the index holds trimmed rows for a while. */
    private static final int LEAST_PARTS = 4;
    /** The log passes this only while some shards' archiving is behind. The others then keep less, and at 88% nothing. */
    private static final double CROWDED_SHARE = 0.75;
    private static final int GIVEN_UP_FOR_EXCESS = 5;
    /** Each trim writes a base, so it takes this part of what is kept at once. */
    private static final int STEPS = 16;
    /** A volume is read back for each trim that takes some of it, so a trim goes on to its end by up to this part of what is kept. */
    private static final int LONGEST_STEP = 4;

    static Retention of(Loop loop, HeadsBudget heads) throws IOException {
        Trims trims = loop.store.trims();
        long index = trims.indexBytes();
        long room = mostKept(trims);
        long chosen = loop.settings.localRetentionBytes();
        return chosen > 0
                ? new Retention(Math.min(leftOf(heads.leftOf(chosen), index), room), 0)
                : new Retention(room, loop.platform.wallMillis() - KEPT_MILLIS);
    }

    static long leftOf(long bytes, long indexBytes) {
        return Math.max(Math.ceilDiv(bytes, LEAST_PARTS), bytes - indexBytes);
    }

    static long mostKept(Trims trims) throws IOException {
        return mostKept(trims.roomBytes(), trims.logBytes(), trims.indexBytes());
    }

    /** @param roomBytes the log and the free space */
    static long mostKept(long roomBytes, long logBytes, long indexBytes) {
        double kept = Math.min(KEPT_SHARE * roomBytes, FULL_SHARE * ((double) roomBytes + indexBytes) - indexBytes);
        double excess = Math.max(0, logBytes - CROWDED_SHARE * roomBytes);
        return (long) Math.max(0, kept - GIVEN_UP_FOR_EXCESS * excess);
    }

    /** What is free, if the log has outgrown what any trim would leave of it. */
    static long roomIfFilling(Trims trims) throws IOException {
        long room = trims.roomBytes();
        long log = trims.logBytes();
        return log > CROWDED_SHARE * room ? Math.max(0, room - log) : FillingDisks.NOT_FILLING;
    }

    /**
     * @param wanted the end of a stored run that is certified and need not be kept, or 0
     * @param most how far a trim may go, if the same volume reaches there
     * @param overdue whether entries that are not certified are as old, and so hold on to their segments
     */
    record Verdict(long wanted, long most, boolean overdue) {}

    Verdict judge(Store store, int shard, long certified) {
        Trims trims = store.trims();
        long trimmed = trims.trimmed(shard);
        long old = trims.lastOlderThan(shard, bytes) > trimmed
                ? trims.lastOlderThan(shard, bytes - bytes / STEPS)
                : trimmed;
        if (sinceMillis > 0 && certified > old) {
            old = lastBefore(store, shard, old, certified, sinceMillis);
        }
        long wanted = runEndBy(store, shard, Math.min(old, certified));
        return new Verdict(wanted,
                wanted == 0 ? 0 : Math.max(wanted, trims.lastOlderThan(shard, bytes - bytes / LONGEST_STEP)),
                firstEvent(store, shard, certified + 1, old) != 0);
    }

    private static long firstEvent(Store store, int shard, long from, long through) {
        for (long index = from; index <= through; index++) {
            Store.Slot slot = store.slot(shard, index);
            if (slot != null && slot.owner() != 0) {
                return index;
            }
        }
        return 0;
    }

    /** Leaders' clocks need not agree, so this is about right, and only ever decides how much is kept. */
    private static long lastBefore(Store store, int shard, long after, long through, long millis) {
        if (timeFrom(store, shard, after + 1, through) >= millis) {
            return after;
        }
        long low = after;
        for (long high = through; low < high;) {
            long middle = (low + high + 1) >>> 1;
            if (timeFrom(store, shard, middle, through) < millis + KEPT_MILLIS / STEPS) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private static long timeFrom(Store store, int shard, long from, long through) {
        long index = firstEvent(store, shard, from, through);
        EntryView entry = index == 0 ? null : store.view(shard, index);
        return entry == null ? Long.MAX_VALUE : entry.timeMillis();
    }

    /** A record is kept or given up whole. Returns 0 if no stored run ends by that index. */
    static long runEndBy(Store store, int shard, long index) {
        Store.Span span = store.span(shard, index);
        long end = span == null ? 0 : span.last() == index ? index : span.first() - 1;
        return end > store.trims().trimmed(shard) ? end : 0;
    }
}
