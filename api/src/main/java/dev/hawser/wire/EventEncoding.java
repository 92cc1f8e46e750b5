package dev.hawser.wire;

import java.time.Instant;

/** An event's flags and its own time, as docs/reference/formats.md gives them. */
public final class EventEncoding {
    /** The flag that says the data is one JSON value. */
    public static final int JSON = 1;
    /** The flag that says a time follows the metadata. */
    public static final int TIMED = 2;

    private static final long FIRST_SECOND = Instant.parse("0000-01-01T00:00:00Z").getEpochSecond();
    private static final long LAST_SECOND = Instant.parse("9999-12-31T23:59:59Z").getEpochSecond();

    private EventEncoding() {}

    public static int readFlags(WireReader in) {
        int flags = in.u8();
        WireReader.require(flags <= (JSON | TIMED), "unknown flags of an event");
        return flags;
    }

    public static boolean holds(Instant time) {
        return time.getEpochSecond() >= FIRST_SECOND && time.getEpochSecond() <= LAST_SECOND;
    }

    public static void writeTime(Instant time, WireWriter out) {
        out.number(time.getEpochSecond() - FIRST_SECOND).number(time.getNano());
    }

    public static Instant readTime(WireReader in) {
        return Instant.ofEpochSecond(readEpochSecond(in), readNanos(in));
    }

    /** The first half of a time, which {@link #readNanos} must follow. */
    public static long readEpochSecond(WireReader in) {
        long second = in.number() + FIRST_SECOND;
        WireReader.require(second <= LAST_SECOND, "an event's time is after the year 9999");
        return second;
    }

    public static int readNanos(WireReader in) {
        int nanos = in.smallNumber();
        WireReader.require(nanos < 1_000_000_000, "an event's time has too many nanoseconds");
        return nanos;
    }
}
