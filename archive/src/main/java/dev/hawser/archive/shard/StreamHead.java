package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.table.Tables;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a replica keeps of a stream whose events are archived.
 *
 * @param index of the entry with that version
 * @param firstIndex of the stream's first entry
 * @param greatestId of all its archived ids, by length and then by bytes, in UTF-8
 */
@SuppressWarnings("ArrayRecordComponent") // never compared, and never changed
public record StreamHead(long version, long index, long firstIndex, byte[] greatestId) {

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

    /** The first few of a tenant's archived streams from a name on, in the order of their names' bytes. */
    public static List<String> names(PageReader pages, Base base, Id128 tenantId, byte[] from, int limit) {
        byte[] prefix = Keys.name(tenantId, new byte[0]);
        TreeSet<Row> found = new TreeSet<>();
        for (Table table : base.heads()) {
            byte[] key = Keys.name(tenantId, from);
            for (int count = 0; count < limit; count++) {
                Row row = Tables.ceiling(pages, table, key);
                if (row == null || Arrays.mismatch(prefix, row.key()) != prefix.length) {
                    break;
                }
                found.add(row);
                key = Arrays.copyOf(row.key(), row.key().length + 1);
            }
        }
        return found.stream().limit(limit).map(row -> new String(row.key(), prefix.length,
                row.key().length - prefix.length, StandardCharsets.UTF_8)).toList();
    }

    /** False for an id that cannot be archived. Counters and ids that begin with the time are all such. */
    public boolean mayHave(byte[] id) {
        return compareIds(id, greatestId) <= 0;
    }

    static byte[] greater(byte[] id, byte[] other) {
        return compareIds(id, other) >= 0 ? id : other;
    }

    private static int compareIds(byte[] id, byte[] other) {
        return id.length != other.length ? id.length - other.length : Arrays.compareUnsigned(id, other);
    }

    StreamHead with(StreamHead other) {
        StreamHead later = other.index >= index ? other : this;
        return new StreamHead(later.version, later.index, Math.min(firstIndex, other.firstIndex),
                greater(greatestId, other.greatestId));
    }

    byte[] encode() {
        return new WireWriter(greatestId.length + 32).number(version).number(index).number(firstIndex).bytes(greatestId)
                .toBytes();
    }

    static StreamHead decode(byte[] value) {
        WireReader in = new WireReader(value);
        return new StreamHead(in.number(), in.number(), in.number(), in.bytes());
    }
}
