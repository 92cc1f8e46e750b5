package dev.hawser.protocol.log;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** One append before it has a place: everything that can be hashed away from the event loop. */
public final class Draft {
    private final Id128 tenantId;
    private final String tenant;
    private final String stream;
    private final Id128 salt;
    private final List<Event> events;
    private final List<Hash> eventDigests;
    private final Id128 streamKey;
    private final List<Id128> eventKeys;
    private final int weight;

    public Draft(Id128 tenantId, String tenant, String stream, Id128 salt, List<Event> events) {
        this.tenantId = tenantId;
        this.tenant = tenant;
        this.stream = stream;
        this.salt = salt;
        this.events = events;
        streamKey = streamKey(tenantId, stream);
        eventDigests = new ArrayList<>(events.size());
        eventKeys = new ArrayList<>(events.size());
        int bytes = 128 + tenant.length() + stream.length();
        for (Event event : events) {
            eventDigests.add(eventDigest(salt, event));
            eventKeys.add(eventKey(streamKey, event.id()));
            bytes += 8 + event.id().length() + event.type().length() + event.data().length;
        }
        weight = bytes;
    }

    /** A stream's key in the index. It depends on the tenant's secret id, so nobody can aim for a collision. */
    public static Id128 streamKey(Id128 tenantId, String stream) {
        return Id128.of(Sha256.of(tenantId.write(Domain.STREAM_KEY.begin()).string(stream)));
    }

    public static Id128 eventKey(Id128 streamKey, String eventId) {
        return Id128.of(Sha256.of(streamKey.write(Domain.EVENT_KEY.begin()).string(eventId)));
    }

    public static Hash eventDigest(Id128 salt, Event event) {
        return Sha256.of(salt.write(Domain.EVENT.begin()).string(event.id()).string(event.type()).bool(event.json())
                .number(event.data().length), event.data());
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
        return events;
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

    WireWriter writeNames(WireWriter out) {
        return salt.write(tenantId.write(out).string(tenant).string(stream));
    }

    static Draft read(WireReader in) {
        Draft draft = new Draft(Id128.read(in), in.string(), in.string(), Id128.read(in),
                in.list(Limits.APPEND_EVENTS, Event::read));
        WireReader.require(!draft.events.isEmpty(), "no events");
        return draft;
    }
}
