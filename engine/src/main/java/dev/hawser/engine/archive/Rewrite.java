package dev.hawser.engine.archive;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.shard.ArchivedLog.Piece;
import dev.hawser.archive.shard.BaseBuilder;
import dev.hawser.archive.shard.Volume;
import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.Draft;
import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.crypto.Hash;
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
final class Rewrite implements Supplier<@Nullable Boolean> {
    private final Loop loop;
    private final Proofs proofs;
    private final Publisher publisher;
    private final ShardObjects objects;
    private final Certified newest;
    private final String lost;
    private final long entry;
    /** The oldest first. */
    private final ArrayDeque<Target> todo = new ArrayDeque<>();
    private final Volume volume = new Volume();
    private boolean begun;
    /** Null if it is lost. Its index describes every volume. */
    private @Nullable Base newestBase;
    /** The last that was written, so that a loss which it does not mend ends the job. */
    private Hash written = Hash.ZERO;
    private @Nullable Making making;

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

    /** @param entry of the volume that was being read when the object was missed, or 0 */
    Rewrite(Loop loop, Proofs proofs, Publisher publisher, ShardObjects objects, Certified newest, String lost,
            long entry) {
        this.loop = loop;
        this.proofs = proofs;
        this.publisher = publisher;
        this.objects = objects;
        this.newest = newest;
        this.lost = lost;
        this.entry = entry;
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
            return (making == null ? begin(target) : making.step()) ? null : false;
        } catch (StoreException failure) {
            if (failure.missingName() == null || target.previous.equals(written) || target.previous.equals(Hash.ZERO)) {
                throw failure;
            }
            Certified before = target.certified == null ? null : target.certified.before(loop.store);
            todo.push(before == null ? Target.of(objects.base(target.previous)) : Target.of(before));
            making = null;
            return null;
        }
    }

    /** The base with which the lost object was written. */
    private @Nullable Target owner() {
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

    /** Returns false if this log does not give the volume. Another member's may. */
    private boolean begin(Target target) {
        Base previous = target.previous.equals(Hash.ZERO) ? null : objects.base(target.previous);
        Base base = unlessLost(() -> objects.base(target.base));
        long first = previous == null ? 1 : previous.end().index() + 1;
        List<Piece> pieces = Stream.of(newestBase, base).filter(Objects::nonNull)
                .map(each -> unlessLost(() -> piecesOf(each, first))).filter(Objects::nonNull).findFirst().orElse(null);
        Stretches log = new Stretches(loop.store, objects.cluster(), objects.shard(), target.end,
                base == null ? null : base.tip().seal());
        long attempt;
        byte[] bytes;
        if (pieces != null || base != null) {
            attempt = base != null
                    ? base.attempt()
                    : Objects.requireNonNull(pieces).getLast().page().object().attempt();
            PageRef last = pieces == null ? null : pieces.getLast().page();
            int size = last != null ? last.offset() + last.length() : Objects.requireNonNull(base).volumeBytes();
            bytes = unlessLost(() -> objects.store().get(volumeName(attempt), 0, size));
            if (bytes == null && !(pieces == null ? cut(log, first) : cut(log, first, pieces))) {
                return false;
            } else if (bytes == null && pieces != null && lost.equals(volumeName(attempt))) {
                volume.upload(objects, attempt, () -> {});
                finish();
                return true;
            }
        } else if (cut(log, first)) {
            attempt = volume.usualAttempt(target.previous);
            bytes = null;
        } else {
            return false;
        }
        making = new Making(previous, attempt, bytes == null ? volume.toBytes() : bytes);
        return true;
    }

    private List<Piece> piecesOf(Base base, long first) {
        PageReader pages = new PageReader(objects.shard(), objects, PageReader.cacheForScans(1));
        return new ArchivedLog(objects.cluster(), base, pages, pages).restOfVolume(first);
    }

    /** Returns whether this log gives the very bytes that an index describes. */
    private boolean cut(Stretches log, long first, List<Piece> pieces) {
        volume.clear();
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
    private boolean cut(Stretches log, long first) {
        volume.clear();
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
        making = null;
    }

    /** Makes the base twice: first as a draft, to see its digest, and then in the store. */
    private final class Making {
        private final Draft draft = new Draft(objects.store());
        private final Supplier<BaseBuilder> builders;
        private BaseBuilder builder;

        Making(@Nullable Base previous, long attempt, byte[] volumeBytes) {
            draft.keep(volumeName(attempt), volumeBytes);
            builders = () -> BaseBuilder.writing(new ShardObjects(draft, objects.cluster(), objects.shard()), previous,
                    attempt, volumeBytes.length, proofs::verifies, volume);
            builder = builders.get();
        }

        /** Returns false if it is another base. */
        boolean step() {
            Base made = builder.step();
            if (made == null) {
                return true;
            } else if (!made.digest().equals(todo.element().base)) {
                return false;
            } else if (draft.isApproved()) {
                finish();
            } else {
                draft.approve();
                builder = builders.get();
            }
            return true;
        }
    }

    private String volumeName(long attempt) {
        return objects.name(new ObjectId(attempt, 0));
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
