package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.table.Tables;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Removal;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a replica keeps of a stream whose events are archived.
 *
 * @param index of the entry with that version
 * @param firstIndex of the stream's first entry
 * @param greatestId of all its archived ids, by length and then by bytes, in UTF-8; or a bound above it, once its event has been removed
 * @param idIndex of the entry with that id, or 0 if that is not known
 */
@SuppressWarnings("ArrayRecordComponent") // never compared, and never changed
public record StreamHead(long version, long index, long firstIndex, byte[] greatestId, long idIndex) {
    static StreamHead erasedAt(long index) {
        return new StreamHead(Removal.ERASED_VERSION, index, index, new byte[0], 0);
    }

    /** Null if the base has no event of that stream. */
    public static @Nullable StreamHead find(PageReader pages, Base base, Id128 stream) {
        StreamHead head = null;
        for (byte[] value : Tables.get(pages, base.heads(), Keys.head(stream))) {
            head = head == null ? decode(value) : head.with(decode(value));
        }
        return head;
    }

    /** The same from the newest table that has it, so only its version and index are those of the whole stream. */
    public static @Nullable StreamHead newest(PageReader pages, Base base, Id128 stream) {
        byte[] key = Keys.head(stream);
        for (Table table : base.heads().reversed()) {
            List<byte[]> found = Tables.get(pages, List.of(table), key);
            if (!found.isEmpty()) {
                return decode(found.getFirst());
            }
        }
        return null;
    }

    /** The same for those of many streams that the base has. Their pages are fetched together. */
    public static Map<Id128, StreamHead> newest(PageReader pages, Base base, List<Id128> streams) {
        Map<Id128, StreamHead> heads = new HashMap<>();
        Tables.forEachFound(pages, base.heads().stream()
                .flatMap(table -> streams.stream().map(stream -> new Tables.Probe(table, Keys.head(stream)))).toList(),
                (value, probe) -> heads.put(streams.get(probe % streams.size()), decode(value)));
        return heads;
    }

    /** The first few of a tenant's archived streams from a name on, in the order of their names' bytes. */
    public static List<String> names(PageReader pages, Base base, Id128 tenantId, byte[] from, int limit) {
        byte[] prefix = Keys.name(tenantId, new byte[0]);
        TreeSet<Row> found = new TreeSet<>();
        for (Table table : base.heads()) {
            byte[] key = Keys.name(tenantId, from);
            for (int count = 0; count < limit;) {
                List<Row> rows = Tables.restOfLeaf(pages, table, key).stream().limit(limit - count)
                        .takeWhile(row -> Arrays.mismatch(prefix, row.key()) == prefix.length).toList();
                if (rows.isEmpty()) {
                    break;
                }
                found.addAll(rows);
                count += rows.size();
                key = Arrays.copyOf(rows.getLast().key(), rows.getLast().key().length + 1);
            }
        }
        return found.stream().limit(limit).map(row -> Keys.streamOf(row.key())).toList();
    }

    /** False for an id that cannot be archived. Counters and ids that begin with the time are all such. */
    public boolean mayHave(byte[] id) {
        return compareIds(id, greatestId) <= 0;
    }

    static byte[] greater(byte[] id, byte[] other) {
        return compareIds(id, other) >= 0 ? id : other;
    }

    /** The order in which ids rise. */
    public static int compareIds(byte[] id, byte[] other) {
        return id.length != other.length ? id.length - other.length : Arrays.compareUnsigned(id, other);
    }

    boolean isErased() {
        return version == Removal.ERASED_VERSION;
    }

    /** Its greatest id is of no earlier entry. */
    long leastIdIndex() {
        return Math.max(firstIndex, idIndex);
    }

    /** No byte of UTF-8 has all its bits set. */
    StreamHead withoutId() {
        byte[] bound = new byte[greatestId.length];
        Arrays.fill(bound, (byte) -1);
        return new StreamHead(version, index, firstIndex, bound, 0);
    }

    StreamHead with(StreamHead other) {
        StreamHead later = isErased() || (!other.isErased() && other.index < index) ? this : other;
        StreamHead withId = later.isErased() ? later : compareIds(greatestId, other.greatestId) >= 0 ? this : other;
        return new StreamHead(later.version, later.index, Math.min(firstIndex, other.firstIndex), withId.greatestId,
                withId.idIndex);
    }

    byte[] encode() {
        WireWriter out = new WireWriter(greatestId.length + 32).number(version).number(index).number(firstIndex)
                .bytes(greatestId);
        return (idIndex == 0 ? out : out.number(index - idIndex)).toBytes();
    }

    static StreamHead decode(byte[] value) {
        WireReader in = new WireReader(value);
        long version = in.number();
        long index = in.number();
        return new StreamHead(version, index, in.number(), in.bytes(), in.hasMore() ? index - in.number() : 0);
    }
}
