package dev.hawser.storage.maintenance;

import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.catalog.BatchCodec;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.Indexer;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.LogReader;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.log.Segment;
import dev.hawser.storage.recovery.BatchReader;
import dev.hawser.storage.recovery.Holes;
import dev.hawser.storage.recovery.Recovery;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each damaged part of the log in mind until its segment has been written again without it.
 *
 * <p>Runs and directory records there get a patch each, from a peer unless they can still be read. Nothing can say
 * what other records were there, so all that they could have said is <i>restated</i> from memory, at the log's end.
 * The {@link Compactor} then writes the segment anew, with the patches in their places.
 */
public final class Mender {
    private static final int MOST_WANTED = 64;
    private static final int RUNS_PER_STEP = 64;
    private static final long DONE = Long.MAX_VALUE;

    private final Disk disk;
    private final LogFiles files;
    private final LogReader log;
    private final Catalog catalog;
    private final Indexer indexer;
    private final LiveRecords live;
    private final BatchReader batches;
    private final Runnable wake;
    private final AddressRanges damaged = new AddressRanges();
    /** The bases of the damaged segments in which nothing that is known to be needed lacks a patch. */
    private final NavigableSet<Long> patched = new ConcurrentSkipListSet<>();
    /** By address. */
    private final NavigableMap<Long, LiveRecords.Run> wanted = new ConcurrentSkipListMap<>();
    private final Set<Integer> wantedDirectoryRecords = new ConcurrentSkipListSet<>();
    private final Queue<String> notices = new ConcurrentLinkedQueue<>();
    /** The newest restatement. It begins a segment. */
    private volatile Holes.Range restated = new Holes.Range(0, 0);
    private volatile boolean roundIsDue;

    // Only the steps use these. A round surveys each damaged segment, so one that cannot be mended holds up no other.
    private long roundAt = DONE;
    private @Nullable Survey survey;

    Mender(Disk disk, LogFiles files, Log log, Recovery recovered, Runnable wake) {
        this.disk = disk;
        this.files = files;
        this.log = log.reader();
        this.wake = wake;
        catalog = recovered.catalog();
        indexer = recovered.indexer();
        live = new LiveRecords(catalog, indexer.index);
        batches = new BatchReader(catalog.cluster, this.log);
        List<Holes.Range> lost = recovered.holes().ranges();
        if (!lost.isEmpty()) {
            notices.add("the log in " + disk + " has lost data: "
                    + lost.stream().mapToLong(range -> range.to() - range.from()).sum()
                    + " bytes were damaged or missing at the start. This node's replicas count as empty until they"
                    + " have caught up; check the disk");
        }
        recovered.damage().ranges().forEach(range -> mark(range.from(), range.to()));
        files.patches().addresses(0, Long.MAX_VALUE).forEach(address -> mark(address, address + 1));
    }

    /** From any thread: these addresses have failed their check. */
    public void found(long from, long to) {
        if (mark(from, to)) {
            wake.run();
        }
    }

    private boolean mark(long from, long to) {
        Segment segment = segmentAt(from);
        boolean known = isDamaged(segment);
        if (!damaged.add(from, to)) {
            return false;
        }
        if (!known) {
            notices.add(segment.name() + " in " + disk + " is damaged, and is written again once other replicas have"
                    + " supplied what it lost; check the disk");
        }
        patched.remove(segment.base());
        roundIsDue = true;
        return true;
    }

    /** If the first file is gone, an empty one stands for it. */
    private Segment segmentAt(long address) {
        Segment segment = files.segmentAt(address);
        return segment != null ? segment : new Segment(0, 0, 0);
    }

    boolean isDamaged(Segment segment) {
        return damaged.next(segment.base()) < files.nextBase(segment.base());
    }

    public boolean hasDamage() {
        return !damaged.isEmpty();
    }

    public @Nullable DamagedException pollWanted() {
        Map.Entry<Long, LiveRecords.Run> next = wanted.pollFirstEntry();
        if (next != null && wanted.size() == MOST_WANTED / 2) {
            wake.run();
        }
        return next == null ? null : new DamagedException(next.getValue().shard(), next.getValue().firstIndex());
    }

    public List<Integer> wantedDirectoryRecords() {
        return List.copyOf(wantedDirectoryRecords);
    }

    public List<String> takeNotices() {
        List<String> taken = new ArrayList<>();
        for (String notice = notices.poll(); notice != null; notice = notices.poll()) {
            taken.add(notice);
        }
        return taken;
    }

    /** Puts a good copy in place of a stored run. */
    public void patch(Log.Place place, int incarnation, SealedBatch batch) {
        WireWriter out = new WireWriter();
        BatchCodec.encode(batch, out);
        LogRecord.finish(out, place.address(), LogRecord.Kind.RUN, batch.shard(), incarnation, 0);
        patch(place, out);
    }

    /** Nothing says how long the lost record was, so a scan takes this patch for its header and loses the rest. */
    public void patchDirectoryRecord(int number, byte[] bytes) {
        long address = catalog.directoryRecordAddress(number);
        WireWriter out = LogRecord.begin(new WireWriter()).bytes(bytes);
        LogRecord.finish(out, address, LogRecord.Kind.NOTE, 0, 0, number);
        wantedDirectoryRecords.remove(number);
        patch(new Log.Place(address, LogRecord.HEADER_BYTES), out);
    }

    private void patch(Log.Place place, WireWriter record) {
        files.patches().add(place, record);
        wanted.remove(place.address());
        mark(place.address(), place.address() + 1);
        wake.run();
    }

    public boolean needsRestatement() {
        return damaged.next(restated.from()) != DONE;
    }

    public void restated(long from, long to) {
        restated = new Holes.Range(from, to);
    }

    /** Whether neither a restart nor a rebuild needs any hard state, commit or drop from below this address. */
    boolean isRestatedBelow(long end) {
        Holes.Range newest = restated;
        return end <= newest.from() && newest.to() <= indexer.manifestAddress();
    }

    /** A damaged segment that can be written again, as far as is known. */
    @Nullable
    Segment nextToRewrite() {
        return patched.stream().filter(base -> isRestatedBelow(files.nextBase(base))).findFirst().map(this::segmentAt)
                .orElse(null);
    }

    /** The compactor has met more damage in this segment, or a patch has gone. */
    void notYet(Segment segment) {
        patched.remove(segment.base());
    }

    void rewritten(long from, long to) {
        damaged.remove(from, to);
        patched.remove(from);
        wanted.subMap(from, to).clear();
        wantedDirectoryRecords.removeIf(number -> !damaged.contains(catalog.directoryRecordAddress(number)));
    }

    void onTick() {
        roundIsDue = hasDamage();
    }

    /** Returns whether it did anything. It asks for no more while patches wait in memory. */
    boolean step() {
        if (files.patches().hasUnsaved() || wanted.size() > MOST_WANTED / 2) {
            return false;
        }
        if (survey == null) {
            if (roundAt == DONE && roundIsDue) {
                roundIsDue = false;
                roundAt = 0;
            }
            long next = damaged.next(roundAt);
            if (next == DONE) {
                roundAt = DONE;
                return false;
            }
            long base = segmentAt(next).base();
            roundAt = files.nextBase(next);
            survey = patched.contains(base) ? null : new Survey(base, roundAt);
        } else if (!survey.step()) {
            survey = null;
        }
        return true;
    }

    /** Goes through all that is needed from the damaged parts of one segment. */
    private final class Survey {
        private final long from;
        private final long to;
        private final Iterator<StoredReplica> replicas = catalog.replicas().iterator();
        private final Queue<LiveRecords.Run> runs = new ArrayDeque<>();
        private boolean complete = true;

        Survey(long from, long to) {
            this.from = from;
            this.to = to;
        }

        /** Returns whether there is more. */
        boolean step() {
            for (int i = 0; i < RUNS_PER_STEP && wanted.size() < MOST_WANTED; i++) {
                if (!runs.isEmpty()) {
                    check(runs.remove());
                } else if (replicas.hasNext()) {
                    runs.addAll(live.runs(replicas.next(), damaged, from, to));
                } else {
                    live.directoryRecords(damaged, from, to).forEach(this::checkDirectoryRecord);
                    if (complete && damaged.next(from) < to) {
                        patched.add(from);
                    }
                    return false;
                }
            }
            return true;
        }

        /** A scan loses the rest of a group with one bad length, but the index still knows where its records are. */
        private void check(LiveRecords.Run run) {
            if (files.patches().has(run.address())) {
                return;
            }
            LogRecord record = log.record(run.address());
            StoredReplica replica = catalog.replica(run.shard());
            SealedBatch batch = batches.indexedAt(run.address(), run.firstIndex(),
                    entry -> replica == null ? null : replica.locate(entry, indexer.index));
            if (record != null && batch != null) {
                patch(new Log.Place(run.address(), record.storedBytes()), record.incarnation(), batch);
            } else {
                complete = false;
                wanted.put(run.address(), run);
            }
        }

        private void checkDirectoryRecord(int number) {
            long address = catalog.directoryRecordAddress(number);
            LogRecord record = log.record(address);
            if (record == null) {
                complete = false;
                wantedDirectoryRecords.add(number);
            } else if (!files.patches().has(address)) {
                patchDirectoryRecord(number, new WireReader(record.body()).bytes());
            }
        }
    }
}
