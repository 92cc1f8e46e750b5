package dev.hawser.protocol.log;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.EventEncoding;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Checks the encoding of an {@link EventsBody}, finds its sections and events, and hashes them where they lie. It is the only
 * reader of that encoding. One thread may use it for body after body, and reading makes no object for a section or an event.
 *
 * <p>A plain append has one section, and a {@link TenantStub} none. Events are numbered through the whole body. Offsets are positions of the reader, and
 * methods that take {@code bytes} expect the array that those count in.
 */
public final class BodyLayout {
    // The words that are kept for each section.
    private static final int FIRST_VERSION = 0;
    private static final int STREAM = 1;
    private static final int STREAM_END = 2;
    private static final int NAMES_END = 3;
    private static final int END_EVENT = 4;
    private static final int DATA_BYTES = 5;
    /** 0 unless the section is a stub. */
    private static final int STUB_EVENT_BYTES = 6;
    private static final int SECTION_WORDS = 7;

    // The offsets that are kept for each event. A stub has its key at ID, and its digest just before END.
    private static final int SALT = 0;
    private static final int ID = 1;
    private static final int ID_END = 2;
    private static final int TIME = 3;
    private static final int END = 4;
    private static final int MARKS = 5;
    private static final int KEYED_STUB_BYTES = 2 * Long.BYTES + Hash.BYTES;

    private BatchFormat format = BatchFormat.V2;
    private long timeMillis;
    private long tenantHigh;
    private long tenantLow;
    private int tenantAt;
    private int tenantEnd;
    private int end;
    private boolean atomic = true;
    private boolean timed;
    private boolean stubs;
    private int sections;
    private int events;
    private long[] words = new long[SECTION_WORDS];
    private int[] marks = new int[MARKS];
    /** The digests of the events, and then those of the sections. */
    private final WireWriter digests = new WireWriter(Hash.BYTES);

    /** Whether blocks and runs hold entries of this kind. */
    public static boolean isBulk(int kind) {
        return kind == BatchFormat.V2.kind || kind == Sections.KIND;
    }

    /** Passes over a body that came from elsewhere, from just after its kind. It refuses a stub, which no hash would give away. */
    public void read(int kind, WireReader in) {
        read(kind, in, false);
    }

    static void requireWhole(boolean hasStubs) {
        WireReader.require(!hasStubs, "it withholds an entry's events");
    }

    void readWithStubs(int kind, WireReader in) {
        readAny(kind, in, false);
    }

    /** A body that this process has encoded is {@code own}. Its counts and versions are left for its receivers to judge. */
    void read(int kind, WireReader in, boolean own) {
        readAny(kind, in, own);
        requireWhole(stubs);
    }

    private void readAny(int kind, WireReader in, boolean own) {
        if (kind == TenantStub.KIND) {
            readTenantStub(in);
            return;
        }
        boolean plain = kind != Sections.KIND;
        long firstVersion = plain ? in.number() : 0;
        begin(plain ? BatchFormat.ofKind(kind) : BatchFormat.V2, in.number(), in);
        readTenantName(in);
        atomic = plain || in.bool();
        int count = plain ? 1 : in.smallNumber();
        WireReader.require(own || plain || (count >= 2 && count <= Limits.APPEND_STREAMS), "bad number of sections");
        if (count * SECTION_WORDS > words.length) {
            words = new long[count * SECTION_WORDS];
        }

        while (sections < count) {
            long version = plain ? firstVersion : in.i64();
            int size = readSectionHeader(version, in);
            WireReader.require(own || (size >= 1 && size <= Limits.APPEND_EVENTS - events), "bad number of events");
            WireReader.require(own || (version >= 1 && version <= WireReader.MAX_NUMBER - size), "bad version");
            readEvents(size, in);
        }
    }

    /** Of an {@link UnsequencedAppend} that this process encoded or has checked, with any number of events. */
    static BodyLayout of(BatchFormat format, byte[] encoded) {
        BodyLayout layout = new BodyLayout();
        WireReader in = new WireReader(encoded);
        layout.begin(format, 0, in);
        layout.readTenantName(in);
        layout.readEvents(layout.readSectionHeader(1, in), in);
        return layout;
    }

    private void begin(BatchFormat batchFormat, long time, WireReader in) {
        format = batchFormat;
        timeMillis = time;
        timed = false;
        stubs = false;
        sections = 0;
        events = 0;
        tenantAt = in.position();
        tenantHigh = in.i64();
        tenantLow = in.i64();
    }

    private void readTenantName(WireReader in) {
        in.skipString();
        tenantEnd = in.position();
    }

    private void readTenantStub(WireReader in) {
        begin(BatchFormat.V2, 0, in);
        foundStub();
        atomic = true;
        tenantEnd = in.position();
        in.skip(Hash.BYTES);
        end = in.position();
    }

    private void foundStub() {
        WireReader.require(tenantHigh != 0 || tenantLow != 0, "the cluster's own entries are never removed");
        stubs = true;
    }

    /** Returns the number of its events. */
    private int readSectionHeader(long firstVersion, WireReader in) {
        int at = sections * SECTION_WORDS;
        words[at + FIRST_VERSION] = firstVersion;
        words[at + STREAM] = in.position();
        in.skipString();
        words[at + STREAM_END] = in.position();
        if (format == BatchFormat.V1) {
            in.skip(BatchFormat.SALT_BYTES);
        }
        words[at + NAMES_END] = in.position();
        words[at + STUB_EVENT_BYTES] = 0;
        int size = in.smallNumber();
        // An append with no events, which its receivers refuse, ends here.
        if (size == 0 && in.hasMore()) {
            foundStub();
            size = in.smallNumber();
            words[at + DATA_BYTES] = in.smallNumber();
            WireReader.require(words[at + DATA_BYTES] <= SealedBatch.MAX_WEIGHT, "bad size of removed events");
            words[at + STUB_EVENT_BYTES] = in.bool() ? KEYED_STUB_BYTES : Hash.BYTES;
        }
        return size;
    }

    private void readEvents(int size, WireReader in) {
        int endMark = (events + size) * MARKS;
        if (endMark > marks.length) {
            marks = Arrays.copyOf(marks, Math.max(endMark, 2 * marks.length));
        }
        if (isStub(sections)) {
            markStubs(endMark, in);
        } else {
            words[sections * SECTION_WORDS + DATA_BYTES] = markEvents(endMark, in);
        }
        events += size;
        end = in.position();
        words[sections++ * SECTION_WORDS + END_EVENT] = events;
    }

    private void markStubs(int endMark, WireReader in) {
        for (int mark = events * MARKS; mark < endMark; mark += MARKS) {
            marks[mark + ID] = in.position();
            in.skip(word(sections, STUB_EVENT_BYTES));
            marks[mark + TIME] = in.position();
            marks[mark + END] = in.position();
            marks[mark + SALT] = -1;
        }
    }

    /** Returns the bytes of their data and metadata. */
    private long markEvents(int endMark, WireReader in) {
        long dataBytes = 0;
        boolean v2 = format == BatchFormat.V2;
        for (int mark = events * MARKS; mark < endMark; mark += MARKS) {
            marks[mark + SALT] = v2 ? in.position() : word(sections, STREAM_END);
            in.skip(v2 ? BatchFormat.SALT_BYTES : 0);
            marks[mark + ID] = in.position();
            in.skipString();
            marks[mark + ID_END] = in.position();
            in.skipString(); // the type
            int flags = EventEncoding.readFlags(in);
            dataBytes += in.skipBytes();
            if (v2) {
                dataBytes += in.skipBytes(); // the metadata
            }
            marks[mark + TIME] = in.position();
            if ((flags & EventEncoding.TIMED) != 0) {
                WireReader.require(v2, "format 1 has no times of events");
                EventEncoding.readEpochSecond(in);
                EventEncoding.readNanos(in);
                timed = true;
            }
            marks[mark + END] = in.position();
        }
        return dataBytes;
    }

    private boolean isStub(int section) {
        return word(section, STUB_EVENT_BYTES) != 0;
    }

    private boolean isRemoved(int event) {
        return marks[event * MARKS + SALT] < 0;
    }

    /** An offset in an event that must be whole. */
    private int mark(int event, int mark) {
        Invariant.check(!isRemoved(event), "nobody reads a removed event");
        return marks[event * MARKS + mark];
    }

    public Remains remains(int section) {
        return switch (word(section, STUB_EVENT_BYTES)) {
            case 0 -> Remains.EVENTS;
            case KEYED_STUB_BYTES -> Remains.ID_KEYS;
            default -> Remains.DIGESTS;
        };
    }

    /** As {@link Body#hasStubs()}. */
    public boolean hasStubs() {
        return stubs;
    }

    boolean hasTimes() {
        return timed;
    }

    private int word(int section, int word) {
        return (int) words[section * SECTION_WORDS + word];
    }

    public long timeMillis() {
        return timeMillis;
    }

    public Id128 tenantId() {
        return new Id128(tenantHigh, tenantLow);
    }

    long tenantHigh() {
        return tenantHigh;
    }

    long tenantLow() {
        return tenantLow;
    }

    /** Where the tenant's name is, with its length. */
    int tenantNameAt() {
        return tenantAt + 2 * Long.BYTES;
    }

    int tenantEnd() {
        return tenantEnd;
    }

    /** Empty for a {@link TenantStub}. */
    public String tenant(byte[] bytes) {
        return sections == 0 ? "" : readerAt(bytes, tenantNameAt()).string();
    }

    /** As {@link EventsBody#atomic()}. */
    public boolean atomic() {
        return atomic;
    }

    /** As {@link Body#hasFormat4Events()}. */
    public boolean hasFormat4Events() {
        return timed || stubs || sections > 1;
    }

    /** As {@link Body#weight()}. */
    public int weight() {
        return UnsequencedAppend.weight(end - tenantAt, events);
    }

    public int sections() {
        return sections;
    }

    public int events() {
        return events;
    }

    public long firstVersion(int section) {
        return words[section * SECTION_WORDS + FIRST_VERSION];
    }

    public int firstEvent(int section) {
        return section == 0 ? 0 : endEvent(section - 1);
    }

    /** The number after that of the section's last event. */
    public int endEvent(int section) {
        return word(section, END_EVENT);
    }

    /** Where the stream's name is, with its length. */
    public int streamAt(int section) {
        return word(section, STREAM);
    }

    /** Where the bytes begin of the string whose length is at this offset. */
    static int textAt(byte[] bytes, int lengthAt) {
        int at = lengthAt;
        while (bytes[at] < 0) {
            at++;
        }
        return at + 1;
    }

    int streamEnd(int section) {
        return word(section, STREAM_END);
    }

    /** The sum of its events' {@link Event#size()}. A stub says what it was, which no hash proves. */
    public int dataBytes(int section) {
        return word(section, DATA_BYTES);
    }

    /** Where the number of the section's events is. */
    int namesEnd(int section) {
        return word(section, NAMES_END);
    }

    public String stream(byte[] bytes, int section) {
        return readerAt(bytes, streamAt(section)).string();
    }

    public Id128 streamKey(byte[] bytes, int section) {
        return key(streamKey(Sha256.local(), bytes, section));
    }

    Sha256 streamKey(Sha256 sha, byte[] bytes, int section) {
        int at = streamAt(section);
        return sha.finish(
                beginKey(sha, Domain.STREAM_KEY, tenantHigh, tenantLow).raw(bytes, at, streamEnd(section) - at));
    }

    /** If a stub has no keys, half of the event's digest stands in, which is the key of no id. */
    public Id128 eventKey(byte[] bytes, Id128 streamKey, int event) {
        if (isRemoved(event)) {
            return Id128.read(readerAt(bytes, marks[event * MARKS + ID]));
        }
        return key(eventKey(Sha256.local(), bytes, streamKey.high(), streamKey.low(), event));
    }

    Sha256 eventKey(Sha256 sha, byte[] bytes, long streamHigh, long streamLow, int event) {
        int at = mark(event, ID);
        int length = marks[event * MARKS + ID_END] - at;
        return sha.finish(beginKey(sha, Domain.EVENT_KEY, streamHigh, streamLow).raw(bytes, at, length));
    }

    /** The index key of a stream under its tenant's id, or of an event's id under its stream's key. */
    static Id128 key(Domain domain, Id128 parent, String name) {
        Sha256 sha = Sha256.local();
        return key(sha.finish(beginKey(sha, domain, parent.high(), parent.low()).string(name)));
    }

    /**
     * A tenant learns its id from its proofs, so a key must resist collisions with no secret in it. A faster keyed hash
     * would need a secret of the cluster's, and gains little: see journal/format-2.md.
     */
    private static WireWriter beginKey(Sha256 sha, Domain domain, long parentHigh, long parentLow) {
        return domain.begin(sha).i64(parentHigh).i64(parentLow);
    }

    private static Id128 key(Sha256 finished) {
        return new Id128(finished.word(0), finished.word(1));
    }

    Hash eventDigest(byte[] bytes, int event) {
        return isRemoved(event)
                ? Hash.read(readerAt(bytes, marks[event * MARKS + END] - Hash.BYTES))
                : eventDigest(Sha256.local(), bytes, event).hash();
    }

    private Sha256 eventDigest(Sha256 sha, byte[] bytes, int event) {
        int mark = event * MARKS;
        return format.eventDigest(sha, bytes, marks[mark + SALT], marks[mark + ID], marks[mark + END]);
    }

    /** As {@link Body#digest()}. */
    public Hash digest(byte[] bytes) {
        return sections == 0 ? Hash.read(readerAt(bytes, tenantEnd)) : digest(Sha256.local(), bytes).hash();
    }

    Sha256 digest(Sha256 sha, byte[] bytes) {
        digests.reset();
        for (int event = 0; event < events; event++) {
            if (isRemoved(event)) {
                eventDigest(bytes, event).write(digests);
            } else {
                eventDigest(sha, bytes, event).write(digests);
            }
        }
        if (sections == 1) {
            return sectionDigest(sha, bytes, 0);
        }
        for (int section = 0; section < sections; section++) {
            sectionDigest(sha, bytes, section).write(digests);
        }
        return sha.finish(Sections.beginDigest(atomic, sections), digests.array(), events * Hash.BYTES,
                sections * Hash.BYTES);
    }

    private Sha256 sectionDigest(Sha256 sha, byte[] bytes, int section) {
        int at = streamAt(section);
        int first = firstEvent(section);
        return sha.finish(format.beginDigest(sha, firstVersion(section), timeMillis)
                .raw(bytes, tenantAt, tenantEnd - tenantAt).raw(bytes, at, namesEnd(section) - at)
                .number(endEvent(section) - first)
                .raw(digests.array(), first * Hash.BYTES, (endEvent(section) - first) * Hash.BYTES));
    }

    /** Copies the body out of the reader that has just passed over it. */
    Body body(WireReader in) {
        byte[] bytes = in.copySince(tenantAt);
        if (sections == 0) {
            return new TenantStub(tenantId(), Hash.read(readerAt(bytes, tenantEnd - tenantAt)));
        }
        if (sections == 1) {
            return new EventBatch(firstVersion(0), timeMillis, new UnsequencedAppend(format, bytes));
        }
        int tenantBytes = tenantEnd - tenantAt;
        EventBatch[] batches = new EventBatch[sections];
        for (int section = 0; section < sections; section++) {
            int length = marks[(endEvent(section) - 1) * MARKS + END] - streamAt(section);
            byte[] encoded = new WireWriter(tenantBytes + length).raw(bytes, 0, tenantBytes)
                    .raw(bytes, streamAt(section) - tenantAt, length).array();
            batches[section] = new EventBatch(firstVersion(section), timeMillis,
                    new UnsequencedAppend(format, encoded));
        }
        return new Sections(atomic, List.of(batches));
    }

    /** The ids of the section's events, each in UTF-8. */
    public List<byte[]> ids(byte[] bytes, int section) {
        return IntStream.range(firstEvent(section), endEvent(section))
                .mapToObj(event -> readerAt(bytes, mark(event, ID)).bytes()).toList();
    }

    /** The event's own time, or else the entry's, rounded down to milliseconds since 1970. */
    public long occurredMillis(byte[] bytes, int event) {
        int at = marks[event * MARKS + TIME];
        if (at == marks[event * MARKS + END]) {
            return timeMillis;
        }
        WireReader in = readerAt(bytes, at);
        return EventEncoding.readEpochSecond(in) * 1000 + EventEncoding.readNanos(in) / 1_000_000;
    }

    /** As {@link Event#size()}. */
    public int eventSize(byte[] bytes, int event) {
        WireReader in = readerAt(bytes, mark(event, ID_END));
        in.skipBytes(); // the type
        in.u8(); // the flags
        int data = in.smallNumber();
        in.skip(data);
        return format == BatchFormat.V1 ? data : data + in.smallNumber();
    }

    Id128 salt(byte[] bytes, int event) {
        return Id128.read(readerAt(bytes, mark(event, SALT)));
    }

    public Event event(byte[] bytes, int event) {
        WireReader in = readerAt(bytes, mark(event, ID));
        return format == BatchFormat.V1 ? Event.readWithoutMetadata(in) : Event.readWithTime(in);
    }

    static WireReader readerAt(byte[] bytes, int at) {
        return new WireReader(bytes, at, bytes.length);
    }
}
