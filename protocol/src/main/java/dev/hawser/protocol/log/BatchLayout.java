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
import java.util.stream.IntStream;

/**
 * Checks the encoding of a batch, finds its parts, and hashes them where they lie. It is the only reader of that
 * encoding, for blocks and for single entries. One thread may use it for batch after batch.
 *
 * <p>Offsets count from the tenant's id. Methods that take {@code bytes} expect it at {@code base}.
 */
final class BatchLayout {
    static final long NAMES_AT = 2L * Long.BYTES;

    // The offsets that are kept for each event.
    private static final int SALT = 0;
    private static final int ID = 1;
    private static final int ID_END = 2;
    private static final int END = 3;
    private static final int MARKS = 4;

    private BatchFormat format = BatchFormat.V2;
    private Id128 tenantId = Id128.ZERO;
    private int streamAt;
    private int streamEnd;
    private int headerEnd;
    private int events;
    private int[] marks = new int[MARKS];

    /** Passes over a batch that came from elsewhere. */
    void read(BatchFormat batchFormat, WireReader in) {
        int start = readHeader(batchFormat, in);
        WireReader.require(events >= 1 && events <= Limits.APPEND_EVENTS, "bad number of events");
        readEvents(in, start);
    }

    /** Of a batch that this process encoded or has checked, with any number of events. */
    static BatchLayout of(BatchFormat format, byte[] encoded) {
        BatchLayout layout = new BatchLayout();
        WireReader in = new WireReader(encoded);
        layout.readEvents(in, layout.readHeader(format, in));
        return layout;
    }

    private int readHeader(BatchFormat batchFormat, WireReader in) {
        int start = in.position();
        format = batchFormat;
        tenantId = Id128.read(in);
        in.skipString();
        streamAt = in.position() - start;
        in.skipString();
        streamEnd = in.position() - start;
        if (format == BatchFormat.V1) {
            in.skip(BatchFormat.SALT_BYTES);
        }
        events = in.smallNumber();
        headerEnd = in.position() - start;
        return start;
    }

    private void readEvents(WireReader in, int start) {
        if (events * MARKS > marks.length) {
            marks = new int[events * MARKS];
        }
        boolean v2 = format == BatchFormat.V2;
        for (int mark = 0; mark < events * MARKS; mark += MARKS) {
            marks[mark + SALT] = v2 ? in.position() - start : streamEnd;
            in.skip(v2 ? BatchFormat.SALT_BYTES : 0);
            marks[mark + ID] = in.position() - start;
            in.skipString();
            marks[mark + ID_END] = in.position() - start;
            in.skipString(); // the type
            in.bool();
            in.skipBytes(); // the data
            if (v2) {
                in.skipBytes(); // the metadata
            }
            marks[mark + END] = in.position() - start;
        }
    }

    Id128 tenantId() {
        return tenantId;
    }

    int headerEnd() {
        return headerEnd;
    }

    int events() {
        return events;
    }

    Id128 streamKey(byte[] bytes, int base) {
        return finishKey(beginStreamKey(tenantId).raw(bytes, base + streamAt, streamEnd - streamAt));
    }

    Id128 eventKey(byte[] bytes, int base, Id128 streamKey, int event) {
        int idAt = marks[event * MARKS + ID];
        return finishKey(beginEventKey(streamKey).raw(bytes, base + idAt, marks[event * MARKS + ID_END] - idAt));
    }

    static WireWriter beginStreamKey(Id128 tenantId) {
        return tenantId.write(Domain.STREAM_KEY.begin());
    }

    static WireWriter beginEventKey(Id128 streamKey) {
        return streamKey.write(Domain.EVENT_KEY.begin());
    }

    /**
     * A tenant learns its id from its proofs, so this must resist collisions with no secret in it. A faster keyed hash
     * would need a secret of the cluster's, and gains little: see journal/format-2.md.
     */
    static Id128 finishKey(WireWriter begunAndNamed) {
        return Id128.of(Sha256.of(begunAndNamed));
    }

    Hash eventDigest(byte[] bytes, int base, int event) {
        int mark = event * MARKS;
        return format.eventDigest(bytes, base + marks[mark + SALT], base + marks[mark + ID], base + marks[mark + END]);
    }

    /** Each in UTF-8. */
    List<byte[]> ids(byte[] bytes, int base) {
        return IntStream.range(0, events).mapToObj(event -> readerAt(bytes, base, event, ID).bytes()).toList();
    }

    Id128 salt(byte[] encoded, int event) {
        return Id128.read(readerAt(encoded, 0, event, SALT));
    }

    Event event(byte[] bytes, int base, int event) {
        WireReader in = readerAt(bytes, base, event, ID);
        return format == BatchFormat.V1 ? Event.readWithoutMetadata(in) : Event.read(in);
    }

    private WireReader readerAt(byte[] bytes, int base, int event, int mark) {
        WireReader in = new WireReader(bytes);
        in.skip(base + marks[event * MARKS + mark]);
        return in;
    }
}
