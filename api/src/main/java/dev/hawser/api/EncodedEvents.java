package dev.hawser.api;

import dev.hawser.wire.EventEncoding;
import dev.hawser.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An append's events as a node reads them from a request. They are copied once, into an array that is laid out as the
 * append will be stored: with room for its header at the start, and for a salt before each event. An event is decoded only
 * if somebody asks for it.
 */
public final class EncodedEvents extends AbstractList<Event> implements RandomAccess {
    /** Of a salt, and of a tenant's id. */
    private static final int ID_BYTES = 16;

    /** All that limits and pools need to know of an event. */
    public record Outline(String id, String type, int dataBytes, int metadataBytes, boolean timed) {
        /** Decodes no payload. */
        public static Outline of(List<Event> events, int place) {
            if (events instanceof EncodedEvents encoded) {
                return encoded.outlines[place];
            }
            Event event = events.get(place);
            return new Outline(event.id(), event.type(), event.data().length, event.metadata().length,
                    event.occurredAt() != null);
        }

        /** Passes over what {@link Event#readWithTime} reads, and refuses the same. */
        private static Outline read(WireReader in) {
            String id = in.string();
            String type = in.string();
            boolean timed = (EventEncoding.readFlags(in) & EventEncoding.TIMED) != 0;
            Outline outline = new Outline(id, type, in.skipBytes(), in.skipBytes(), timed);
            if (timed) {
                EventEncoding.readEpochSecond(in);
                EventEncoding.readNanos(in);
            }
            return outline;
        }

        /** As {@link Event#size()}. */
        public int size() {
            return dataBytes + metadataBytes;
        }
    }

    private final Outline[] outlines;
    /** Where each event's salt belongs, and then the end. */
    private final int[] starts;
    private final byte[] bytes;
    private boolean lent;

    /** {@code nameBytes} is the length of the tenant's and the stream's names, as they are encoded. */
    EncodedEvents(WireReader in, int nameBytes) {
        int listAt = in.position();
        outlines = new Outline[in.listSize(Limits.APPEND_EVENTS)];
        starts = new int[outlines.length + 1];
        int shift = ID_BYTES + nameBytes - listAt;
        starts[0] = in.position() + shift;
        for (int i = 0; i < outlines.length; i++) {
            outlines[i] = Outline.read(in);
            starts[i + 1] = in.position() + shift + (i + 1) * ID_BYTES;
        }
        bytes = new byte[starts[outlines.length]];
        for (int i = 0; i < outlines.length; i++) {
            int at = starts[i] + ID_BYTES;
            in.copy(starts[i] - shift - i * ID_BYTES, bytes, at, starts[i + 1] - at);
        }
    }

    /** The array, for the caller to fill in a header of this length and the salts. Null if it has no such room, or is taken. */
    public synchronized byte @Nullable [] take(int headerBytes) {
        if (lent || headerBytes != starts[0]) {
            return null;
        }
        lent = true;
        return bytes;
    }

    public int saltAt(int place) {
        return starts[place];
    }

    @Override
    public Event get(int place) {
        int at = starts[Objects.checkIndex(place, size())] + ID_BYTES;
        return Event.readWithTime(new WireReader(ByteBuffer.wrap(bytes).position(at)));
    }

    @Override
    public int size() {
        return outlines.length;
    }
}
