package dev.hawser.protocol.group;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the event id of a position's save says. It is there and not in the roster, which workers of earlier releases
 * refuse if it has another field.
 *
 * @param worker who wrote the save
 * @param batch the last of that worker's batches that is saved, by this save or an earlier one
 */
public record SaveId(long worker, long batch) {
    /** That of a plain position's save, and of a worker's of an earlier release. */
    public static final SaveId UNNAMED = new SaveId(Roster.NOBODY, -1);

    /** Ids rise by length first, so this puts a save above the random UUIDs that earlier releases saved. */
    private static final String PREFIX = "s-";
    private static final Pattern NAMED = Pattern.compile(PREFIX + "[0-9a-f-]{13}\\.([A-Za-z0-9_-]{22})");
    private static final int TIME_CHARS = 13;
    private static final int RANDOM_CHARS = 6;
    private static final int RANDOM_BITS = 4 * RANDOM_CHARS;

    /** Both forms begin with the new UUID's time and are equally long, so that ids go on rising whoever saves. */
    public String eventId(String uuid) {
        if (!namesBatch()) {
            return PREFIX + uuid;
        }
        long random = Long.parseLong(uuid.substring(uuid.length() - RANDOM_CHARS), 16);
        byte[] name = ByteBuffer.allocate(2 * Long.BYTES).putLong(worker).putLong(batch << RANDOM_BITS | random)
                .array();
        return PREFIX + uuid.substring(0, TIME_CHARS) + "."
                + Base64.getUrlEncoder().withoutPadding().encodeToString(name);
    }

    public static String eventIdOf(UUID plainSave) {
        return PREFIX + plainSave;
    }

    public static SaveId parse(String eventId) {
        Matcher named = NAMED.matcher(eventId);
        if (!named.matches()) {
            return UNNAMED;
        }
        ByteBuffer name = ByteBuffer.wrap(Base64.getUrlDecoder().decode(named.group(1)));
        return new SaveId(name.getLong(), name.getLong() >>> RANDOM_BITS);
    }

    public boolean namesBatch() {
        return batch >= 0;
    }
}
