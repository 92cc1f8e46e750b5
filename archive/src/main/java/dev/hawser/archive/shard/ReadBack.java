package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.table.TableCheck;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.TenantLayout;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Coverage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches every byte that was written with some volumes, and checks its hash. That includes tables which later ones have taken in,
 * since a restore checks each volume by making its base again.
 */
public final class ReadBack {
    private static final int CACHE_BYTES = 2 << 20;

    private final ShardObjects objects;
    private final Hash newest;
    private final long after;
    private final long through;
    private final VolumeBuffer buffer;
    /** With a cache of its own, since a page that was read long ago proves nothing of the store. */
    private final PageReader pages;
    /** Each returns whether it is done. */
    private final ArrayDeque<BooleanSupplier> steps = new ArrayDeque<>();
    /** The one that is being read, unless as a {@link PurgedVolume}. */
    private @Nullable Base asWritten;
    private Hash reached;
    private boolean isBetweenVolumes;

    /**
     * Of the volumes with the entries after one index and through another, the last first.
     *
     * @param base of the last of them, or a later one
     * @param newest a certified base at or after that. Nothing else proves what a purge may have taken.
     */
    public ReadBack(ShardObjects objects, Hash base, long after, long through, Hash newest, VolumeBuffer buffer) {
        this.newest = newest;
        this.objects = objects;
        this.after = after;
        this.through = through;
        reached = base;
        this.buffer = buffer;
        pages = new PageReader(objects.shard(), objects, new PageCache(CACHE_BYTES));
        then(() -> plan(objects.base(base)));
    }

    /** Returns whether all has been read. Throws {@link StoreException} if the replicas' copies must stay. */
    public boolean step() {
        isBetweenVolumes = false;
        try {
            if (steps.element().getAsBoolean()) {
                steps.remove();
            }
            return steps.isEmpty();
        } catch (StoreException failure) {
            if (failure.kind() == StoreException.Kind.MISSING && asWritten != null && planAsPurged(asWritten)) {
                return steps.isEmpty();
            }
            throw failure.kind() != StoreException.Kind.WRONG
                    ? failure
                    : new StoreException(failure.kind(), failure.getMessage()
                            + "; this node keeps its copy, and writes the object again if you move it out of the archive");
        }
    }

    /** The base from which another reading can go on. */
    public Hash reached() {
        return reached;
    }

    /** Whether nothing of that volume has been read yet. */
    public boolean isBetweenVolumes() {
        return isBetweenVolumes;
    }

    private void then(Runnable step) {
        steps.add(() -> {
            step.run();
            return true;
        });
    }

    private void plan(Base base) {
        Base before = ArchiveAudit.before(objects, base);
        TenantLayout layout = base.layout();
        reached = base.digest();
        long firstEntry = ArchiveAudit.firstAfter(before);
        isBetweenVolumes = true;
        asWritten = base;
        if (firstEntry > through) {
            asWritten = null;
        } else if (layout == null) {
            planInLogOrder(base, firstEntry);
        } else {
            List<PageRef> left = new ArrayList<>(layout.objects());
            steps.add(() -> readSome(left, layout));
        }
        thenRead(before);
    }

    /** Returns false if no purge can have been over it. */
    private boolean planAsPurged(Base base) {
        Base known = objects.base(newest);
        if (base.end().index() > known.sweptThrough()) {
            return false;
        }
        Base before = ArchiveAudit.before(objects, base);
        List<Runnable> checks = PurgedVolume.checks(objects, base, ArchiveAudit.firstAfter(before), known,
                (_, _) -> true);
        asWritten = null;
        steps.clear();
        checks.forEach(this::then);
        thenRead(before);
        return true;
    }

    private void thenRead(@Nullable Base before) {
        if (before != null && before.end().index() > after) {
            then(() -> plan(before));
        }
    }

    private boolean readSome(List<PageRef> left, TenantLayout layout) {
        left.subList(0, buffer.fetchSome(objects, left, layout.owners().size()).size()).clear();
        return left.isEmpty();
    }

    /** Such a base does not list its objects, so they are reached through its index. */
    private void planInLogOrder(Base base, long first) {
        LogOrderReader volume = new LogOrderReader(objects.cluster(), base, pages, pages, Coverage.NONE);
        then(() -> objects.requirePages(volume.restOfVolume(first).stream().map(LogOrderReader.Piece::page).toList()));
        then(() -> volume.requireSlots(first, base.end().index()));
        Stream.concat(base.index().stream(), base.heads().stream())
                .filter(table -> table.lastIndex() == base.end().index())
                .forEach(table -> steps.add(new TableCheck(pages, table)::step));
    }
}
