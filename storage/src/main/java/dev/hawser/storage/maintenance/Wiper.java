package dev.hawser.storage.maintenance;

import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.Indexer;
import dev.hawser.storage.catalog.Residue;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.disk.DataFile;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.log.LogVisitor;
import dev.hawser.storage.log.ReadWindow;
import dev.hawser.storage.log.Segment;
import dev.hawser.storage.log.SegmentReader;
import dev.hawser.storage.recovery.Recovery;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rids the log's files of some shards' dead entries: trimmed ones, replaced runs, and those of dropped replicas. Nothing says where
 * they are, so it reads every segment. It hands one that has any to the {@link Compactor}, and reads the result too. Last, it
 * has the index written again.
 */
public final class Wiper {
    /**
     * @param end the base of the segment that was begun for it
     * @param present gathers the shards that have a replica, or an entry in the log
     */
    private record Wipe(Set<Integer> shards, long end, Set<Integer> present) {}

    private final Disk disk;
    private final LogFiles files;
    private final Log log;
    private final Catalog catalog;
    private final Indexer indexer;
    private final LiveRecords live;
    private final StoreSettings settings;
    private final Mender mender;
    private final AtomicBoolean wantsManifest = new AtomicBoolean();
    private volatile @Nullable Wipe wipe;
    private volatile long cleanTo;

    // Only the steps use these.
    private @Nullable ReadWindow window;
    private @Nullable Search search;
    private boolean isAtIndex;
    private boolean isSaving;

    Wiper(Disk disk, LogFiles files, Log log, Recovery recovered, StoreSettings settings, Mender mender) {
        this.disk = disk;
        this.files = files;
        this.log = log;
        this.settings = settings;
        this.mender = mender;
        catalog = recovered.catalog();
        indexer = recovered.indexer();
        live = new LiveRecords(catalog, indexer.index);
    }

    public boolean isIdle() {
        return wipe == null;
    }

    /** For the loop, while it is idle. A manifest past {@code end} must follow. */
    public void begin(Set<Integer> shards, long end) {
        for (int shard : shards) {
            StoredReplica replica = catalog.replica(shard);
            catalog.residue.beginWipe(shard, replica == null ? Residue.ALL : replica.trimmedIndex());
        }
        cleanTo = 0;
        wipe = new Wipe(Set.copyOf(shards), end,
                catalog.replicas().stream().map(replica -> replica.shard)
                        .collect(Collectors.toCollection(HashSet::new)));
    }

    /** It says no more than a restart would. */
    public long goneThrough(int shard) {
        return Math.min(catalog.residue.goneThrough(shard), indexer.savedResidue().goneThrough(shard));
    }

    public long bytesLeft() {
        Wipe current = wipe;
        return current == null
                ? 0
                : files.inventory(current.end).stream().filter(each -> each.base() >= cleanTo)
                        .mapToLong(Segment::fileBytes).sum();
    }

    public boolean takeManifestRequest() {
        return wantsManifest.getAndSet(false);
    }

    @Nullable
    Segment nextToRewrite() {
        return search != null && search.found && search.isCurrent() && !mender.hasDamage() ? search.segment : null;
    }

    /** Returns whether it did anything. */
    boolean step() throws IOException {
        Wipe current = wipe;
        if (current == null || indexer.manifestAddress() <= current.end) {
            return false;
        } else if (cleanTo >= current.end) {
            return finish(current);
        }
        Segment segment = files.segmentAt(cleanTo);
        if (segment == null || mender.hasDamage()) {
            search = null;
            return false;
        }
        if (search == null || !search.isCurrent()) {
            search = new Search(segment, current);
        }
        return search.step();
    }

    private boolean finish(Wipe done) throws IOException {
        if (!isAtIndex) {
            isAtIndex = indexer.beginWipe();
            return isAtIndex;
        } else if (!isSaving && !indexer.isWiped()) {
            return false;
        }
        if (!isSaving) {
            disk.delete(DataFile.SHELF.names);
            disk.syncFolder();
            catalog.residue.endWipe(done.present);
            wantsManifest.set(true);
            isSaving = true;
            return true;
        }
        if (done.shards.stream().allMatch(shard -> goneThrough(shard) == catalog.residue.goneThrough(shard))) {
            isAtIndex = false;
            isSaving = false;
            wipe = null;
        }
        return false;
    }

    private final class Search implements LogVisitor {
        final Segment segment;
        private final Wipe of;
        private final SegmentReader reader;
        boolean found;

        Search(Segment segment, Wipe of) throws IOException {
            this.segment = segment;
            this.of = of;
            if (window == null) {
                window = new ReadWindow(disk, Background.stepBytes(settings));
            }
            reader = SegmentReader.open(files, segment, segment.base(), log.synced(), window);
            found = files.mayHaveTornEnd(segment);
        }

        boolean isCurrent() {
            return segment.equals(files.segmentAt(cleanTo));
        }

        boolean step() throws IOException {
            if (found) {
                return false;
            }
            long start = reader.position();
            boolean more = true;
            while (more && !found && reader.position() - start < Background.stepBytes(settings)) {
                more = reader.advance(this);
            }
            if (!more && !found && !mender.hasDamage()) {
                cleanTo = files.nextBase(segment.base());
                search = null;
            }
            return true;
        }

        @Override
        public void record(LogRecord record) {
            if (record.kind().holdsEntries()) {
                of.present.add(record.shard());
                found |= of.shards.contains(record.shard()) && !live.holds(record);
            }
        }

        @Override
        public void hole(long from, long to) {
            mender.found(from, to);
        }
    }
}
