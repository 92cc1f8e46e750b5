package dev.hawser.protocol.log;

import dev.hawser.api.StoredEvent;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An encoded entry, hashed where it lies, for a reader who wants only its events. It has the position that
 * {@link Entry#read} would give. An event is copied out when it is asked for, so the bytes must not change until then.
 */
public final class EntryView {
    private final byte[] bytes;
    private final BatchLayout layout = new BatchLayout();
    private final LogPosition position;
    // A control entry leaves these as they are: it has no owner and no events.
    private long firstVersion = 1;
    private long timeMillis;
    private int base;
    private String tenant = "";
    private String stream = "";
    private int weight;

    /** Throws {@link dev.hawser.wire.MalformedException} unless the first {@code length} bytes begin with an entry. */
    public EntryView(Hash cluster, byte[] bytes, int length) {
        this.bytes = bytes;
        WireReader in = new WireReader(ByteBuffer.wrap(bytes, 0, length));
        int shard = Shards.read(in);
        long term = in.number();
        long index = in.number();
        Hash previous = Hash.read(in);
        int kind = in.u8();
        Hash digest = ControlEntry.isKind(kind)
                ? ControlEntry.read(kind, in).digest()
                : readBatch(BatchFormat.ofKind(kind), in);
        position = new Header(shard, term, index, previous, Header.ownerTag(tenantId(), index), digest)
                .position(cluster);
    }

    private Hash readBatch(BatchFormat format, WireReader in) {
        firstVersion = in.number();
        timeMillis = in.number();
        base = in.position();
        layout.read(format, in);
        weight = UnsequencedAppend.weight(in.position() - base, layout.events());

        WireReader names = new WireReader(bytes);
        names.skip(base + (int) BatchLayout.NAMES_AT);
        tenant = names.string();
        stream = names.string();

        Hash[] digests = new Hash[layout.events()];
        Arrays.setAll(digests, event -> layout.eventDigest(bytes, base, event));
        return format.digest(firstVersion, timeMillis, bytes, base, base + layout.headerEnd(), Arrays.asList(digests));
    }

    public LogPosition position() {
        return position;
    }

    public Id128 tenantId() {
        return layout.tenantId();
    }

    public String tenant() {
        return tenant;
    }

    public String stream() {
        return stream;
    }

    /** 0 for a control entry. */
    public long timeMillis() {
        return timeMillis;
    }

    public long firstVersion() {
        return firstVersion;
    }

    public boolean has(long version) {
        return version >= firstVersion && version - firstVersion < layout.events();
    }

    /** As {@link Body#weight()}. */
    public int weight() {
        return weight;
    }

    /** An event that it {@link #has}, as a client sees it. */
    public StoredEvent stored(long version) {
        return new StoredEvent(tenant, stream, version, position.index(), timeMillis,
                layout.event(bytes, base, (int) (version - firstVersion)));
    }
}
