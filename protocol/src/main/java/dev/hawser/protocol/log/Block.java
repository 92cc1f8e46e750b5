package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One leader's flush for one set of members: batches of many shards, as the flat bytes that are sent and stored, with
 * what was found by hashing them in a few arrays. Entry {@code i} stands for a sealed batch of that one entry.
 * Immutable once built or read, until {@link #takeBytes}.
 */
public final class Block {
    /** With the most statements under one signature, this keeps every entry's path within {@link Seal#MAX_DEPTH}. */
    public static final int MAX_ENTRIES = 1 << 10;

    static final int ENTRY_WEIGHT = 96;
    static final int EVENT_WEIGHT = 96;

    // The words of an entry's row.
    static final int END = 0;
    static final int SHARD = 1;
    static final int TERM = 2;
    static final int INDEX = 3;
    static final int SECTIONS_END = 4;
    static final int TENANT_NAME_AT = 5;
    static final int TENANT = 6;
    static final int PREVIOUS = 8;
    static final int OWNER_TAG = 12;
    static final int BODY_DIGEST = 16;
    static final int TENANT_END = 20;
    static final int EARLIEST = 21;
    static final int LATEST = 22;
    static final int WORDS = 23;

    private static final byte[] TAKEN = {};

    private final Hash cluster;
    private byte[] bytes;
    private final long[] rows;
    private final long[] hashes;
    private final SectionRows sections;
    private final boolean format4;
    /** Made when first asked for, which for a {@link Run} is never. */
    private @Nullable Hash root;

    Block(Hash cluster, byte[] bytes, long[] rows, long[] hashes, SectionRows sections, boolean format4) {
        this.cluster = cluster;
        this.bytes = bytes;
        this.rows = rows;
        this.hashes = hashes;
        this.sections = sections;
        this.format4 = format4;
    }

    /** Of batches that this node has made, and so hashed already. Others read it only if none is of format 1. */
    public static Block of(Hash cluster, List<Entry> entries) {
        int weight = 0;
        for (Entry entry : entries) {
            weight += entry.body().weight();
        }
        BlockRows rows = new BlockRows(cluster, entries.size());
        WireWriter out = new WireWriter(weight);
        for (Entry entry : entries) {
            int start = out.size();
            entry.write(out);
            rows.addOwn(out.array(), start, out.size(), entry);
        }
        return rows.block(out.array());
    }

    public static Block read(Hash cluster, WireReader in) {
        return read(cluster, in, byte[]::new);
    }

    /**
     * Copies the entries, and computes every hash from their content.
     *
     * @param arrays gives the array to copy them to, of at least that length
     */
    public static Block read(Hash cluster, WireReader in, IntFunction<byte[]> arrays) {
        int count = in.smallNumber();
        WireReader.require(count >= 1 && count <= MAX_ENTRIES, "bad number of entries in a block");
        int length = in.skipBytes();
        byte[] bytes = arrays.apply(length);
        in.copy(in.position() - length, bytes, 0, length);
        return BlockRows.scan(cluster, bytes, length, count);
    }

    /** Gives up its array for another use. Its numbers and hashes stay, and whatever needs its bytes throws. */
    public byte[] takeBytes() {
        byte[] taken = bytes;
        bytes = TAKEN;
        return taken;
    }

    public void write(WireWriter out) {
        writeCounts(out).raw(bytes, 0, encodedBytes());
    }

    /** What {@link #write} puts before the entries. */
    public WireWriter writeCounts(WireWriter out) {
        return out.number(size()).number(encodedBytes());
    }

    public int size() {
        return hashes.length / MerkleTree.WORDS;
    }

    public int encodedBytes() {
        return end(size() - 1);
    }

    /** At least the weight of its entries once they are decoded. */
    public int weight() {
        return encodedBytes() + size() * ENTRY_WEIGHT + sections.events(0, sections.size()) * EVENT_WEIGHT;
    }

    /** The statement that the leader seals, and the name by which members ack the block. */
    public Hash root() {
        Hash known = root;
        if (known == null) {
            known = new MerkleTree(hashes).root();
            root = known;
        }
        return known;
    }

    /** The entries' hashes, four words each. The caller must not change them. */
    public long[] hashes() {
        return hashes;
    }

    /** The array that holds the entries' encodings. The caller must not change it. */
    public byte[] bytes() {
        return bytes;
    }

    /** Where the entry's encoding, which {@link Entry#read} reads, starts in {@link #bytes}. */
    public int start(int entry) {
        return entry == 0 ? 0 : end(entry - 1);
    }

    public int end(int entry) {
        return (int) rows[entry * WORDS + END];
    }

    public int shard(int entry) {
        return (int) rows[entry * WORDS + SHARD];
    }

    public long term(int entry) {
        return rows[entry * WORDS + TERM];
    }

    public long index(int entry) {
        return rows[entry * WORDS + INDEX];
    }

    public Hash hash(int entry) {
        return Hash.at(hashes, entry * MerkleTree.WORDS);
    }

    public Hash previous(int entry) {
        return Hash.at(rows, entry * WORDS + PREVIOUS);
    }

    /** Whether the entry's previous hash has these words. */
    public boolean follows(int entry, long a, long b, long c, long d) {
        int at = entry * WORDS + PREVIOUS;
        return rows[at] == a && rows[at + 1] == b && rows[at + 2] == c && rows[at + 3] == d;
    }

    /** Copies the entry's previous hash, its owner tag and its body's digest: twelve words. */
    public void copyDigests(int entry, long[] to) {
        System.arraycopy(rows, entry * WORDS + PREVIOUS, to, 0, 3 * MerkleTree.WORDS);
    }

    public Header header(int entry) {
        return new Header(shard(entry), term(entry), index(entry), previous(entry),
                Hash.at(rows, entry * WORDS + OWNER_TAG), Hash.at(rows, entry * WORDS + BODY_DIGEST));
    }

    /** As {@link Body#hasFormat4Events()}, of any of its entries. */
    public boolean hasFormat4Events() {
        return format4;
    }

    /** 1 for a plain append. */
    public int sections(int entry) {
        return firstSection(entry + 1) - firstSection(entry);
    }

    public int events(int entry) {
        return sections.events(firstSection(entry), firstSection(entry + 1));
    }

    public Id128 tenantId(int entry) {
        return new Id128(tenantHigh(entry), tenantLow(entry));
    }

    public long tenantHigh(int entry) {
        return rows[entry * WORDS + TENANT];
    }

    public long tenantLow(int entry) {
        return rows[entry * WORDS + TENANT + 1];
    }

    /** Where the tenant's name begins in {@link #bytes}, as UTF-8. */
    public int tenantAt(int entry) {
        return BodyLayout.textAt(bytes, (int) rows[entry * WORDS + TENANT_NAME_AT]);
    }

    public int tenantEnd(int entry) {
        return (int) rows[entry * WORDS + TENANT_END];
    }

    /** The least {@link BodyLayout#occurredMillis} of the entry's events. */
    public long earliestMillis(int entry) {
        return rows[entry * WORDS + EARLIEST];
    }

    public long latestMillis(int entry) {
        return rows[entry * WORDS + LATEST];
    }

    public String tenant(int entry) {
        return BodyLayout.readerAt(bytes, (int) rows[entry * WORDS + TENANT_NAME_AT]).string();
    }

    public String stream(int entry, int section) {
        return BodyLayout.readerAt(bytes, sections.streamAt(firstSection(entry) + section)).string();
    }

    public Id128 streamKey(int entry, int section) {
        return sections.streamKey(firstSection(entry) + section);
    }

    /** Copies the two words of {@link #streamKey}. */
    public void copyStreamKey(int entry, int section, long[] to, int at) {
        sections.copyStreamKey(firstSection(entry) + section, to, at);
    }

    /** Where the stream's name begins in {@link #bytes}, as UTF-8. */
    public int streamAt(int entry, int section) {
        return BodyLayout.textAt(bytes, sections.streamAt(firstSection(entry) + section));
    }

    public int streamEnd(int entry, int section) {
        return sections.streamEnd(firstSection(entry) + section);
    }

    /** As {@link BodyLayout#dataBytes}. */
    public int dataBytes(int entry, int section) {
        return sections.dataBytes(firstSection(entry) + section);
    }

    public long firstVersion(int entry, int section) {
        return sections.firstVersion(firstSection(entry) + section);
    }

    public int events(int entry, int section) {
        int at = firstSection(entry) + section;
        return sections.events(at, at + 1);
    }

    /** Copies the index keys of the section's event ids: two words each. */
    public void copyEventKeys(int entry, int section, long[] to, int at) {
        sections.copyEventKeys(firstSection(entry) + section, to, at);
    }

    /** Has the layout walk the entry, for what no row holds. Its offsets then count in {@link #bytes}. */
    public void lay(int entry, BodyLayout layout) {
        WireReader in = Entry.skipLink(BodyLayout.readerAt(bytes, start(entry)));
        layout.read(in.u8(), in);
    }

    private int firstSection(int entry) {
        return entry == 0 ? 0 : (int) rows[(entry - 1) * WORDS + SECTIONS_END];
    }

    /** Decodes an entry, and hashes it again. */
    public Entry entry(int entry) {
        return Entry.read(cluster, new WireReader(bytes, start(entry), end(entry)));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Block block && root().equals(block.root());
    }

    @Override
    public int hashCode() {
        return root().hashCode();
    }
}
