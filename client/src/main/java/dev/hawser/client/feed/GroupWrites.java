package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.PartialSave;
import dev.hawser.client.HawserException;
import dev.hawser.protocol.group.Roster;
import dev.hawser.protocol.group.SaveId;
import java.security.SecureRandom;

/** Writes one worker's saves. In a wide feed they hold only the places that it has moved, unless the roster changes. */
final class GroupWrites {
    /** Up to this width, a whole save is about a kilobyte. */
    private static final int NARROW = 64;
    private static final SecureRandom IDS = new SecureRandom();

    private final Positions positions;
    private final String name;
    /** A cluster that has yet to finish its upgrade refuses partial saves. They are tried again after so many whole ones. */
    private int wholeSavesDue;

    GroupWrites(Positions positions, String name) {
        this.positions = positions;
        this.name = name;
    }

    static long newWorkerId() {
        return IDS.nextLong() | 1;
    }

    /** Replaces {@code old}, whose cursor is {@code from}, and returns what the position then holds. */
    Positions.Held write(Positions.Held old, Cursor from, Cursor to, Roster roster, SaveId id) {
        long version = old.saved().version();
        String text = to.text();
        boolean mayBePartial = to.width() > NARROW && old.depth() < PartialSave.MOST_DEPTH && wholeSavesDue == 0
                && roster.equals(old.roster().savedBy(id.worker(), version + 1));
        if (mayBePartial && writePart(PartialSave.between(from, to, old.depth() + 1), id, version)) {
            return new Positions.Held(new Positions.Saved(text, version + 1), roster, id, old.depth() + 1);
        }
        wholeSavesDue = Math.max(0, wholeSavesDue - 1);
        return new Positions.Held(Positions.settle(positions.write(name, text, roster, id, version)), roster, id, 0);
    }

    private boolean writePart(PartialSave part, SaveId id, long version) {
        // A worker of an earlier release refuses such a place only in a whole cursor.
        if (part.places().stream().anyMatch(Cursor.Place::isRanked)) {
            return false;
        }
        try {
            Positions.settle(positions.write(name, part.text(), Roster.NONE, id, version));
            return true;
        } catch (HawserException refusal) {
            if (refusal.code() != ErrorCode.BAD_TOKEN) {
                throw refusal;
            }
            wholeSavesDue = PartialSave.MOST_DEPTH;
            return false;
        }
    }
}
