package dev.hawser.api;

import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A save of a position that holds only the places which have moved since the save before it.
 *
 * @param depth how many versions back the last whole cursor is
 */
public record PartialSave(int depth, int turn, int pagesInTurn, List<Cursor.Place> places) {
    /** So that one short read finds all that makes up a position. */
    public static final int MOST_DEPTH = 63;
    /** No cursor has this character. */
    private static final String MARK = "+";
    private static final int MOST_PLACES = 1 << 16;

    /** What takes one cursor to another of the same feed. */
    public static PartialSave between(Cursor from, Cursor to, int depth) {
        return new PartialSave(depth, to.turn(), to.pagesInTurn(), IntStream.range(0, to.width()).mapToObj(to::place)
                .filter(place -> !place.equals(from.place(place.slot()))).toList());
    }

    /** Null if the text is anything else, such as a whole cursor. */
    public static @Nullable PartialSave parse(String text) {
        try {
            return text.startsWith(MARK)
                    ? WireReader.whole(Base64.getUrlDecoder().decode(text.substring(MARK.length())), PartialSave::read)
                    : null;
        } catch (MalformedException | IllegalArgumentException e) {
            return null;
        }
    }

    /** 0 unless the text is a partial save. */
    public static int depthOf(String text) {
        PartialSave save = parse(text);
        return save == null ? 0 : save.depth;
    }

    /** Moves the cursor that the save before this one gave. Returns false, and does nothing, if it does not fit that. */
    public boolean applyTo(Cursor cursor) {
        if (turn >= cursor.width() || pagesInTurn > cursor.width()
                || places.stream().anyMatch(place -> place.slot() >= cursor.width())) {
            return false;
        }
        places.forEach(cursor::moveTo);
        cursor.turnTo(turn, pagesInTurn);
        return true;
    }

    public String text() {
        return MARK + Base64.getUrlEncoder().withoutPadding().encodeToString(new WireWriter().number(depth).number(turn)
                .number(pagesInTurn).list(places, Cursor.Place::write).toBytes());
    }

    private static PartialSave read(WireReader in) {
        int depth = in.smallNumber();
        WireReader.require(depth >= 1 && depth <= MOST_DEPTH, "too far from a whole cursor");
        return new PartialSave(depth, in.smallNumber(), in.smallNumber(), in.list(MOST_PLACES, Cursor.Place::read));
    }
}
