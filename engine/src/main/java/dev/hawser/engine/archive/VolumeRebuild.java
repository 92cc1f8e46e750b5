package dev.hawser.engine.archive;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.LastPurge;
import dev.hawser.archive.shard.BaseBuilder;
import dev.hawser.archive.shard.LogOrderReader;
import dev.hawser.archive.shard.LogOrderReader.Piece;
import dev.hawser.archive.shard.Recipe;
import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.Draft;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.LogOrderVolume;
import dev.hawser.archive.volume.StoredVolume;
import dev.hawser.archive.volume.Volume;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.storage.StoredBase;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a volume's objects again: the volume from this node's log, and its tables and base from that. If they need objects of
 * the volume before, and those are lost too, it begins there. Nothing is uploaded before it is known to have the certified
 * bytes, since any others would spoil the name. The result is whether the lost object is back.
 */
final class VolumeRebuild implements Supplier<@Nullable Boolean> {
    private final Loop loop;
    private final Proofs proofs;
    private final Publisher publisher;
    private final ShardObjects objects;
    private final LastPurge.Search purges;
    private final @Nullable Certified newest;
    private final String lost;
    private final long entry;
    private final @Nullable Hash reading;
    /** The oldest first. */
    private final ArrayDeque<Target> todo = new ArrayDeque<>();
    private final VolumeBuffer buffer = new VolumeBuffer();
    private boolean begun;
    /** Null if it is lost. Its index describes every volume. */
    private @Nullable Base newestBase;
    /** The last that was written, so that a loss which it does not mend ends the job. */
    private Hash written = Hash.ZERO;
    private @Nullable Making making;
    /** How many ways of making a lost base have given another. */
    private int wrongGuesses;

    /** @param certified null if this log no longer has its certificate */
    private record Target(Hash base, Hash previous, long end, @Nullable Certified certified) {
        static Target of(Certified certified) {
            ArchiveStatement statement = certified.certificate().statement();
            return new Target(statement.base(), statement.previous(), statement.end().index(), certified);
        }

        static Target of(Base base) {
            return new Target(base.digest(), base.previous(), base.end().index(), null);
        }
    }

    /**
     * @param entry of the volume that was being read when the object was missed, or 0
     * @param reading the certified base of that volume, if it is known
     */
    VolumeRebuild(Loop loop, Proofs proofs, Publisher publisher, ShardObjects objects, @Nullable Certified newest,
            String lost, long entry, @Nullable Hash reading) {
        this.loop = loop;
        this.proofs = proofs;
        this.publisher = publisher;
        this.objects = objects;
        purges = new LastPurge.Search(objects,
                new StoreGate(new Catalog(objects.store(), loop.directory.eras().term()), loop.directory, proofs,
                        _ -> {}),
                loop.directory.eras());
        this.newest = newest;
        this.lost = lost;
        this.entry = entry;
        this.reading = reading;
    }

    @Override
    public @Nullable Boolean get() {
        if (!begun) {
            begun = true;
            if (has(lost)) {
                return false;
            }
            // The volume of this replica's own base may be trimmed.
            StoredBase own = loop.store.trims().base(objects.shard());
            if (own != null && lost.equals(objects.baseName(own.base().digest()))) {
                objects.store().put(lost, Content.of(own.base().toBytes()));
                return has(lost);
            }
            byte[] heads = own == null ? null : ownHeads(own.base());
            if (heads != null) {
                objects.store().put(lost, Content.of(heads));
                return has(lost);
            }
            Target owner = owner();
            if (owner == null) {
                return false;
            }
            todo.push(owner);
        }
        Target target = todo.peek();
        if (target == null) {
            return has(lost);
        }
        try {
            if (making == null) {
                return begin(target) ? null : false;
            }
            making.step();
            return null;
        } catch (StoreException failure) {
            if (failure.missingName() == null || target.previous.equals(written) || target.previous.equals(Hash.ZERO)) {
                throw failure;
            }
            Certified before = target.certified == null ? null : target.certified.before(loop.store);
            todo.push(before == null ? Target.of(objects.base(target.previous)) : Target.of(before));
            making = null;
            wrongGuesses = 0;
            return null;
        }
    }

    /** The lost object, if this disk has it among the heads of a base that no purge has left behind. */
    private byte @Nullable [] ownHeads(Base own) {
        PageRef object = own.kept().stream().filter(each -> lost.equals(objects.name(each.object()))).findFirst()
                .orElse(null);
        return object == null || purgedThrough() > own.sweptThrough()
                ? null
                : loop.store.trims().kept(objects.shard(), object);
    }

    /** Throws if the cluster has gone on in a later era or at another place, whose purges this node cannot see. */
    private long purgedThrough() {
        purges.gate().requireCurrent();
        return Math.max(loop.store.rulings(objects.shard()).purgedThrough(PurgeRecord.Stage.BEGUN),
                purges.mayHaveReached());
    }

    /** The base with which the lost object was written. */
    private @Nullable Target owner() {
        Hash lostBase = objects.parseBase(lost);
        if (reading != null && lostBase == null) {
            return Target.of(objects.base(reading));
        }
        for (Certified each = newest; reading != null && each != null; each = each.before(loop.store)) {
            if (each.certificate().statement().base().equals(lostBase)) {
                return Target.of(each);
            }
        }
        return newest == null ? null : ownerUnder(newest);
    }

    private @Nullable Target ownerUnder(Certified newest) {
        Base base = unlessLost(() -> objects.base(newest.certificate().statement().base()));
        newestBase = base;
        if (base == null) {
            return Target.of(newest);
        }
        // Readers go by the replica's own base, whose tables may since have been merged away.
        StoredBase own = loop.store.trims().base(objects.shard());
        Table table = Stream.concat(Stream.of(base), Stream.ofNullable(own).map(StoredBase::base))
                .flatMap(each -> Stream.concat(each.index().stream(), each.heads().stream()))
                .filter(each -> objects.isBesideVolume(lost, each.root().object().attempt())).findFirst().orElse(null);
        Certified certified = newest.ofVolumeWith(loop.store, table == null ? entry : table.lastIndex());
        if (certified != null || table == null) {
            return certified == null ? null : Target.of(certified);
        }
        // Its entries are trimmed, but a table follows from the volume that is in the store.
        while (base.end().index() > table.lastIndex()) {
            base = objects.base(base.previous());
        }
        return Target.of(base);
    }

    /** Returns false if this log does not give the volume, which another member's may, or if that could undo a purge. */
    private boolean begin(Target target) {
        if (purgedThrough() >= target.end) {
            return false;
        }
        Base previous = target.previous.equals(Hash.ZERO) ? null : objects.base(target.previous);
        Base base = unlessLost(() -> objects.base(target.base));
        long first = previous == null ? 1 : previous.end().index() + 1;
        Stretches log = new Stretches(loop.store, objects.cluster(), objects.shard(), target.end,
                base == null ? null : base.tip().seal());
        List<Guess> guesses = base == null ? Guess.after(previous) : List.of(Guess.of(base));
        if (wrongGuesses >= guesses.size()) {
            return false;
        }
        Guess guess = guesses.get(wrongGuesses);
        Draft draft = new Draft(objects.store());
        StoredVolume stored = guess.byTenant()
                ? draftByTenant(target, base, guess.recipe(), log, first, draft)
                : draftInLogOrder(target, base, log, first, draft);
        if (stored != null && draft.isApproved()) {
            finish();
        } else if (stored != null) {
            making = new Making(previous, stored, draft, guess.recipe());
        }
        return stored != null;
    }

    /** Returns null if it cannot. It approves the draft if that has the lost object, and is known to be right. */
    private @Nullable StoredVolume draftByTenant(Target target, @Nullable Base base, Recipe recipe, Stretches log,
            long first,
            Draft draft) {
        StoredVolume certified = base == null ? null : StoredVolume.of(base);
        List<PageRef> missing = certified == null
                ? List.of()
                : certified.objects().stream().filter(object -> !has(objects.name(object.object()))).toList();
        if (certified != null && missing.isEmpty()) {
            return certified;
        }
        Volume volume = Volume.empty(true, buffer);
        // A log that ends inside the volume may still have all the events of the missing objects.
        if (!cut(log, first, volume) && (certified == null || log.from(first) == null)) {
            return null;
        } else if (certified == null) {
            return volume.upload(keptIn(draft), recipe.attempt(volume.usualAttempt(target.previous)));
        } else if (!volume.upload(keptIn(draft), certified.attempt()).objects().containsAll(missing)) {
            return null;
        }
        draft.kept().objects().keySet()
                .retainAll(missing.stream().map(object -> objects.name(object.object())).toList());
        if (draft.kept().objects().containsKey(lost)) {
            draft.approve();
        }
        return certified;
    }

    /** The same for the earlier layout. */
    private @Nullable StoredVolume draftInLogOrder(Target target, @Nullable Base base, Stretches log, long first,
            Draft draft) {
        List<Piece> pieces = Stream.of(newestBase, base).filter(each -> each != null && first <= each.logOrderThrough())
                .map(each -> unlessLost(() -> piecesOf(Objects.requireNonNull(each), first))).filter(Objects::nonNull)
                .findFirst().orElse(null);
        PageRef last = pieces == null ? null : pieces.getLast().page();
        StoredVolume certified = base != null
                ? StoredVolume.of(base)
                : last == null ? null : StoredVolume.inLogOrder(last.object().attempt(), last.end());
        if (certified != null && has(objects.name(certified.id()))) {
            return certified;
        }
        LogOrderVolume volume = new LogOrderVolume(buffer);
        if (!(pieces == null ? cut(log, first, volume) : cut(log, first, pieces, volume))) {
            return null;
        }
        StoredVolume stored = volume.upload(keptIn(draft),
                certified == null ? volume.usualAttempt(target.previous) : certified.attempt());
        if (pieces != null && lost.equals(objects.name(stored.id()))) {
            draft.approve();
        }
        return stored;
    }

    private ShardObjects keptIn(Draft draft) {
        return new ShardObjects(draft.kept(), objects.cluster(), objects.shard());
    }

    private List<Piece> piecesOf(Base base, long first) {
        PageReader pages = new PageReader(objects.shard(), objects, PageReader.cacheForScans(1));
        return new LogOrderReader(objects.cluster(), base, pages, pages, Coverage.NONE).restOfVolume(first);
    }

    /** Returns whether this log gives the very bytes that an index describes. */
    private static boolean cut(Stretches log, long first, List<Piece> pieces, LogOrderVolume volume) {
        long next = first;
        for (Piece piece : pieces) {
            Stretch stretch = log.forms(next, piece.last()).stream().filter(form -> volume.isPage(form, piece.page()))
                    .findFirst().orElse(null);
            if (stretch == null) {
                return false;
            }
            volume.add(stretch);
            next = piece.last() + 1;
        }
        return true;
    }

    /** Without an index, only the base that follows shows whether it is right. Returns false if this log lacks the entries. */
    private static boolean cut(Stretches log, long first, Volume volume) {
        for (long next = first; next <= log.last();) {
            Stretch stretch = log.from(next);
            if (stretch == null) {
                return false;
            }
            volume.add(stretch);
            next = stretch.end().index() + 1;
        }
        return true;
    }

    private void finish() {
        Target done = todo.pop();
        if (done.certified != null) {
            publisher.publish(done.certified.certificate());
        }
        written = done.base;
        wrongGuesses = 0;
        making = null;
    }

    /** Makes the base twice: first as a draft, to see its digest, and then in the store. */
    private final class Making {
        private final Draft draft;
        private final Supplier<BaseBuilder> builders;
        private BaseBuilder builder;

        Making(@Nullable Base previous, StoredVolume volume, Draft draft, Recipe recipe) {
            this.draft = draft;
            builders = () -> BaseBuilder.writing(new ShardObjects(draft, objects.cluster(), objects.shard()), previous,
                    volume, recipe, proofs::verifies, buffer);
            builder = builders.get();
        }

        void step() {
            Base made = builder.step();
            if (made == null) {
                return;
            }
            if (!made.digest().equals(todo.element().base)) {
                making = null;
                wrongGuesses++;
            } else if (draft.isApproved()) {
                finish();
            } else {
                draft.approve();
                builder = builders.get();
            }
        }
    }

    private boolean has(String name) {
        return unlessLost(() -> objects.store().get(name, 0, 1)) != null;
    }

    private static <T> @Nullable T unlessLost(Supplier<T> read) {
        try {
            return read.get();
        } catch (StoreException failure) {
            if (failure.missingName() == null) {
                throw failure;
            }
            return null;
        }
    }
}
