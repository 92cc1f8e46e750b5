package dev.hawser.protocol.log;

import dev.hawser.api.StoredEvent;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An encoded entry, hashed where it lies, for a reader who wants only its events. It has the position that
 * {@link Entry#readWithStubs} would give. An event is copied out when it is asked for, so the bytes must not change until then.
 */
public final class EntryView {
    private final byte[] bytes;
    private final BodyLayout layout = new BodyLayout();
    private final LogPosition position;
    private final String tenant;
    private final String[] streams;
    private final @Nullable RulingEntry ruling;
    /** The keys of each section's events, with their places in it. A retry asks for them all, so each id is hashed once. */
    private final List<Map<Id128, Integer>> places = new ArrayList<>(0);

    /** Throws {@link dev.hawser.wire.MalformedException} unless the first {@code length} bytes begin with an entry. */
    public EntryView(Hash cluster, byte[] bytes, int length) {
        this.bytes = bytes;
        WireReader in = new WireReader(bytes, 0, length);
        int shard = Shards.read(in);
        long term = in.number();
        long index = in.number();
        Hash previous = Hash.read(in);
        int kind = in.u8();
        Hash digest;
        ruling = Ruling.isKind(kind) ? RulingEntry.read(kind, in) : null;
        if (ruling != null) {
            digest = ruling.digest();
            tenant = ruling.ruling().tenant();
        } else if (ControlEntry.isKind(kind)) {
            digest = ControlEntry.read(kind, in).digest();
            tenant = "";
        } else {
            layout.readWithStubs(kind, in);
            digest = layout.digest(bytes);
            tenant = layout.tenant(bytes);
        }
        streams = new String[layout.sections()];
        Arrays.setAll(streams, section -> layout.stream(bytes, section));
        position = new Header(shard, term, index, previous, Header.ownerTag(tenantId(), index), digest)
                .position(cluster);
    }

    public LogPosition position() {
        return position;
    }

    public Id128 tenantId() {
        return ruling == null ? layout.tenantId() : ruling.owner();
    }

    /** Null unless it is a removal or a hold, which has no sections. */
    public @Nullable RulingEntry ruling() {
        return ruling;
    }

    public String tenant() {
        return tenant;
    }

    /** 1 for a plain append, and 0 for a control entry. */
    public int sections() {
        return streams.length;
    }

    /** As {@link EventsBody#atomic()}. */
    public boolean atomic() {
        return layout.atomic();
    }

    /** As {@link Body#hasStubs()}. A {@link TenantStub} has no sections. */
    public boolean hasStubs() {
        return layout.hasStubs();
    }

    /** A stub still {@link #has} its versions, but nobody may ask for them as {@link #stored}. */
    public Remains remains(int section) {
        return layout.remains(section);
    }

    public int events(int section) {
        return layout.endEvent(section) - layout.firstEvent(section);
    }

    /** As {@link BodyLayout#dataBytes}. */
    public int dataBytes(int section) {
        return layout.dataBytes(section);
    }

    public String stream(int section) {
        return streams[section];
    }

    /** 0 for a control entry. */
    public long timeMillis() {
        return layout.timeMillis();
    }

    public long firstVersion(int section) {
        return layout.firstVersion(section);
    }

    public boolean has(int section, long version) {
        return version >= firstVersion(section)
                && version - firstVersion(section) < events(section);
    }

    /** The section that has this version of the stream, or -1. */
    public int sectionOf(String stream, long version) {
        for (int section = 0; section < streams.length; section++) {
            if (has(section, version) && streams[section].equals(stream)) {
                return section;
            }
        }
        return -1;
    }

    public boolean hasVersion(Id128 streamKey, long version) {
        for (int section = 0; section < streams.length; section++) {
            if (has(section, version) && layout.streamKey(bytes, section).equals(streamKey)) {
                return true;
            }
        }
        return false;
    }

    public boolean hasEvent(Id128 eventKey) {
        for (int section = 0; section < streams.length; section++) {
            if (placeOf(section, eventKey) >= 0) {
                return true;
            }
        }
        return false;
    }

    /** The event's place in the section, or -1. A stub may claim any key, so the caller must know the section's stream. */
    public int placeOf(int section, Id128 eventKey) {
        while (places.size() <= section) {
            places.add(placesIn(places.size()));
        }
        return places.get(section).getOrDefault(eventKey, -1);
    }

    private Map<Id128, Integer> placesIn(int section) {
        Id128 streamKey = layout.streamKey(bytes, section);
        Map<Id128, Integer> found = new HashMap<>();
        for (int place = 0; place < events(section); place++) {
            found.putIfAbsent(layout.eventKey(bytes, streamKey, layout.firstEvent(section) + place), place);
        }
        return found;
    }

    /** As {@link Body#weight()}. */
    public int weight() {
        return layout.weight();
    }

    /** An event that it {@link #has}, as a client sees it. */
    public StoredEvent stored(int section, long version) {
        return new StoredEvent(tenant, streams[section], version, position.index(), timeMillis(),
                layout.event(bytes, layout.firstEvent(section) + (int) (version - firstVersion(section))));
    }
}
