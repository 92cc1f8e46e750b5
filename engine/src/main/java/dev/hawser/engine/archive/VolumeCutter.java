package dev.hawser.engine.archive;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.BaseBuilder;
import dev.hawser.archive.shard.Recipe;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.StoredVolume;
import dev.hawser.archive.volume.TenantVolume;
import dev.hawser.archive.volume.Volume;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.directory.Build;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A leader's job: reads the next volume from its log, uploads it, and makes its base from what the store gives back. */
final class VolumeCutter implements Supplier<@Nullable Base> {
    private static final int STEP_BYTES = 256 << 10;

    private final Loop loop;
    private final Proofs proofs;
    private final ShardObjects objects;
    private final @Nullable ArchiveCertificate newest;
    private final long committed;
    private final long mostBytes;
    private final Runnable pause;
    private final VolumeBuffer buffer;
    private final int level;
    private final boolean nameIsSpoilt;
    private final long sweepsFrom;
    private final DamagedTables damaged;
    private final LostHeads lostHeads;
    private long next;
    private @Nullable Base previous;
    private @Nullable Volume volume;
    private @Nullable Long attempt;
    private @Nullable BaseBuilder builder;

    /**
     * @param nameIsSpoilt whether an earlier try may have left a bad upload under the volume's usual name
     * @param sweepsFrom the heads are swept if the volume reaches this entry
     */
    VolumeCutter(Loop loop, Runnable pause, VolumeBuffer buffer, Proofs proofs, ShardObjects objects,
            @Nullable ArchiveCertificate newest, long committed, long mostBytes, boolean nameIsSpoilt,
            long sweepsFrom, DamagedTables damaged, LostHeads lostHeads) {
        this.lostHeads = lostHeads;
        this.damaged = damaged;
        this.loop = loop;
        this.pause = pause;
        this.buffer = buffer;
        this.nameIsSpoilt = nameIsSpoilt;
        this.sweepsFrom = sweepsFrom;
        level = loop.directory.level();
        this.proofs = proofs;
        this.objects = WakefulStore.around(objects, loop.platform);
        this.newest = newest;
        this.committed = committed;
        this.mostBytes = mostBytes;
        next = newest == null ? 1 : newest.through() + 1;
    }

    @Override
    public @Nullable Base get() {
        if (builder != null) {
            return build(builder);
        }
        if (volume == null) {
            // First, so that no log is read for a store that is down.
            previous = newest == null ? null : objects.base(newest.statement().base());
            volume = Volume.empty(level >= Build.FOURTH_LEVEL || (previous != null && previous.isByTenant()), buffer);
        } else if (next <= committed && volume.weight() < mostBytes) {
            fill(volume);
        } else {
            uploadSome(volume);
        }
        return null;
    }

    /** Of the entries that it has read. */
    long weight() {
        return volume == null ? 0 : volume.weight();
    }

    private @Nullable Base build(BaseBuilder building) {
        try {
            Base base = building.step();
            if (base != null) {
                damaged.cutSucceeded();
                if (Recipe.of(base).unmergedThrough() > 0) {
                    loop.post(() -> loop.alarm(DamagedTables.ALARM));
                }
                if (!Recipe.of(base).lostHeads().isEmpty()) {
                    loop.post(() -> loop.alarm(LostHeads.ALARM));
                }
            }
            return base;
        } catch (StoreException failure) {
            if (failure.isDamage() && previous != null && building.oldestMerged() > 0) {
                damaged.mergeFailed(building.oldestMerged(), previous.index().size());
            }
            throw failure;
        }
    }

    private void uploadSome(Volume full) {
        boolean byTenant = full instanceof TenantVolume;
        boolean sweeps = byTenant && next > sweepsFrom;
        Recipe recipe = new Recipe(sweeps, level >= Build.FIFTH_LEVEL, damaged.unmergedThrough(sweeps),
                lostHeads.in(previous)).after(previous);
        if (attempt == null) {
            // The cluster that has taken this one's place may have purged these events.
            new StoreGate(new Catalog(objects.store(), loop.directory.eras().term()), loop.directory, proofs, _ -> {})
                    .requireNotReplaced();
            attempt = nameIsSpoilt
                    ? loop.platform.random().nextLong()
                    : recipe.attempt(full.usualAttempt(previous == null ? Hash.ZERO : previous.digest()));
        }
        StoredVolume stored = full.uploadSome(objects, attempt, pause);
        builder = stored == null
                ? null
                : BaseBuilder.writing(objects, previous, stored, recipe, proofs::verifies, buffer);
    }

    private void fill(Volume filling) {
        long until = Math.min(mostBytes, filling.weight() + STEP_BYTES);
        Stretches log = new Stretches(loop.store, loop.cluster(), objects.shard(), committed, null);
        while (next <= committed && filling.weight() < until) {
            long term = add(log, filling);
            // A member may have a run that goes on past the term's end. It could neither cut that at a base, nor start from it.
            Store.Slot after = next <= committed ? loop.store.slot(objects.shard(), next) : null;
            if (after != null && after.position().term() > term) {
                add(log, filling);
            }
        }
    }

    /** Returns the term of the stretch that it has added. */
    private long add(Stretches log, Volume filling) {
        Stretch stretch = log.from(next);
        if (stretch == null) {
            throw new DamagedException(objects.shard(), 0); // The replica has been dropped.
        }
        filling.add(stretch);
        next = stretch.end().index() + 1;
        return stretch.end().term();
    }
}
