package dev.hawser.storage.maintenance;

import dev.hawser.protocol.Shards;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.GarbageEstimator;
import dev.hawser.storage.catalog.Indexer;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.log.ListedReader;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.log.ReadWindow;
import dev.hawser.storage.log.Segment;
import dev.hawser.storage.log.SegmentCompactor;
import dev.hawser.storage.log.SegmentReader;
import dev.hawser.storage.recovery.Recovery;
import dev.hawser.storage.recovery.SealedRecords;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes segments again with only what is needed: those that the {@link Mender} has patched, to be rid of their damage,
 * and those that are at least half dead, to give back the space of dropped replicas, replaced runs and trimmed entries.
 * Little is left of a trimmed segment, so it is joined to what is left of those before it.
 */
public final class Compactor {
    /** More than the entries of one block take of the log. */
    private static final long MOST_BLOCK_BYTES = 4 << 20;

    /** Replicas are trimmed one after another, so a segment that is half dead is probably about to be wholly so. */
    private static final int RIPENING_TICKS = 60;
    /** What is left of segments is joined while it is under this part of one. */
    private static final int JOINED_PARTS = 16;

    private final LogFiles files;
    private final Log log;
    private final Catalog catalog;
    private final Indexer indexer;
    private final DiskState state;
    private final StoreSettings settings;
    private final Mender mender;
    private final Wiper wiper;
    private final LiveRecords liveRecords;
    private final Survivors survivors;
    private final ReadWindow window;
    private @Nullable Job job;
    /** Choosing looks at every segment, so after a look that finds nothing it waits for a tick. */
    private boolean mayChoose;
    /** By base, the tick at which a segment was first half trimmed. */
    private final Map<Long, Long> ripening = new HashMap<>();
    private long ticks;
    /** On a full disk, a segment that keeps more than there is room for must not hold up those after it. */
    private long triedTo;
    /** Whether any replica was trimmed at the last look. */
    private boolean logIsTrimmed;
    /** While trimmed segments wait, the end of the log at which freeing them has fallen behind. */
    private final AtomicLong lateAt = new AtomicLong(Long.MAX_VALUE);
    private volatile boolean waitingForSync;
    private volatile boolean wantsManifest;

    Compactor(Disk disk, LogFiles files, Log log, Recovery recovered, DiskState state, StoreSettings settings,
            Mender mender, Wiper wiper) {
        this.files = files;
        this.log = log;
        this.catalog = recovered.catalog();
        this.indexer = recovered.indexer();
        this.state = state;
        this.settings = settings;
        this.mender = mender;
        this.wiper = wiper;
        liveRecords = new LiveRecords(catalog, indexer.index);
        survivors = new Survivors(files, liveRecords);
        window = new ReadWindow(disk, Background.stepBytes(settings));
    }

    /** These addresses may hold needed records that the catalog does not name: drops, losses, or an earlier process's commits. */
    public void addUnnamed(long from, long to) {
        survivors.addUnnamed(from, to);
    }

    void onTick() {
        mayChoose = true;
        ticks++;
    }

    /** Also between two jobs, since the step that begins one decides how long it then rests. */
    boolean isTrimming() {
        return job == null ? logIsTrimmed : job.trims;
    }

    /** Whether it has gone through under two bytes for each that was written, after a segment's grace. From any thread. */
    boolean isLate() {
        return log.synced() > lateAt.get();
    }

    boolean isWaitingForSync() {
        return waitingForSync;
    }

    /** A segment that a restart would replay is left alone, so this asks for the snapshot to be moved past it. */
    public boolean takeManifestRequest() {
        boolean wanted = wantsManifest;
        wantsManifest = false;
        return wanted;
    }

    /** Returns whether it did anything. */
    boolean step() throws IOException {
        if (job == null && mayChoose) {
            job = choose();
        }
        Segment unwiped = job == null ? wiper.nextToRewrite() : null;
        if (unwiped != null) {
            job = jobToWipe(unwiped);
        }
        Job current = job;
        if (current == null) {
            mayChoose = false;
            triedTo = 0;
            lateAt.set(Long.MAX_VALUE);
            return false;
        }
        if (current.trims) {
            lateAt.compareAndSet(Long.MAX_VALUE, log.synced() + settings.segmentBytes());
        }
        try {
            return current.step();
        } catch (Disk.FullException e) {
            if (!current.deadSamples.isEmpty()) {
                state.wantRoom();
                triedTo = current.end;
            }
            close();
            throw e;
        }
    }

    private @Nullable Job choose() throws IOException {
        Segment patched = mender.nextToRewrite();
        if (patched != null) {
            return new Job(List.of(patched), List.of(), false, null);
        }
        Map<Integer, Long> live = firstAddresses();
        logIsTrimmed = live.values().stream().anyMatch(address -> address != StoredReplica.NOWHERE);
        List<Segment> segments = files.segments();
        for (Segment segment : segments) {
            long end = files.nextBase(segment.base());
            GarbageEstimator.Census census = catalog.garbageEstimator.census(segment.base(), end, live);
            if (end == Long.MAX_VALUE || end <= triedTo || !isWorthIt(segment, census) || mender.isDamaged(segment)) {
                continue;
            }

            if (end > indexer.manifestAddress()) {
                wantsManifest = !indexer.hasFrozen();
                if (state.isShortOfSpace()) {
                    state.wantRoom();
                }
                return null;
            }
            ripening.remove(segment.base());
            if (!logIsTrimmed) {
                return new Job(List.of(segment), census.dead(), false, null);
            }
            return new Job(withRemains(segments, segment), census.dead(), true,
                    census.live() == 0 ? survivors.of(segment, joinedBytes(), log.synced(), window) : null);
        }
        return null;
    }

    private Map<Integer, Long> firstAddresses() {
        return catalog.replicas().stream()
                .collect(Collectors.toMap(replica -> replica.incarnation, replica -> replica.start().address()));
    }

    private Job jobToWipe(Segment segment) throws IOException {
        ripening.remove(segment.base());
        return new Job(logIsTrimmed ? withRemains(files.segments(), segment) : List.of(segment),
                catalog.garbageEstimator.census(segment.base(), files.nextBase(segment.base()), firstAddresses())
                        .dead(),
                logIsTrimmed, null);
    }

    private boolean isWorthIt(Segment segment, GarbageEstimator.Census census) {
        if (census.dead().isEmpty() || census.dead().size() < census.live()) {
            return false;
        }
        return !census.trimmed() || census.live() == 0 || state.isShortOfSpace()
                || ticks - ripening.computeIfAbsent(segment.base(), _ -> ticks) >= RIPENING_TICKS;
    }

    /** The segment, after the small remains of those just before it. */
    private List<Segment> withRemains(List<Segment> segments, Segment last) {
        int end = segments.indexOf(last);
        int first = end;
        for (long bytes = 0; first > 0; first--) {
            Segment before = segments.get(first - 1);
            bytes += before.fileBytes();
            if (before.compactions() == 0 || bytes > joinedBytes() || mender.isDamaged(before)) {
                break;
            }
        }
        return segments.subList(first, end + 1);
    }

    private long joinedBytes() {
        return Math.max(settings.segmentBytes() / JOINED_PARTS, settings.groupBytes());
    }

    void close() throws IOException {
        Job abandoned = job;
        job = null;
        waitingForSync = false;
        state.claim(0);
        if (abandoned != null) {
            abandoned.segmentCompactor.abandon();
        }
    }

    private final class Job implements SealedRecords.Visitor {
        private final List<Segment> segments;
        private final Iterator<Segment> unread;
        private final boolean trims;
        /** The bytes of entries that are kept, by incarnation, of those that the range's last sample can stand for. */
        private final Map<Integer, Long> keptBytes = new TreeMap<>();
        private final long end;
        private final List<Integer> deadSamples;
        private final SegmentCompactor segmentCompactor;
        private final SealedRecords sealed = new SealedRecords(files, this);
        private final AddressRanges holes = new AddressRanges();
        private final AddressRanges filled = new AddressRanges();
        /** All that may be needed of the last segment, unless that is to be read through. */
        private final @Nullable List<LogRecord> listed;
        private @Nullable SegmentReader reader;
        /** Whether a hole may hold the seal of a block that is still going on. */
        private boolean mayLackSeal;
        /** A block's entries lie between its seal and the next. It waits here until something after it is needed. */
        private @Nullable LogRecord seal;
        /** Whatever killed a record is below this address, and must be durable before the record goes. */
        private long judgedAt;
        private long passedTo;

        Job(List<Segment> segments, List<Integer> deadSamples, boolean trims, @Nullable List<LogRecord> listed)
                throws IOException {
            this.segments = segments;
            this.trims = trims;
            this.listed = listed;
            unread = segments.iterator();
            end = files.nextBase(segments.getLast().base());
            this.deadSamples = deadSamples;
            reader = open(unread.next());
            passedTo = segments.getLast().base();
            segmentCompactor = new SegmentCompactor(files, segments);
        }

        private SegmentReader open(Segment next) throws IOException {
            return listed != null && next.equals(segments.getLast())
                    ? new ListedReader(listed, end)
                    : SegmentReader.open(files, next, next.base(), log.synced(), window);
        }

        boolean step() throws IOException {
            if (!waitingForSync) {
                return copySome();
            }
            if (log.synced() < judgedAt || state.awaitsClaim()) {
                return false;
            }
            segmentCompactor.finish();
            state.claim(0);
            long base = segments.getFirst().base();
            mender.rewritten(base, end);
            holes.between(end, Long.MAX_VALUE).forEach(mender::found);
            catalog.garbageEstimator.reclaimed(deadSamples);
            if (trims) {
                watchRemains();
            }
            job = null;
            waitingForSync = false;
            return true;
        }

        /** Small remains are looked at again with the next segment. Larger ones need a sample, or nothing ever would. */
        private void watchRemains() {
            keptBytes.entrySet().stream().max(Map.Entry.comparingByValue())
                    .filter(_ -> segmentCompactor.bytes() > joinedBytes())
                    .ifPresent(most -> catalog.garbageEstimator.watch(end, most.getKey()));
            catalog.garbageEstimator.forgetBelow(files.segments().stream()
                    .dropWhile(each -> each.compactions() > 0 && (each.fileBytes() <= joinedBytes()
                            || catalog.garbageEstimator.isReclaimed(each.base(), files.nextBase(each.base()))))
                    .mapToLong(Segment::base).findFirst().orElse(0));
        }

        /** Returns whether there is more. Remains span far more addresses than they have bytes. */
        private boolean readSome() throws IOException {
            for (long until = window.bytesRead() + Background.stepBytes(settings); reader != null
                    && window.bytesRead() < until;) {
                if (!reader.advance(sealed)) {
                    reader = unread.hasNext() ? open(unread.next()) : followBlock(reader.position());
                }
            }
            long position = reader == null ? end : reader.position();
            if (trims && position > passedTo) {
                lateAt.addAndGet((position - passedTo) / 2);
                passedTo = position;
            }
            return reader != null;
        }

        private boolean copySome() throws IOException {
            requireRoom(0);
            if (readSome()) {
                segmentCompactor.syncBurst();
            } else if (holes.isEmpty() || holesAreFilled()) {
                // Its block may go on in the next segment.
                keepSeal();
                requireRoom(segmentCompactor.unwrittenBytes() + 2 * (log.tail() - log.synced()));
                waitingForSync = true;
                state.claim(segmentCompactor.unwrittenBytes());
                judgedAt = log.flushToFreeRoom();
            } else {
                // A hole is evidence that a rebuild needs, until nothing that it held is missed.
                holes.between(0, Long.MAX_VALUE).forEach(mender::found);
                segments.forEach(mender::notYet);
                close();
            }
            return true;
        }

        /** A job that keeps much must leave the log its room, and let one that keeps little go first. */
        private void requireRoom(long bytes) throws IOException {
            if (segmentCompactor.bytes() > settings.groupBytes() && !state.hasRoomFor(bytes)) {
                throw new Disk.FullException("no room to pack a segment");
            }
        }

        /** Entries in the next segments may need a seal that is lost in this one. */
        private @Nullable SegmentReader followBlock(long at) throws IOException {
            Segment next = files.segmentAt(at);
            if (!mayLackSeal || at - end > MOST_BLOCK_BYTES || at >= log.synced() || next == null
                    || next.base() != at) {
                return null;
            }
            return open(next);
        }

        private boolean holesAreFilled() {
            return mender.isRestatedBelow(end)
                    && liveRecords.directoryRecords(holes, 0, end).stream().map(catalog::directoryRecordAddress)
                            .allMatch(filled::contains)
                    && catalog.replicas().stream()
                            .flatMap(replica -> liveRecords.runs(replica, holes, 0, Long.MAX_VALUE).stream())
                            .allMatch(run -> filled.contains(run.address()));
        }

        @Override
        public void record(LogRecord record) throws IOException {
            boolean isSeal = record.kind() == LogRecord.Kind.BLOCK_SEAL;
            mayLackSeal &= !isSeal;
            if (record.address() >= end) {
                return;
            }
            if (isSeal) {
                seal = record.copy();
            } else if (isNeeded(record)) {
                keepSeal();
                segmentCompactor.add(record);
                if (record.kind().holdsEntries() && record.shard() != Shards.DIRECTORY
                        && record.address() <= catalog.garbageEstimator.lastSampleBelow(end)) {
                    keptBytes.merge(record.incarnation(), (long) record.length(), Long::sum);
                }
            }
        }

        private void keepSeal() throws IOException {
            if (seal != null) {
                segmentCompactor.add(seal);
                seal = null;
            }
        }

        private boolean isNeeded(LogRecord record) {
            StoredReplica replica = catalog.replica(record.shard());
            if (replica == null || replica.incarnation != record.incarnation()) {
                return !record.kind().diesWithReplica();
            }
            if (!record.kind().holdsEntries()) {
                return replica.trimmedIndex() == 0 || !isSuperseded(record, replica);
            }
            return liveRecords.holds(record);
        }

        /** Without trimming these are few beside the entries. With it they would be all that grows. */
        private static boolean isSuperseded(LogRecord record, StoredReplica replica) {
            return switch (record.kind()) {
                case PROMISE -> record.address() < replica.hardStateAt();
                case COMMIT -> record.number() <= replica.trimmedIndex();
                case BASE -> record.address() < replica.start().baseAt();
                default -> false;
            };
        }

        @Override
        public void unsealed(LogRecord entry) {
            holes.add(entry.address(), entry.address() + 1);
        }

        @Override
        public void hole(long from, long to) throws IOException {
            if (from >= end) {
                return;
            }
            holes.add(from, to);
            mayLackSeal = true;
            for (long address : files.patches().addresses(from, to)) {
                LogRecord patch = files.patches().find(address);
                if (patch != null) {
                    record(patch);
                    filled.add(address, address + 1);
                }
            }
        }
    }
}
