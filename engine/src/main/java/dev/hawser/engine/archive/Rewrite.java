package dev.hawser.engine.archive;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.BaseBuilder;
import dev.hawser.archive.shard.Volume;
import dev.hawser.archive.store.Draft;
import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.quorum.ArchiveStatement;
import java.util.ArrayDeque;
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
    private final ArrayDeque<Certified> todo = new ArrayDeque<>();
    private final Volume volume = new Volume();
    private boolean begun;
    /** The last that was written, so that a loss which it does not mend ends the job. */
    private Hash written = Hash.ZERO;
    /** How many of {@link Recut}'s guesses at the first volume to do have been wrong. */
    private int guesses;
    private @Nullable Making making;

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
            Certified owner = has(lost) ? null : owner();
            if (owner == null) {
                return false;
            }
            todo.push(owner);
        }
        if (todo.isEmpty()) {
            return has(lost);
        }
        try {
            return (making == null ? begin(statement()) : making.step()) ? null : false;
        } catch (StoreException failure) {
            Certified before = failure.missingName() == null || statement().previous().equals(written)
                    ? null
                    : todo.element().before(loop.store);
            if (before == null) {
                throw failure;
            }
            todo.push(before);
            making = null;
            guesses = 0;
            return null;
        }
    }

    private ArchiveStatement statement() {
        return todo.element().certificate().statement();
    }

    /** The certificate with which the lost object was written. */
    private @Nullable Certified owner() {
        Base base = unlessLost(() -> objects.base(newest.certificate().statement().base()));
        return base == null
                ? newest
                : newest.ofVolumeWith(loop.store, Stream.concat(base.index().stream(), base.heads().stream())
                        .filter(table -> objects.isBesideVolume(lost, table.root().object().attempt()))
                        .mapToLong(Table::lastIndex).findFirst().orElse(entry));
    }

    /** Returns false if this log does not give the volume. Another member's may. */
    private boolean begin(ArchiveStatement statement) {
        Base previous = statement.previous().equals(Hash.ZERO) ? null : objects.base(statement.previous());
        Base base = unlessLost(() -> objects.base(statement.base()));
        Draft draft = new Draft(objects.store());
        if (base != null && has(volumeName(base.attempt()))) {
            draft.keep(volumeName(base.attempt()),
                    objects.store().get(volumeName(base.attempt()), 0, base.volumeBytes()));
            making = new Making(previous, base.attempt(), base.volumeBytes(), draft);
            guesses = Recut.GUESSES;
            return true;
        }
        Recut recut = new Recut(loop, objects, previous == null ? 1 : previous.end().index() + 1, volume);
        if (base != null && Boolean.TRUE.equals(unlessLost(() -> recut.byIndex(base)))) {
            volume.upload(objects, base.attempt(), () -> {});
            if (lost.equals(volumeName(base.attempt()))) {
                finish();
            }
            return has(volumeName(base.attempt()));
        }
        if (!recut.byGuess(statement.end().index(), guesses++)) {
            return false;
        }
        long attempt = base == null ? volume.usualAttempt(statement.previous()) : base.attempt();
        byte[] bytes = volume.toBytes();
        draft.keep(volumeName(attempt), bytes);
        making = new Making(previous, attempt, bytes.length, draft);
        return true;
    }

    private void finish() {
        publisher.publish(todo.element().certificate());
        written = statement().base();
        todo.pop();
        making = null;
        guesses = 0;
    }

    /** Makes the base twice: first as a draft, to see its digest, and then in the store. */
    private final class Making {
        private final Supplier<BaseBuilder> builders;
        private final Draft draft;
        private BaseBuilder builder;

        Making(@Nullable Base previous, long attempt, int volumeBytes, Draft draft) {
            this.draft = draft;
            builders = () -> BaseBuilder.writing(new ShardObjects(draft, objects.cluster(), objects.shard()), previous,
                    attempt, volumeBytes, proofs::verifies, volume);
            builder = builders.get();
        }

        /** Returns false if no guess is left. */
        boolean step() {
            Base made = builder.step();
            if (made == null) {
                return true;
            } else if (!made.digest().equals(statement().base())) {
                making = null;
                return guesses < Recut.GUESSES;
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
