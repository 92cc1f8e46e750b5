package dev.hawser.proof;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Consecutive entries of one shard: the tenant's own in full, and of all others only the header. */
public final class ExportPage {
    /** A page ends with the entry that takes it past this size. */
    private static final int BYTES = 1 << 20;

    /** An entry, which is there in full only if the page gives it as the tenant's own. */
    record Item(Header header, LogPosition position, @Nullable Entry own) {}

    private final byte[] bytes;
    final List<Item> items = new ArrayList<>();
    private long count;
    /** What is wrong with the bytes after the items, if anything. */
    @Nullable
    MalformedException damage;

    /** Decodes and hashes a page, which is most of the work of checking it. */
    public ExportPage(Hash cluster, byte[] bytes) {
        this.bytes = bytes;
        WireReader in = new WireReader(bytes);
        try {
            count = in.i64();
            while (items.size() < count) {
                Entry own = in.bool() ? Entry.readWithStubs(cluster, in) : null;
                Header header = own == null ? Header.read(in) : own.header();
                items.add(new Item(header, own == null ? header.position(cluster) : own.position(), own));
            }
            WireReader.require(!in.hasMore(), "bytes after the page's last entry");
        } catch (MalformedException e) {
            damage = e;
        }
    }

    /**
     * Reads a page from {@code first} to at most {@code last}. It starts with the number of entries in it.
     *
     * @param headers may give the header of an entry that is not the tenant's, which is then not read
    * @param entries gives an entry among some around it
     * @param hasTime ends the page early, after one run at least, by saying no
     */
    public static byte[] encode(LongFunction<@Nullable Header> headers, LongFunction<List<Entry>> entries,
            Id128 tenantId, long first, long last,
            BooleanSupplier hasTime) {
        WireWriter out = new WireWriter(1 << 16).i64(0);
        long next = first;
        while (next <= last && out.size() < BYTES && (next == first || hasTime.getAsBoolean())) {
            Header header = headers.apply(next);
            if (header != null) {
                header.write(out.bool(false));
                next++;
                continue;
            }
            for (Entry entry : entries.apply(next)) {
                if (entry.index() == next && next <= last && out.size() < BYTES) {
                    if (entry.body().owner().equals(tenantId)) {
                        entry.write(out.bool(true));
                    } else {
                        entry.header().write(out.bool(false));
                    }
                    next++;
                }
            }
        }
        return ByteBuffer.wrap(out.toBytes()).putLong(0, next - first).array();
    }

    public byte[] bytes() {
        return bytes;
    }

    /** Whether the tenant erases a stream in it. */
    public boolean hasErasure() {
        return items.stream().anyMatch(item -> item.own != null && item.own.body() instanceof RulingEntry entry
                && entry.ruling() instanceof Removal removal && removal.scope() == Removal.Scope.STREAM);
    }

    /** The number of entries that the page says it has. */
    public long count() {
        return count;
    }
}
