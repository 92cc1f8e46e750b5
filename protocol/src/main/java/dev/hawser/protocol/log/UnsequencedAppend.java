package dev.hawser.protocol.log;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One append before it has a place: everything that can be hashed away from the event loop. It keeps its encoding,
 * since a replica only hashes, stores and forwards it; the events are decoded when somebody reads them.
 */
public final class UnsequencedAppend {
    private static final int ID_BYTES = 16;
    /** What an entry adds to its draft, roughly. */
    private static final int ENTRY_BYTES = 96;
    /** An event's digest and key take this much memory, however few bytes it has. */
    private static final int LEAST_EVENT_BYTES = 96;

    private final byte[] encoded;
    private final int namesEnd;
    private final int weight;
    private final Id128 tenantId;
    private final String tenant;
    private final String stream;
    private final Id128 salt;
    private final List<Hash> eventDigests;
    private final Id128 streamKey;
    private final List<Id128> eventKeys;
    private volatile @Nullable List<Event> events;

    public UnsequencedAppend(Id128 tenantId, String tenant, String stream, Id128 salt, List<Event> events) {
        this(encode(tenantId, tenant, stream, salt, events));
    }

    private UnsequencedAppend(byte[] encoded) {
        this.encoded = encoded;
        WireReader in = new WireReader(encoded);
        tenantId = Id128.read(in);
        tenant = in.string();
        stream = in.string();
        salt = Id128.read(in);
        namesEnd = in.position();
        streamKey = streamKey(tenantId, stream);
        Hash[] digests = new Hash[in.smallNumber()];
        Id128[] keys = new Id128[digests.length];
        for (int i = 0; i < digests.length; i++) {
            int start = in.position();
            keys[i] = eventKey(streamKey, in.string());
            in.string();
            in.bool();
            in.skipBytes();
            digests[i] = eventDigest(salt, encoded, start, in.position() - start);
        }
        eventDigests = List.of(digests);
        eventKeys = List.of(keys);
        weight = ENTRY_BYTES + Math.max(encoded.length, LEAST_EVENT_BYTES * keys.length);
    }

    private static byte[] encode(Id128 tenantId, String tenant, String stream, Id128 salt, List<Event> events) {
        // The hashing scratch is free until this returns, and saves growing a buffer for each append.
        WireWriter out = Sha256.scratch();
        return salt.write(tenantId.write(out).string(tenant).string(stream)).list(events, Event::write).toBytes();
    }

    static UnsequencedAppend read(WireReader in) {
        int start = in.position();
        in.skip(ID_BYTES);
        in.skipBytes();
        in.skipBytes();
        in.skip(ID_BYTES);
        int count = in.smallNumber();
        WireReader.require(count >= 1 && count <= Limits.APPEND_EVENTS, "bad number of events");
        for (int i = 0; i < count; i++) {
            in.skipBytes();
            in.skipBytes();
            in.bool();
            in.skipBytes();
        }
        return new UnsequencedAppend(in.copySince(start));
    }

    void write(WireWriter out) {
        out.raw(encoded);
    }

    int encodedBytes() {
        return encoded.length;
    }

    WireWriter writeNames(WireWriter out) {
        return out.raw(encoded, 0, namesEnd);
    }

    /** A stream's key in the index. It depends on the tenant's secret id, so nobody can aim for a collision. */
    public static Id128 streamKey(Id128 tenantId, String stream) {
        return Id128.of(Sha256.of(tenantId.write(Domain.STREAM_KEY.begin()).string(stream)));
    }

    /** The same, from the name's encoding. */
    static Id128 streamKey(Id128 tenantId, byte[] bytes, int from, int to) {
        return Id128.of(Sha256.of(tenantId.write(Domain.STREAM_KEY.begin()).raw(bytes, from, to - from)));
    }

    static Id128 eventKey(Id128 streamKey, byte[] bytes, int from, int to) {
        return Id128.of(Sha256.of(streamKey.write(Domain.EVENT_KEY.begin()).raw(bytes, from, to - from)));
    }

    public static Id128 eventKey(Id128 streamKey, String eventId) {
        return Id128.of(Sha256.of(streamKey.write(Domain.EVENT_KEY.begin()).string(eventId)));
    }

    public static Hash eventDigest(Id128 salt, Event event) {
        WireWriter out = new WireWriter();
        event.write(out);
        return eventDigest(salt, out.array(), 0, out.size());
    }

    static Hash eventDigest(Id128 salt, byte[] bytes, int from, int length) {
        return Sha256.of(salt.write(Domain.EVENT.begin()), bytes, from, length);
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

    public Id128 salt() {
        return salt;
    }

    public List<Event> events() {
        List<Event> decoded = events;
        if (decoded == null) {
            WireReader in = new WireReader(encoded);
            in.skip(namesEnd);
            decoded = in.list(eventKeys.size(), Event::read);
            events = decoded;
        }
        return decoded;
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
