package dev.hawser.storage.catalog;

import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.index.Backlog;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.index.IndexBackfill;
import dev.hawser.storage.index.IndexFiles;
import dev.hawser.storage.index.LiveRows;
import dev.hawser.storage.index.Memtable;
import dev.hawser.storage.index.TableLayout;
import dev.hawser.storage.log.LogFiles;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the index's files and the snapshot in step with the log. The recorder hands over; one task does the I/O. */
public final class Indexer {
    /** There is no image for a memtable that filled during a replay. */
    private record Frozen(Memtable memtable, Catalog.@Nullable Image image) {}

    public final Index index;
    private final Disk disk;
    private final LogFiles log;
    private final IndexFiles files;
    private final int memtableRows;
    private final Queue<Frozen> frozen = new ConcurrentLinkedQueue<>();
    /** The moment that the index files add up to, if any. */
    private Catalog.@Nullable Image covered;
    private boolean manifestIsStale;
    private List<TableLayout> manifestTables = List.of();
    private LiveRows liveRows = new LiveRows(0, Backlog.NONE);
    private volatile long manifestAddress;
    private volatile boolean writing;
    private volatile Residue.Image savedResidue = Residue.Image.UNKNOWN;
    /** Null once the index has no backlog. */
    private @Nullable IndexBackfill backfill;

    public Indexer(Disk disk, LogFiles log, DiskState state, StoreSettings settings) {
        this.disk = disk;
        this.log = log;
        memtableRows = settings.memtableEvents();
        index = new Index(log.identity().secret(), settings);
        files = new IndexFiles(disk, state, index, log.identity().secret(), settings);
    }

    public void load(Manifest manifest, long checkBytes) throws IOException {
        files.load(manifest.tables(), manifest.backlog(), checkBytes);
        covered = manifest.catalog();
        backfill = manifest.backlog().ranges().isEmpty() ? null : new IndexBackfill(index, files, memtableRows);
        adopt(manifest);
    }

    private void adopt(Manifest manifest) {
        manifestTables = manifest.tables();
        liveRows = manifest.catalog().liveRows(manifest.backlog());
        savedResidue = manifest.catalog().residue();
        manifestAddress = manifest.catalog().address();
    }

    /** Starts a new memtable. {@code image} is the catalog as of the last row of the old one. */
    public void freeze(@Nullable BatchSummary next, Catalog.@Nullable Image image) {
        frozen.add(new Frozen(index.freeze(next), image));
    }

    public boolean hasFrozen() {
        return !frozen.isEmpty();
    }

    /** Whether the oldest frozen memtable is yet to be begun, which the next sync may allow. */
    private boolean awaitsSync() {
        return hasFrozen() && !writing;
    }

    public Residue.Image savedResidue() {
        return savedResidue;
    }

    /** A restart replays nothing below this. */
    public long manifestAddress() {
        return manifestAddress;
    }

    /** Returns whether it did anything. A snapshot must not describe records that a crash could still lose. */
    public boolean persistStep(long synced) throws IOException {
        if (manifestIsStale && covered != null) {
            Manifest manifest = new Manifest(covered, files.layouts(), log.inventory(covered.address()),
                    index.backlog());
            manifest.save(disk, log.identity());
            manifestIsStale = false;
            adopt(manifest);
            files.deleteAllBut(manifestTables);
            return true;
        }
        Frozen oldest = frozen.peek();
        if (oldest == null || (oldest.image != null && oldest.image.address() > synced)) {
            return false;
        }
        writing = true;
        if (files.stepWrite(oldest.memtable)) {
            writing = false;
            frozen.remove();
            covered = oldest.image;
            manifestIsStale = true;
        }
        return true;
    }

    /** Returns whether it did anything. */
    public boolean mergeStep() throws IOException {
        if (!files.planMerges(liveRows)) {
            return false;
        }
        if (files.stepMerge()) {
            manifestIsStale = true;
            files.deleteAllBut(manifestTables);
        }
        return true;
    }

    /**
     * Begins to rid the files of what the snapshot has as dead, since rows have the times at which events occurred. Returns false if it
     * cannot yet: the backlog's rows may be of entries that have been trimmed since they were read.
     */
    public boolean beginWipe() {
        if (backfill == null) {
            files.rewriteKeys();
        }
        return backfill == null;
    }

    /** Whether the files from before that have all been deleted. */
    public boolean isWiped() {
        return Stream.concat(manifestTables.stream(), files.layouts().stream()).noneMatch(files::isStale);
    }

    /** Returns whether it did anything. */
    public boolean residentStep() {
        return files.stepResident();
    }

    /** Returns whether it did anything. */
    public boolean backfillStep(IndexBackfill.Reader entries) throws IOException {
        IndexBackfill work = backfill;
        if (work != null && work.step(entries)) {
            backfill = index.backlog().ranges().isEmpty() ? null : work;
            manifestIsStale = true;
        }
        return work != null;
    }

    /** Whether a memtable's file is yet to be begun, or has fallen behind the rows that are added. From any thread. */
    public boolean writeIsLate() {
        return awaitsSync() || index.isLate() || files.writeIsLate();
    }

    public boolean mergeIsLate() {
        return files.mergeIsLate();
    }

    public void close() throws IOException {
        files.close();
    }
}
