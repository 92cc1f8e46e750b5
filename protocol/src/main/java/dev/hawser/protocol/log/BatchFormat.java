package dev.hawser.protocol.log;

import dev.hawser.api.Event;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * How a batch is written and hashed, as docs/reference/formats.md gives it; {@link BodyLayout} reads one. A batch is a
 * header and its events. Its digest needs only the header and the events' digests, so those can be kept without the events.
 */
public enum BatchFormat {
    /** Of release 0.1.0: one salt, in the header, and no metadata. Such entries are kept as they are, and never made. */
    V1(1, 0, Domain.EVENT_V1, Domain.BODY_V1),
    /** Each event has its own salt, its metadata, and from format 4 on it may have a time. */
    V2(2, 2, Domain.EVENT, Domain.BODY);

    static final int SALT_BYTES = 16;

    private final int number;
    /** The first byte of the entry's body. */
    final int kind;
    private final Domain eventDomain;
    private final Domain bodyDomain;

    BatchFormat(int number, int kind, Domain eventDomain, Domain bodyDomain) {
        this.number = number;
        this.kind = kind;
        this.eventDomain = eventDomain;
        this.bodyDomain = bodyDomain;
    }

    public int number() {
        return number;
    }

    static BatchFormat ofKind(int kind) {
        WireReader.require(kind == V1.kind || kind == V2.kind, "unknown kind of entry");
        return kind == V1.kind ? V1 : V2;
    }

    byte[] encode(Id128 tenantId, String tenant, String stream, List<SaltedEvent> events) {
        Id128 firstSalt = events.isEmpty() ? Id128.ZERO : events.get(0).salt();
        // The hashing scratch is free until this returns, and saves growing a buffer for each append.
        WireWriter out = writeHeader(Sha256.scratch(), tenantId, tenant, stream, firstSalt, events.size());
        for (SaltedEvent each : events) {
            if (this == V1 && !each.salt().equals(firstSalt)) {
                throw new IllegalArgumentException("format 1 has one salt");
            }
            writeEvent(out, each.salt(), each.event());
        }
        return out.toBytes();
    }

    /** The salt may be that of any of the events: only format 1 has one here. */
    public WireWriter writeHeader(WireWriter out, Id128 tenantId, String tenant, String stream, Id128 salt,
            int events) {
        tenantId.write(out).string(tenant).string(stream);
        return (this == V1 ? salt.write(out) : out).number(events);
    }

    private void writeEvent(WireWriter out, Id128 salt, Event event) {
        if (this == V2) {
            event.writeWithTime(salt.write(out));
        } else if (event.hasMetadata() || event.occurredAt() != null) {
            throw new IllegalArgumentException("format 1 has no metadata, and no times of events");
        } else {
            event.writeWithoutMetadata(out);
        }
    }

    public Hash eventDigest(Id128 salt, Event event) {
        WireWriter out = this == V1 ? salt.write(new WireWriter()) : new WireWriter();
        writeEvent(out, salt, event);
        return eventDigest(Sha256.local(), out.array(), 0, SALT_BYTES, out.size()).hash();
    }

    /** Of an event whose fields lie from {@code from} to {@code to}. */
    Sha256 eventDigest(Sha256 sha, byte[] bytes, int saltAt, int from, int to) {
        return sha.finish(eventDomain.begin(sha).raw(bytes, saltAt, SALT_BYTES), bytes, from, to - from);
    }

    /** Of a batch whose header lies from {@code from} to {@code to}. */
    public Hash digest(long firstVersion, long timeMillis, byte[] bytes, int from, int to, List<Hash> eventDigests) {
        WireWriter out = beginDigest(Sha256.local(), firstVersion, timeMillis).raw(bytes, from, to - from);
        for (int event = 0; event < eventDigests.size(); event++) {
            eventDigests.get(event).write(out);
        }
        return Sha256.of(out);
    }

    WireWriter beginDigest(Sha256 sha, long firstVersion, long timeMillis) {
        return bodyDomain.begin(sha).number(firstVersion).number(timeMillis);
    }
}
