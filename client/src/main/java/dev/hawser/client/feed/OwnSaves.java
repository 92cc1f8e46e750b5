package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.protocol.group.Roster;
import dev.hawser.protocol.group.SaveId;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one worker knows of the saves in its name, and so whether the events that it has handled are saved.
 *
 * <p>All that it handles between two of its saves has one batch number: the version of the first, plus one. Every save
 * {@linkplain SaveId names} the last batch that is saved, and one that saves none repeats the number before it. So
 * after a lost reply, or a late try of an older ticket, the worker's newest save gives the verdict.
 */
final class OwnSaves {
    private final Positions positions;
    private final String name;
    private final Function<Positions.Held, Cursor> cursorOf;

    private long wroteAt;
    private long savedBatch;
    private boolean unsaved;

    OwnSaves(Positions positions, String name, Function<Positions.Held, Cursor> cursorOf) {
        this.positions = positions;
        this.name = name;
        this.cursorOf = cursorOf;
    }

    /** Goes on from the worker's save at this version, or from none with 0. Had an earlier batch been lost, so would its id. */
    void startAt(long version) {
        wroteAt = version;
        savedBatch = version;
        unsaved = false;
    }

    /** The version of the worker's last save before the batch that it has now, or gets next. */
    long wroteAt() {
        return wroteAt;
    }

    void handled() {
        unsaved = true;
    }

    boolean hasUnsavedBatch() {
        return unsaved;
    }

    /** Whether another try has written in the worker's name without its batch, and so may have handed that batch's shards on. */
    boolean isOvertaken(long id, Roster roster) {
        return unsaved && roster.wroteAt(id) != wroteAt;
    }

    SaveId nextSave(long id, boolean withBatch) {
        return new SaveId(id, unsaved && withBatch ? wroteAt + 1 : savedBatch);
    }

    void wrote(Positions.Held save) {
        wroteAt = save.saved().version();
        savedBatch = save.id().batch();
        unsaved = false;
    }

    /** Learns of a save in the worker's name whose reply it never got. It changes nothing if it throws. */
    void catchUp(long id, Positions.Held newest, Cursor done) {
        Positions.Held save = newest.roster().has(id) ? unheard(id, newest) : unsaved ? lastOf(id, newest) : null;
        if (save == null) {
            return;
        }
        if (!unsaved || (save.id().namesBatch() ? save.id().batch() > wroteAt : reaches(id, save, done))) {
            wrote(save);
        } else {
            savedBatch = save.id().batch();
        }
    }

    private Positions.@Nullable Held unheard(long id, Positions.Held held) {
        long version = held.roster().wroteAt(id);
        return version == wroteAt ? null : version == held.saved().version() ? held : read(version);
    }

    /** For a worker that is out of the roster, which it may have left by a save of its own. */
    private Positions.@Nullable Held lastOf(long id, Positions.Held newest) {
        Positions.Held lastIn = positions.lastWith(name, id, wroteAt, newest.saved().version());
        if (lastIn == null) {
            return null;
        }
        Positions.Held firstOut = read(lastIn.saved().version() + 1);
        return firstOut.id().worker() == id ? firstOut : unheard(id, lastIn);
    }

    /**
     * For a ticket that a node of an earlier release has also been sent. Its save names no batch, but if it had this one,
     * it moved every shard that the worker held throughout. So a saved batch is never called unsaved.
     */
    private boolean reaches(long id, Positions.Held save, Cursor done) {
        if (save.saved().version() < wroteAt) {
            // A restore has put the position back.
            return false;
        }
        Roster first = read(wroteAt).roster();
        Roster last = read(save.saved().version() - 1).roster();
        Cursor saved = cursorOf.apply(save);
        return IntStream.range(0, done.width()).filter(slot -> first.owns(id, slot) && last.owns(id, slot))
                .noneMatch(slot -> saved.place(slot).isBefore(done.place(slot)));
    }

    private Positions.Held read(long version) {
        return Feeds.await(positions.read(name, version));
    }
}
