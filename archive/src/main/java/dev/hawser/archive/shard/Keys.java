package dev.hawser.archive.shard;

import dev.hawser.archive.table.Row;
import dev.hawser.archive.volume.ChainPage;
import dev.hawser.protocol.ids.Id128;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The keys of a shard's tables. A stream's rows lie together, so a busy stream needs few pages in the cache. */
final class Keys {
    /** The entries of one span have the same index but for so many bits. */
    static final int SHORT_SPAN_BITS = 12;
    static final int LONG_SPAN_BITS = 22;

    private static final byte STRETCH = 0;
    private static final byte SLOTS = 1;
    private static final byte VERSION = 2;
    private static final byte EVENT = 3;
    private static final byte HEAD = 4;
    private static final byte NAME = 5;
    private static final byte CHAIN = 6;
    private static final byte PAGE = 7;
    private static final byte SPAN = 8;
    private static final byte TENANT = 9;
    private static final int STREAM_END = 1 + 2 * Long.BYTES;

    private Keys() {}

    /** To the page of the stretch that ends at this index. */
    static byte[] stretch(long lastIndex) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(STRETCH).putLong(lastIndex).array();
    }

    /** Of a stretch's key, or a chain page's. */
    static long lastIndexOf(byte[] key) {
        return ByteBuffer.wrap(key).getLong(1);
    }

    /** To the page of {@link Slots} that ends at this index. */
    static byte[] slots(long lastIndex) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(SLOTS).putLong(lastIndex).array();
    }

    /** To the {@link ChainPage} that ends at this index. */
    static byte[] chain(long lastIndex) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(CHAIN).putLong(lastIndex).array();
    }

    /** To a {@link PageRow}. */
    static byte[] page(PageRow.Id id) {
        return ByteBuffer.allocate(1 + Long.BYTES + Integer.BYTES).put(PAGE).putLong(id.volumeEnd()).putInt(id.number())
                .array();
    }

    /** To the {@link TenantRow} of the span that has this index. */
    static byte[] span(Id128 tenant, int bits, long index) {
        return under(SPAN, tenant, 1 + Long.BYTES).put((byte) bits).putLong(index >>> bits).array();
    }

    /** To a {@link TenantRow}, in the tables of heads. */
    static byte[] tenant(Id128 tenant) {
        return under(TENANT, tenant, 0).array();
    }

    /** To the {@link VersionRow} of the events whose last has this version. */
    static byte[] version(Id128 stream, long lastVersion) {
        return under(VERSION, stream, Long.BYTES).putLong(lastVersion).array();
    }

    /** To the index of the event's entry. It keeps 96 bits of the id's key, as a node's own index does. */
    static byte[] event(Id128 stream, Id128 event) {
        return under(EVENT, stream, Long.BYTES + Integer.BYTES).putLong(event.high())
                .putInt((int) (event.low() >>> Integer.SIZE)).array();
    }

    /** To a {@link StreamHead}, in the tables of heads. */
    static byte[] head(Id128 stream) {
        return under(HEAD, stream, 0).array();
    }

    /** To nothing, in the tables of heads. It lists a tenant's streams in order. */
    static byte[] name(Id128 tenantId, byte[] stream) {
        return under(NAME, tenantId, stream.length).put(stream).array();
    }

    static String streamOf(byte[] nameKey) {
        return new String(nameKey, STREAM_END, nameKey.length - STREAM_END, StandardCharsets.UTF_8);
    }

    /** Null unless it is a key from {@link #tenant}. */
    static @Nullable Id128 tenantOf(byte[] key) {
        return idUnder(TENANT, key);
    }

    /** Null unless it is a key from {@link #name}. */
    static @Nullable Id128 tenantOfName(byte[] key) {
        return idUnder(NAME, key);
    }

    private static @Nullable Id128 idUnder(byte kind, byte[] key) {
        ByteBuffer bytes = ByteBuffer.wrap(key);
        return bytes.get() == kind ? new Id128(bytes.getLong(), bytes.getLong()) : null;
    }

    static boolean isHead(byte[] key) {
        return key[0] == HEAD;
    }

    static boolean isTenantRow(byte[] key) {
        return key[0] == SPAN || key[0] == TENANT;
    }

    /** Of the stream's key. */
    static long highHalfOf(byte[] headKey) {
        return ByteBuffer.wrap(headKey).getLong(1);
    }

    /** Whether it is of a kind that is often sought in vain. */
    static boolean isFiltered(byte[] key) {
        return key[0] == EVENT || key[0] == HEAD || key[0] == TENANT;
    }

    /** A leader that lied could have repeated an id. The first stays, as the answer to a retry. */
    static Row combine(Row older, Row newer) {
        return switch (older.key()[0]) {
            case HEAD ->
                new Row(older.key(), StreamHead.decode(older.value()).with(StreamHead.decode(newer.value())).encode());
            case SPAN, TENANT ->
                new Row(older.key(), TenantRow.decode(older.value()).plus(TenantRow.decode(newer.value())).encode());
            default -> older;
        };
    }

    static long versionOf(byte[] versionKey) {
        return ByteBuffer.wrap(versionKey).getLong(STREAM_END);
    }

    static boolean haveOneStream(byte[] versionKey, byte[] other) {
        return other.length == versionKey.length && Arrays.equals(versionKey, 0, STREAM_END, other, 0, STREAM_END);
    }

    private static ByteBuffer under(byte kind, Id128 id, int more) {
        return ByteBuffer.allocate(STREAM_END + more).put(kind).putLong(id.high()).putLong(id.low());
    }
}
