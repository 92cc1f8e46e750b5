package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageWriter;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.table.TableKind;
import dev.hawser.archive.table.TableUpdate;
import dev.hawser.archive.volume.StoredVolume;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.LongMerge;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.archive.TenantLayout;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.wire.MalformedException;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the base that follows from the one before and a volume, which it fetches. The leader uploads what it makes, and
 * everyone finds each object in the store, byte for byte. So whoever gets a base from this has checked all that is new
 * in it. It works in short steps, which may throw {@link StoreException}; it is then of no more use. Its buffer is overwritten.
 */
public final class BaseBuilder {
    private static final TableKind INDEX = new TableKind(8, false, false, Keys::isFiltered, Keys::combine);
    private static final TableKind HEADS = new TableKind(4, true, false, Keys::isFiltered, Keys::combine);
    /** About 3 GB, which holds up its shard's certificates for minutes. */
    private static final TableUpdate.Pace AT_ONCE = new TableUpdate.Pace(128L << 20, false);
    /** About a second's work, and over twenty times the rows of a volume, so that merges keep up. */
    private static final TableUpdate.Pace IN_PARTS = new TableUpdate.Pace(4 << 20, true);

    private final ShardObjects objects;
    private final @Nullable Base previous;
    private final StoredVolume volume;
    private final PageWriter pages;
    private final VolumeRows rows;
    private final long sweptBefore;
    private final Recipe recipe;
    /** Returns whether the volume has been read. Null from then on. */
    private @Nullable BooleanSupplier scan;
    private @Nullable TableUpdate index;
    private boolean indexIsDone;
    private @Nullable TableUpdate heads;
    private @Nullable IdSweep sweep;
    /** Null unless this sweep is the one that writes the index anew. */
    private @Nullable EarlierRows earlier;
    /** Null unless heads are lost. */
    private final @Nullable HeadsReplay replay;

    private BaseBuilder(ShardObjects objects, @Nullable Base previous, StoredVolume volume, Recipe wanted,
            BiPredicate<Seal, Hash> verifies, boolean uploads, VolumeBuffer buffer) {
        if (previous != null && previous.isByTenant() && !volume.isByTenant()) {
            throw StoreException.wrong(objects.name(volume.id()),
                    "it is in an earlier format than the volume before it");
        }
        this.objects = objects;
        this.previous = previous;
        this.volume = volume;
        recipe = volume.isByTenant() ? wanted.after(previous) : new Recipe(false, false);
        sweptBefore = previous == null ? 0 : previous.sweptThrough();
        pages = new PageWriter(objects, new ObjectId(volume.attempt(), Math.max(1, volume.objects().size())), uploads,
                buffer.tables);
        rows = new VolumeRows(objects, previous, recipe.isOfFifthLevel(), verifies, buffer);
        replay = previous == null || recipe.lostHeads().isEmpty()
                ? null
                : new HeadsReplay(objects, previous, recipe.lostHeads(), rows);
        scan = volume.isByTenant()
                ? new TenantScan(objects, volume, rows, buffer)::step
                : new LogOrderScan(objects, volume, rows, pages, buffer)::step;
    }

    /** For the leader that has uploaded the volume. */
    public static BaseBuilder writing(ShardObjects objects, @Nullable Base previous, StoredVolume volume, Recipe recipe,
            BiPredicate<Seal, Hash> verifies, VolumeBuffer buffer) {
        return new BaseBuilder(objects, previous, volume, recipe, verifies, true, buffer);
    }

    /** Takes only the recipe, and where the volume lies, from {@code claimed}. The caller compares the result with it. */
    public static BaseBuilder checking(ShardObjects objects, @Nullable Base previous, Base claimed,
            BiPredicate<Seal, Hash> verifies, VolumeBuffer buffer) {
        return new BaseBuilder(objects, previous, StoredVolume.of(claimed), Recipe.of(claimed), verifies, false,
                buffer);
    }

    /** Returns the base once it is complete. */
    public @Nullable Base step() {
        if (index == null) {
            readSome();
        } else if (heads == null) {
            indexIsDone = index.step() && (earlier == null || earlier.addNames());
            heads = indexIsDone ? beginHeads(previous == null ? List.of() : previous.heads()) : null;
        } else if (heads.step()) {
            return finish(index, heads.tables());
        }
        return null;
    }

    /** While the index is being merged, the last entry of the oldest table that is read. Otherwise 0. */
    public long oldestMerged() {
        return index == null || indexIsDone ? 0 : index.oldestInput();
    }

    /** Takes all its steps. */
    public Base build() {
        Base made = null;
        while (made == null) {
            made = step();
        }
        return made;
    }

    private void readSome() {
        try {
            if (!Objects.requireNonNull(scan).getAsBoolean()) {
                return;
            }
        } catch (MalformedException e) {
            throw StoreException.wrong(objects.name(volume.id()), Objects.requireNonNull(e.getMessage()));
        }
        if (rows.control == null) {
            throw StoreException.wrong(objects.name(volume.id()), "its log does not begin with a term");
        }
        scan = null;
        if (previous != null && recipe.blurs(previous.exactThrough(), rows.rulings)) {
            earlier = new EarlierRows(objects, previous, rows);
            index = TableUpdate.ofAll(INDEX, previous.index(), List.of(), rows.index(), rows.end.index(), pages,
                    earlier::blurred);
            return;
        }
        TenantLayout before = previous == null ? null : previous.layout();
        index = update(INDEX, volume.isByTenant() ? IN_PARTS : AT_ONCE, previous == null ? List.of() : previous.index(),
                before == null ? List.of() : before.merges(), rows.index());
    }

    /** Returns null if it needs another step. */
    private @Nullable TableUpdate beginHeads(List<Table> before) {
        if (replay != null && !replay.step()) {
            return null;
        } else if (earlier == null && replay == null
                && (!recipe.sweeps() || rows.rulings.lastRemoval() <= sweptBefore)) {
            return update(HEADS, AT_ONCE, before, List.of(), rows.heads());
        } else if (sweep == null) {
            sweep = new IdSweep(pages.reader(), before, recipe.lostHeads(), rows.heads(), rows.rulings, sweptBefore);
        }
        UnaryOperator<Row> clean = sweep::clean;
        return sweep.step()
                ? TableUpdate.ofAll(HEADS, before, recipe.lostHeads(), rows.heads(), rows.end.index(), pages,
                        earlier == null ? clean : clean.andThen(earlier::blurred)::apply)
                : null;
    }

    private TableUpdate update(TableKind kind, TableUpdate.Pace pace, List<Table> tables, List<LongMerge> merges,
            List<Row> added) {
        return new TableUpdate(volume.isByTenant() ? kind : kind.asEarly(), pace, tables, merges,
                kind.equals(INDEX) ? recipe.unmergedThrough() : 0, added,
                rows.end.index(), pages);
    }

    private Base finish(TableUpdate updated, List<Table> headTables) {
        Base.Totals before = previous == null ? Base.Totals.NONE : previous.totals();
        long bytes = volume.bytes() + pages.written().stream().mapToLong(PageRef::length).sum();
        long exactThrough = previous == null || earlier != null || !recipe.isOfFifthLevel()
                ? 0
                : previous.exactThrough();
        long blurredAt = earlier != null ? rows.end.index() : previous == null ? 0 : previous.blurredAt();
        TenantLayout layout = !volume.isByTenant()
                ? null
                : new TenantLayout(previous == null ? 0 : previous.logOrderThrough(),
                        Stream.concat(volume.objects().stream(), pages.written().stream()).toList(), volume.owners(),
                        updated.longMerges(), sweep == null ? sweptBefore : rows.end.index(), recipe.isOfFifthLevel(),
                        recipe.unmergedThrough(), exactThrough, blurredAt,
                        replay == null ? List.of() : recipe.lostHeads());
        Base base = new Base(objects.shard(), previous == null ? Hash.ZERO : previous.digest(), volume.attempt(),
                volume.bytes(), rows.end, Objects.requireNonNull(rows.tip), Objects.requireNonNull(rows.control),
                new Base.Totals(before.volumes() + 1, before.events() + rows.events, before.bytes() + bytes,
                        rows.timeMillis),
                updated.tables(), headTables, layout, rows.rulings);
        byte[] encoded = base.toBytes();
        pages.settle(objects.baseName(Base.digest(encoded)), encoded, encoded.length);
        return base;
    }
}
