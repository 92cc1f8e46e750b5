package dev.hawser.api;

import dev.hawser.wire.EventEncoding;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.TemporalAccessor;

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
            TemporalAccessor parsed = DateTimeFormatter.ISO_INSTANT.parse(iso);
            // ISO_INSTANT takes the hour 24. The stricter formatter refuses that, but leap seconds too.
            time = Instant.from(parsed.query(DateTimeFormatter.parsedLeapSecond())
                    ? parsed
                    : DateTimeFormatter.ISO_OFFSET_DATE_TIME.parse(iso));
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
