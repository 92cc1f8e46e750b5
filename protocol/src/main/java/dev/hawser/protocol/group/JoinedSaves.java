package dev.hawser.protocol.group;

import dev.hawser.api.Cursor;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.PartialSave;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes of a {@link PartialSave} the whole save that its worker would have written in its place. */
public final class JoinedSaves {
    /** The partial save's depth follows. No stored save has such a type. */
    private static final String TYPE_PREFIX = Limits.POSITION_TYPE + "+";

    private JoinedSaves() {}

    /** Every release loads a position by such a read, so a node answers it with a whole save. Others get what is stored. */
    public static boolean isAskedBy(Request.Read read) {
        return read.backward() && read.limit() == 1 && read.stream().startsWith(Limits.POSITION_PREFIX);
    }

    /**
     * Returns null if the saves do not fit together.
     *
     * @param chain newest first, back to one that is whole or joined
     */
    public static @Nullable StoredEvent join(List<StoredEvent> chain, Cursor.Feed likely) {
        StoredEvent newest = chain.get(0);
        if (chain.size() == 1) {
            return newest;
        }
        Event whole = chain.get(chain.size() - 1).event();
        Cursor cursor = Cursor.decodePosition(whole.text(), likely);
        if (cursor == null) {
            return null;
        }
        Roster roster = Roster.decode(whole.metadata());
        int depth = depthOf(whole);
        for (int i = chain.size() - 2; i >= 0; i--) {
            StoredEvent save = chain.get(i);
            PartialSave part = PartialSave.parse(save.event().text());
            depth++;
            if (part == null || part.depth() != depth || !part.applyTo(cursor)) {
                return null;
            }
            roster = roster.savedBy(SaveId.parse(save.event().id()).worker(), save.version());
        }
        return new StoredEvent(newest.tenant(), newest.stream(), newest.version(), newest.index(), newest.timeMillis(),
                new Event(newest.event().id(), TYPE_PREFIX + depth, cursor.text().getBytes(StandardCharsets.US_ASCII),
                        false, roster.encode()));
    }

    /** How many partial saves were joined into this one. */
    public static int depthOf(Event save) {
        return save.type().startsWith(TYPE_PREFIX) ? Integer.parseInt(save.type().substring(TYPE_PREFIX.length())) : 0;
    }
}
