package dev.hawser.protocol.log;

import dev.hawser.api.EncodedEvents;
import dev.hawser.api.Event;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One append before it has a place: everything that can be hashed away from the event loop. It keeps its encoding,
 * since a replica only hashes, stores and forwards it; the events are decoded when somebody reads them.
 */
public final class UnsequencedAppend {
    /** What an entry adds to its append, roughly. */
    private static final int ENTRY_BYTES = 96;
    /** An event's digest and key take this much memory, however few bytes it has. */
    private static final int LEAST_EVENT_BYTES = 96;

    private final BatchFormat format;
    private final byte[] encoded;
    private final int streamAt;
    private final int namesEnd;
    private final Remains remains;
    private final int dataBytes;
    private final boolean timed;
    private final int weight;
    private final Id128 tenantId;
    private final String tenant;
    private final String stream;
    private final List<Hash> eventDigests;
    private final Id128 streamKey;
    private final List<Id128> eventKeys;
    private volatile @Nullable List<Event> events;

    /**
     * A new append, in format 2.
     *
     * @param seed unpredictable, and used for nothing else. The events' salts come from it.
     */
    public UnsequencedAppend(Id128 tenantId, String tenant, String stream, Id128 seed, List<Event> events) {
        this(BatchFormat.V2, encode(tenantId, tenant, stream, seed, events), tenant, stream);
    }

    /** In format 1, the events must have one salt and no metadata. */
    public UnsequencedAppend(BatchFormat format, Id128 tenantId, String tenant, String stream,
            List<SaltedEvent> events) {
        this(format, format.encode(tenantId, tenant, stream, events));
    }

    UnsequencedAppend(BatchFormat format, byte[] encoded) {
        this(format, encoded, null, null);
    }

    /** The names are decoded unless they are given. */
    private UnsequencedAppend(BatchFormat format, byte[] encoded, @Nullable String tenant, @Nullable String stream) {
        BodyLayout layout = BodyLayout.of(format, encoded);
        this.format = format;
        this.encoded = encoded;
        streamAt = layout.streamAt(0);
        namesEnd = layout.namesEnd(0);
        remains = layout.remains(0);
        dataBytes = layout.dataBytes(0);
        timed = layout.hasTimes();
        tenantId = layout.tenantId();
        this.tenant = tenant == null ? layout.tenant(encoded) : tenant;
        this.stream = stream == null ? layout.stream(encoded, 0) : stream;
        streamKey = layout.streamKey(encoded, 0);
        Hash[] digests = new Hash[layout.events()];
        Id128[] keys = new Id128[digests.length];
        for (int i = 0; i < digests.length; i++) {
            keys[i] = layout.eventKey(encoded, streamKey, i);
            digests[i] = layout.eventDigest(encoded, i);
        }
        eventDigests = List.of(digests);
        eventKeys = List.of(keys);
        weight = weight(encoded.length, keys.length);
    }

    static int weight(int encodedBytes, int events) {
        return ENTRY_BYTES + Math.max(encodedBytes, LEAST_EVENT_BYTES * events);
    }

    /** Events that came encoded stay in the array that they were read into. */
    private static byte[] encode(Id128 tenantId, String tenant, String stream, Id128 seed, List<Event> events) {
        if (events instanceof EncodedEvents read) {
            WireWriter header = BatchFormat.V2.writeHeader(Sha256.scratch(), tenantId, tenant, stream, seed,
                    read.size());
            byte[] bytes = read.take(header.size());
            if (bytes != null) {
                ByteBuffer out = ByteBuffer.wrap(bytes);
                System.arraycopy(header.array(), 0, bytes, 0, header.size());
                for (int i = 0; i < read.size(); i++) {
                    Id128 salt = salt(seed, i, read.size());
                    out.putLong(read.saltAt(i), salt.high()).putLong(read.saltAt(i) + Long.BYTES, salt.low());
                }
                return bytes;
            }
        }
        List<SaltedEvent> salted = new ArrayList<>(events.size());
        for (Event event : events) {
            salted.add(new SaltedEvent(salt(seed, salted.size(), events.size()), event));
        }
        return BatchFormat.V2.encode(tenantId, tenant, stream, salted);
    }

    /** No salt gives away another. So only a lone event takes the seed itself, which saves a hash. */
    private static Id128 salt(Id128 seed, int place, int events) {
        return events == 1 ? seed : Id128.of(Sha256.of(seed.write(Domain.SALT.begin()).number(place)));
    }

    /** The same append without the events before {@code first}. */
    public UnsequencedAppend from(int first) {
        return new UnsequencedAppend(format, tenantId, tenant, stream, salted().subList(first, eventKeys.size()));
    }

    void write(WireWriter out) {
        out.raw(encoded);
    }

    /** The tenant's id and name. */
    void writeTenant(WireWriter out) {
        out.raw(encoded, 0, streamAt);
    }

    void writeAfterTenant(WireWriter out) {
        out.raw(encoded, streamAt, bytesAfterTenant());
    }

    int tenantBytes() {
        return streamAt;
    }

    int bytesAfterTenant() {
        return encoded.length - streamAt;
    }

    /** Whether one of its events has a time of its own. */
    public boolean hasTimes() {
        return timed;
    }

    Hash digest(long firstVersion, long timeMillis) {
        WireWriter out = format.beginDigest(Sha256.local(), firstVersion, timeMillis).raw(encoded, 0, namesEnd);
        return Sha256.of(out.list(eventDigests, Hash::write));
    }

    /** Unless it is {@link Remains#EVENTS}, this is a stub, and nobody may ask for its events or their ids. */
    public Remains remains() {
        return remains;
    }

    /** As {@link BodyLayout#dataBytes}. */
    public int dataBytes() {
        return dataBytes;
    }

    /** With no more than this left of it. */
    UnsequencedAppend cutTo(Remains left) {
        if (!left.isLessThan(remains)) {
            return this;
        }
        boolean keyed = left == Remains.ID_KEYS;
        WireWriter out = new WireWriter().raw(encoded, 0, namesEnd).number(0).number(eventKeys.size()).number(dataBytes)
                .bool(keyed);
        for (int event = 0; event < eventKeys.size(); event++) {
            eventDigests.get(event).write(keyed ? eventKeys.get(event).write(out) : out);
        }
        return new UnsequencedAppend(format, out.toBytes(), tenant, stream);
    }

    /** A stream's key in the index. */
    public static Id128 streamKey(Id128 tenantId, String stream) {
        return BodyLayout.key(Domain.STREAM_KEY, tenantId, stream);
    }

    public static Id128 eventKey(Id128 streamKey, String eventId) {
        return BodyLayout.key(Domain.EVENT_KEY, streamKey, eventId);
    }

    public BatchFormat format() {
        return format;
    }

    public Id128 tenantId() {
        return tenantId;
    }

    public String tenant() {
        return tenant;
    }

    public String stream() {
        return stream;
    }

    public List<Event> events() {
        List<Event> decoded = events;
        if (decoded == null) {
            BodyLayout layout = BodyLayout.of(format, encoded);
            Event[] read = new Event[layout.events()];
            Arrays.setAll(read, i -> layout.event(encoded, i));
            decoded = List.of(read);
            events = decoded;
        }
        return decoded;
    }

    public List<SaltedEvent> salted() {
        BodyLayout layout = BodyLayout.of(format, encoded);
        return IntStream.range(0, layout.events())
                .mapToObj(i -> new SaltedEvent(layout.salt(encoded, i), events().get(i))).toList();
    }

    /** In UTF-8, without decoding the events. */
    public List<byte[]> eventIds() {
        return BodyLayout.of(format, encoded).ids(encoded, 0);
    }

    public List<Hash> eventDigests() {
        return eventDigests;
    }

    public Id128 streamKey() {
        return streamKey;
    }

    /** One index key for each event's id. */
    public List<Id128> eventKeys() {
        return eventKeys;
    }

    public int weight() {
        return weight;
    }
}
