package dev.hawser.storage.index;

import dev.hawser.api.Limits;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that the index needs of some entries, in one array and with no payload. Each entry's <em>summary</em> stands alone, so
 * it may be copied anywhere until {@link Index#add(int, long, long[], int)} takes it. One thread may use this again and again.
 *
 * <p>A summary is a {@link Location}, and the words named here. Then, for each section, come its stream's key, its first
 * version, the number of its events and their keys. Last come the {@link NameRows} of the streams that begin. A removal or hold has
 * no sections, and its encoding follows instead, and then the name of a stream that it erases.
 */
public final class Summaries {
    static final int TENANT_LOW = Location.WORDS;
    /** The least and the greatest, and then the usage. */
    static final int TIMES = TENANT_LOW + 1;
    /** In place of the usage. */
    private static final int RULING_WORDS = TIMES + 2;
    private static final int COUNTS = TIMES + 3;
    static final int SECTIONS = COUNTS + 1;
    static final int SECTION_WORDS = 4;
    private static final int COUNT_BITS = 20;
    private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;
    private static final byte[] RESERVED = Limits.RESERVED_PREFIX.getBytes(StandardCharsets.UTF_8);

    private long[] words = new long[32];
    private int size;

    /** It is replaced as it grows. */
    public long[] words() {
        return words;
    }

    public int size() {
        return size;
    }

    /** Forgets all, and leaves so many words at the start for the caller. */
    public void reset(int kept) {
        size = 0;
        extend(kept);
    }

    /** Adds an entry that is stored at this {@link Location}, and returns where its summary starts. */
    public int add(Block block, int entry, long address, int offset, int length) {
        int at = extend(SECTIONS);
        System.arraycopy(block.hashes(), entry * Location.HASH_WORDS, words, at, Location.HASH_WORDS);
        Location.writeAfterHash(words, at, block.term(entry), block.tenantHigh(entry), address, offset, length);
        words[at + TENANT_LOW] = block.tenantLow(entry);
        words[at + TIMES] = block.earliestMillis(entry);
        words[at + TIMES + 1] = block.latestMillis(entry);
        int sections = block.sections(entry);
        long usage = 0;
        for (int section = 0; section < sections; section++) {
            int events = block.events(entry, section);
            int to = extend(SECTION_WORDS + 2 * events);
            block.copyStreamKey(entry, section, words, to);
            words[to + 2] = block.firstVersion(entry, section);
            words[to + 3] = events;
            block.copyEventKeys(entry, section, words, to + SECTION_WORDS);
            usage += isReserved(block, entry, section) ? 0 : TenantRows.usage(events, block.dataBytes(entry, section));
        }
        long nameRows = 0;
        for (int section = 0; section < sections; section++) {
            nameRows += block.firstVersion(entry, section) == 1
                    ? addName(block.tenantId(entry), block.bytes(), block.streamAt(entry, section),
                            block.streamEnd(entry, section))
                    : 0;
        }
        words[at + TIMES + 2] = usage;
        words[at + COUNTS] = (nameRows << COUNT_BITS | block.events(entry)) << COUNT_BITS | sections;
        return at;
    }

    int add(Entry entry, long address, int offset, int length) {
        if (entry.body() instanceof EventsBody) {
            return add(Block.of(Hash.ZERO, List.of(entry)), 0, address, offset, length);
        }
        int at = extend(SECTIONS);
        Arrays.fill(words, at, size, 0);
        new Location(entry.position(), entry.body().owner().high(), address, offset, length).write(words, at);
        if (entry.body() instanceof RulingEntry body) {
            byte[] encoded = body.ruling().write(new WireWriter()).toBytes();
            int count = Math.ceilDiv(encoded.length, Long.BYTES);
            int to = extend(count);
            ByteBuffer.wrap(Arrays.copyOf(encoded, count * Long.BYTES)).asLongBuffer().get(words, to, count);
            words[at + RULING_WORDS] = count;
            if (body.ruling() instanceof Removal removal && removal.scope() == Removal.Scope.STREAM) {
                // It may have had no event to name it.
                byte[] name = removal.name().getBytes(StandardCharsets.UTF_8);
                long nameRows = addName(removal.tenantId(), name, 0, name.length);
                words[at + COUNTS] = nameRows << (2 * COUNT_BITS);
            }
        }
        return at;
    }

    private static boolean isReserved(Block block, int entry, int section) {
        byte[] bytes = block.bytes();
        int from = block.streamAt(entry, section);
        return bytes[from] == RESERVED[0]
                && Arrays.equals(bytes, from, Math.min(from + RESERVED.length, block.streamEnd(entry, section)),
                        RESERVED, 0, RESERVED.length);
    }

    /** Returns the number of its rows. */
    private int addName(Id128 tenantId, byte[] bytes, int from, int end) {
        int rows = NameRows.count(end - from);
        int to = extend(rows * NameRows.WORDS);
        NameRows.write(tenantId, bytes, from, end, words, to);
        return rows;
    }

    private int extend(int count) {
        size += count;
        if (size > words.length) {
            words = Arrays.copyOf(words, Math.max(size, 2 * words.length));
        }
        return size - count;
    }

    static int sections(long[] words, int at) {
        return (int) words[at + COUNTS] & COUNT_MASK;
    }

    public static int events(long[] words, int at) {
        return (int) (words[at + COUNTS] >>> COUNT_BITS) & COUNT_MASK;
    }

    static int nameRows(long[] words, int at) {
        return (int) (words[at + COUNTS] >>> (2 * COUNT_BITS));
    }

    /** Whether it is the cluster's own entry. */
    public static boolean isControl(long[] words, int at) {
        return events(words, at) == 0 && rulingWords(words, at) == 0 && Location.read(words, at, 0).owner() == 0;
    }

    /** Null unless the entry is a removal or a hold. */
    public static @Nullable Ruling ruling(long[] words, int at) {
        int count = rulingWords(words, at);
        if (count == 0) {
            return null;
        }
        ByteBuffer encoded = ByteBuffer.allocate(count * Long.BYTES);
        encoded.asLongBuffer().put(words, at + SECTIONS, count);
        return WireReader.leading(encoded.array(), Ruling::read);
    }

    private static int rulingWords(long[] words, int at) {
        return sections(words, at) == 0 ? (int) words[at + RULING_WORDS] : 0;
    }

    /** The words of the summary that starts there. */
    public static int length(long[] words, int at) {
        return SECTIONS + sections(words, at) * SECTION_WORDS + 2 * events(words, at)
                + nameRows(words, at) * NameRows.WORDS + rulingWords(words, at);
    }
}
