package dev.hawser.protocol.log;

import dev.hawser.api.StoredEvent;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireWriter;
import java.util.List;

/** A plain append, or one of an entry's {@link Sections}: events of one stream, with consecutive versions from {@code firstVersion}. */
public record EventBatch(long firstVersion, long timeMillis, UnsequencedAppend unsequenced) implements EventsBody {
    public long lastVersion() {
        return firstVersion + unsequenced.eventKeys().size() - 1;
    }

    /** The event with the given version, as a client sees it. */
    public StoredEvent stored(long version, long index) {
        return new StoredEvent(unsequenced.tenant(), unsequenced.stream(), version, index, timeMillis,
                unsequenced.events().get((int) (version - firstVersion)));
    }

    @Override
    public Hash digest() {
        return unsequenced.digest(firstVersion, timeMillis);
    }

    @Override
    public Id128 owner() {
        return unsequenced.tenantId();
    }

    @Override
    public int weight() {
        return unsequenced.weight();
    }

    @Override
    public void write(WireWriter out) {
        unsequenced.write(out.u8(unsequenced.format().kind).number(firstVersion).number(timeMillis));
    }

    @Override
    public boolean atomic() {
        return true;
    }

    /** Where it has this stream's event, or -1. No hash covers the keys of a stub, so another stream's may claim any. */
    public int placeOf(Id128 streamKey, Id128 eventKey) {
        return unsequenced.streamKey().equals(streamKey) ? unsequenced.eventKeys().indexOf(eventKey) : -1;
    }

    @Override
    public List<EventBatch> sections() {
        return List.of(this);
    }

    @Override
    public boolean hasFormat4Events() {
        return unsequenced.hasTimes() || hasStubs();
    }

    @Override
    public boolean hasStubs() {
        return unsequenced.remains() != Remains.EVENTS;
    }

    @Override
    public int bytesFromTenant() {
        return unsequenced.tenantBytes() + unsequenced.bytesAfterTenant();
    }
}
