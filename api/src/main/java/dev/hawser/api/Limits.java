package dev.hawser.api;

import dev.hawser.wire.WireReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The sizes that a request must keep to. Clients and nodes check them with the same code. */
public final class Limits {
    /** Of data and metadata together. */
    public static final int APPEND_BYTES = 1 << 20;
    public static final int APPEND_EVENTS = 1000;
    /** Of one atomic append, with those that it only checks. */
    public static final int APPEND_STREAMS = 100;
    /** Together they keep to the limits of one append. */
    public static final int BATCH_APPENDS = 1000;
    public static final int METADATA_BYTES = 16 << 10;
    public static final int NAME_BYTES = 256;
    public static final int PAGE_EVENTS = 1000;
    /** A page ends with the entry that takes it past this size. */
    public static final int PAGE_BYTES = 1 << 20;
    public static final int TENANT_SHARDS = 256;

    /** Feeds leave out streams whose names start with this, so they take nothing but saved positions and claims. */
    public static final String RESERVED_PREFIX = "$hawser/";
    public static final String POSITION_PREFIX = RESERVED_PREFIX + "position/";
    public static final String POSITION_TYPE = "PositionSaved";
    /** From level 5. A writer learns whether it was the first to use an id here with its data, even if it cannot read. */
    public static final String CLAIMS = RESERVED_PREFIX + "claims";
    public static final String CLAIM_TYPE = "Claimed";

    private static final int CLAIM_BYTES = 64;
    private static final String RESERVED = "stream names that start with " + RESERVED_PREFIX
            + " are reserved; choose another name";

    private Limits() {}

    /** Returns why the append is refused, or null if it is within every limit. */
    public static Reply.@Nullable Failure check(Request.Append append) {
        List<Event> events = append.events();
        if (events.isEmpty()) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, "an append needs at least one event");
        }
        if (events.size() > APPEND_EVENTS) {
            return Reply.Failure.of(ErrorCode.TOO_LARGE,
                    "an append holds at most " + APPEND_EVENTS + " events, and this one has " + events.size());
        }
        long bytes = 0;
        String problem = nameProblem("stream name", append.stream());
        for (int i = 0; i < events.size() && problem == null; i++) {
            EncodedEvents.Outline event = EncodedEvents.Outline.of(events, i);
            if (event.metadataBytes() > METADATA_BYTES) {
                return Reply.Failure.of(ErrorCode.TOO_LARGE, "an event's metadata holds at most " + METADATA_BYTES
                        + " bytes, and this has " + event.metadataBytes());
            }
            bytes += event.size();
            problem = nameProblem("event id", event.id());
            if (problem == null && !event.type().isEmpty()) {
                problem = nameProblem("event type", event.type());
            }
        }
        if (problem == null && events.size() > 1) {
            problem = repeatedId(events);
        }
        if (problem == null && append.stream().startsWith(RESERVED_PREFIX) && !savesPosition(append)
                && !claims(append)) {
            problem = RESERVED;
        }
        if (problem != null) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, problem);
        }
        return bytes <= APPEND_BYTES
                ? null
                : Reply.Failure.of(ErrorCode.TOO_LARGE,
                        "an append holds at most " + APPEND_BYTES + " bytes of data and metadata, and this one has "
                                + bytes);
    }

    /** Returns why the whole batch is refused, or null. Each of its appends is also checked alone. */
    public static Reply.@Nullable Failure check(Request.Batch batch) {
        if (batch.appends().isEmpty()) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, "a batch needs at least one append");
        }
        return checkSize("a batch", BATCH_APPENDS, "appends", batch.appends());
    }

    /** Returns why the atomic append is refused, or null if it is within every limit. */
    public static Reply.@Nullable Failure check(Request.Atomic atomic) {
        if (atomic.appends().stream().allMatch(append -> append.events().isEmpty())) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, "an atomic append needs at least one event");
        }
        Reply.Failure refusal = checkSize("an atomic append", APPEND_STREAMS, "streams", atomic.appends());
        Set<String> seen = new HashSet<>();
        for (int i = 0; i < atomic.appends().size() && refusal == null; i++) {
            Reply.Failure own = checkPart(atomic.appends().get(i), seen);
            refusal = own == null ? null : Reply.Failure.of(own.code(), "appends[" + i + "]: " + own.message());
        }
        return refusal;
    }

    private static Reply.@Nullable Failure checkPart(StreamAppend part, Set<String> earlierStreams) {
        String problem = part.stream().startsWith(RESERVED_PREFIX)
                ? RESERVED
                : nameProblem("stream name", part.stream());
        long expected = part.expectedVersion();
        if (problem == null && !earlierStreams.add(part.stream())) {
            problem = "the stream '" + part.stream() + "' is named twice; put all its events in one item";
        } else if (expected < Request.Append.ANY_VERSION || expected >= WireReader.MAX_NUMBER) {
            problem = "the expected version cannot be " + expected;
        } else if (part.events().isEmpty() && expected == Request.Append.ANY_VERSION) {
            problem = "an item without events only checks its stream, so it needs an expected version";
        }
        if (problem != null) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, problem);
        }
        return part.events().isEmpty()
                ? null
                : check(new Request.Append("", "", part.stream(), expected, part.events()));
    }

    private static Reply.@Nullable Failure checkSize(String call, int mostItems, String items,
            List<StreamAppend> appends) {
        long events = 0;
        long bytes = 0;
        for (StreamAppend append : appends) {
            events += append.events().size();
            for (int i = 0; i < append.events().size(); i++) {
                bytes += EncodedEvents.Outline.of(append.events(), i).size();
            }
        }
        if (appends.size() > mostItems) {
            return tooLarge(call, mostItems, items, appends.size());
        }
        if (events > APPEND_EVENTS) {
            return tooLarge(call, APPEND_EVENTS, "events", events);
        }
        return bytes > APPEND_BYTES ? tooLarge(call, APPEND_BYTES, "bytes of data and metadata", bytes) : null;
    }

    private static Reply.Failure tooLarge(String call, int most, String what, long has) {
        return Reply.Failure.of(ErrorCode.TOO_LARGE,
                call + " holds at most " + most + " " + what + ", and this one has " + has + "; split it");
    }

    /** Returns why one append of a batch is refused, or null. */
    public static Reply.@Nullable Failure checkInBatch(Request.Append append) {
        return append.stream().startsWith(RESERVED_PREFIX) && !claims(append)
                ? Reply.Failure.of(ErrorCode.BAD_REQUEST, RESERVED)
                : check(append);
    }

    private static @Nullable String repeatedId(List<Event> events) {
        Set<String> seen = new HashSet<>();
        for (int i = 0; i < events.size(); i++) {
            String id = EncodedEvents.Outline.of(events, i).id();
            if (!seen.add(id)) {
                return "two events of this append have the same id, '" + id + "'";
            }
        }
        return null;
    }

    private static boolean claims(Request.Append append) {
        return append.stream().equals(CLAIMS) && append.events().stream()
                .allMatch(event -> event.type().equals(CLAIM_TYPE) && event.size() <= CLAIM_BYTES);
    }

    private static boolean savesPosition(Request.Append append) {
        Event event = append.events().get(0);
        return append.stream().startsWith(POSITION_PREFIX) && append.events().size() == 1
                && event.type().equals(POSITION_TYPE) && !event.json();
    }

    /** Returns what is wrong with a request for a page of streams, or null. */
    public static @Nullable String listingProblem(String prefix, String after, int limit) {
        if (limit < 1 || limit > PAGE_EVENTS) {
            return "the limit must be from 1 to " + PAGE_EVENTS;
        }
        String problem = prefix.isEmpty() ? null : nameProblem("prefix", prefix);
        return problem != null || after.isEmpty() ? problem : nameProblem("name to start after", after);
    }

    /** Returns why a stream that has no events yet cannot have this name, or null. */
    public static @Nullable String newStreamProblem(String stream) {
        return stream.startsWith(POSITION_PREFIX)
                ? newNameProblem("position name", stream.substring(POSITION_PREFIX.length()))
                : newNameProblem("stream name", stream);
    }

    /** As {@link #nameProblem}, for something new that is named in a URL's path. */
    public static @Nullable String newNameProblem(String what, String name) {
        return name.equals(".") || name.equals("..")
                ? "the " + what + " cannot be '" + name + "', which HTTP clients drop from a URL; choose another name"
                : nameProblem(what, name);
    }

    /** Returns what is wrong with a name or id, or null. */
    public static @Nullable String nameProblem(String what, String name) {
        if (name.isEmpty()) {
            return "the " + what + " is empty";
        }
        int bytes = 0;
        for (int i = 0; i < name.length() && bytes <= NAME_BYTES;) {
            int point = name.codePointAt(i);
            if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
                return "the " + what + " is not valid Unicode";
            }
            bytes += point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
            i += Character.charCount(point);
        }
        return bytes > NAME_BYTES ? "the " + what + " is longer than " + NAME_BYTES + " bytes of UTF-8" : null;
    }
}
