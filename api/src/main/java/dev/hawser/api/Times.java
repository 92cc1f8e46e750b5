package dev.hawser.api;

import dev.hawser.wire.EventEncoding;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/** Times that callers give as text. {@link Instant#toString} writes them back. */
public final class Times {
    private Times() {}

    /**
     * Reads RFC 3339, with a {@code T} or a space between date and time. A leap second counts as the one before it.
     * Throws {@link IllegalArgumentException}, with a message that begins with {@code what}.
     */
    public static Instant parse(String what, String text) {
        Instant time;
        try {
            String iso = text.replace(' ', 'T');
            time = Instant.parse(iso);
            // Instant takes the hour 24. The formatters that refuse it refuse leap seconds too.
            int hour = iso.indexOf(':') - 2;
            if (iso.startsWith("24", hour)) {
                throw new DateTimeParseException("RFC 3339 has no hour 24", iso, hour);
            }
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(what + " must be a time in RFC 3339 with its offset, such as"
                    + " 2026-03-01T09:30:00Z or 2026-03-01T10:30:00.25+01:00", e);
        }
        if (!EventEncoding.holds(time)) {
            throw new IllegalArgumentException(what + " must be in the years 0 to 9999");
        }
        return time;
    }
}
