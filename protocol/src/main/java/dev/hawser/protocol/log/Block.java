package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One leader's flush for one set of members: batches of many shards, as the flat bytes that are sent and stored, with
 * what was found by hashing them in a few arrays. Entry {@code i} stands for a sealed batch of that one entry.
 * Immutable once built or read.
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
    static final int WORDS = 20;

    private final Hash cluster;
    private final byte[] bytes;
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
        int count = entries.size();
        long[] rows = new long[count * WORDS];
        long[] hashes = new long[count * MerkleTree.WORDS];
        boolean format4 = false;
        int weight = 0;
        for (Entry entry : entries) {
            format4 |= entry.body().hasFormat4Events();
            weight += entry.body().weight();
        }
        SectionRows sections = new SectionRows(count);
        WireWriter out = new WireWriter(weight);
        for (int i = 0, row = 0; i < count; i++, row += WORDS) {
            Entry entry = entries.get(i);
            EventsBody body = (EventsBody) entry.body();
            entry.write(out);
            rows[row + TENANT_NAME_AT] = addSections(body, out.size(), sections) + 2L * Long.BYTES;
            rows[row + END] = out.size();
            rows[row + SHARD] = entry.shard();
            rows[row + TERM] = entry.term();
            rows[row + INDEX] = entry.index();
            rows[row + SECTIONS_END] = sections.size();
            rows[row + TENANT] = body.owner().high();
            rows[row + TENANT + 1] = body.owner().low();
            entry.header().previous().copyTo(rows, row + PREVIOUS);
            entry.header().ownerTag().copyTo(rows, row + OWNER_TAG);
            entry.header().bodyDigest().copyTo(rows, row + BODY_DIGEST);
            entry.hash().copyTo(hashes, i * MerkleTree.WORDS);
        }
        return new Block(cluster, out.array(), rows, hashes, sections, format4);
    }

    /** Of a body whose encoding stops at {@code end}. Returns where its tenant's id is. */
    private static int addSections(EventsBody body, int end, SectionRows rows) {
        int tenantAt = end - body.bytesFromTenant();
        int at = tenantAt + body.sections().get(0).unsequenced().tenantBytes()
                + (body instanceof Sections ? Sections.LIST_BYTES + Long.BYTES : 0);
        for (EventBatch section : body.sections()) {
            rows.add(at, section.firstVersion(), section.unsequenced().streamKey());
            section.unsequenced().eventKeys().forEach(rows::addEvent);
            at += section.unsequenced().bytesAfterTenant() + Long.BYTES;
        }
        return tenantAt;
    }

    /** Copies the entries, and computes every hash from their content. */
    public static Block read(Hash cluster, WireReader in) {
        int count = in.smallNumber();
        WireReader.require(count >= 1 && count <= MAX_ENTRIES, "bad number of entries in a block");
        byte[] bytes = in.bytes();
        return new BlockScanner(cluster, bytes, bytes.length, count).scan();
    }

    public void write(WireWriter out) {
        out.number(size()).number(encodedBytes()).raw(bytes, 0, encodedBytes());
    }

    public int size() {
        return rows.length / WORDS;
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
        return new Id128(rows[entry * WORDS + TENANT], rows[entry * WORDS + TENANT + 1]);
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
        return Entry.read(cluster, new WireReader(ByteBuffer.wrap(bytes, start(entry), end(entry) - start(entry))));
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
