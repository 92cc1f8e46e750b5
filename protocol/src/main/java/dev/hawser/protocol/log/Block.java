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
    static final int FIRST_VERSION = 4;
    static final int KEYS_END = 5;
    static final int NAMES_AT = 6;
    static final int TENANT = 7;
    static final int STREAM_KEY = 9;
    static final int PREVIOUS = 11;
    static final int OWNER_TAG = 15;
    static final int BODY_DIGEST = 19;
    static final int WORDS = 23;

    private final Hash cluster;
    private final byte[] bytes;
    private final long[] rows;
    private final long[] hashes;
    /** Two words for each event, entry after entry. */
    private final long[] eventKeys;
    /** Made when first asked for, which for a {@link Run} is never. */
    private @Nullable Hash root;

    Block(Hash cluster, byte[] bytes, long[] rows, long[] hashes, long[] eventKeys) {
        this.cluster = cluster;
        this.bytes = bytes;
        this.rows = rows;
        this.hashes = hashes;
        this.eventKeys = eventKeys;
    }

    /** Of batches that this node has made, and so hashed already. Others read it only if all are of format 2. */
    public static Block of(Hash cluster, List<Entry> entries) {
        int count = entries.size();
        long[] rows = new long[count * WORDS];
        long[] hashes = new long[count * MerkleTree.WORDS];
        int events = 0;
        int weight = 0;
        for (Entry entry : entries) {
            events += ((EventBatch) entry.body()).unsequenced().eventKeys().size();
            weight += entry.body().weight();
        }
        long[] keys = new long[2 * events];
        WireWriter out = new WireWriter(weight);
        for (int i = 0, row = 0, key = 0; i < count; i++, row += WORDS) {
            Entry entry = entries.get(i);
            EventBatch eventBatch = (EventBatch) entry.body();
            UnsequencedAppend unsequenced = eventBatch.unsequenced();
            entry.write(out);
            for (Id128 eventKey : unsequenced.eventKeys()) {
                keys[key++] = eventKey.high();
                keys[key++] = eventKey.low();
            }
            rows[row + END] = out.size();
            rows[row + SHARD] = entry.shard();
            rows[row + TERM] = entry.term();
            rows[row + INDEX] = entry.index();
            rows[row + FIRST_VERSION] = eventBatch.firstVersion();
            rows[row + KEYS_END] = key;
            rows[row + NAMES_AT] = out.size() - unsequenced.encodedBytes() + BatchLayout.NAMES_AT;
            rows[row + TENANT] = unsequenced.tenantId().high();
            rows[row + TENANT + 1] = unsequenced.tenantId().low();
            rows[row + STREAM_KEY] = unsequenced.streamKey().high();
            rows[row + STREAM_KEY + 1] = unsequenced.streamKey().low();
            entry.header().previous().copyTo(rows, row + PREVIOUS);
            entry.header().ownerTag().copyTo(rows, row + OWNER_TAG);
            entry.header().bodyDigest().copyTo(rows, row + BODY_DIGEST);
            entry.hash().copyTo(hashes, i * MerkleTree.WORDS);
        }
        return new Block(cluster, out.array(), rows, hashes, keys);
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
        return encodedBytes() + size() * ENTRY_WEIGHT + keysEnd(size() - 1) / 2 * EVENT_WEIGHT;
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

    Header header(int entry) {
        return new Header(shard(entry), term(entry), index(entry), previous(entry),
                Hash.at(rows, entry * WORDS + OWNER_TAG), Hash.at(rows, entry * WORDS + BODY_DIGEST));
    }

    public long firstVersion(int entry) {
        return rows[entry * WORDS + FIRST_VERSION];
    }

    public int events(int entry) {
        return (keysEnd(entry) - keysStart(entry)) / 2;
    }

    public Id128 tenantId(int entry) {
        return new Id128(rows[entry * WORDS + TENANT], rows[entry * WORDS + TENANT + 1]);
    }

    public Id128 streamKey(int entry) {
        return new Id128(rows[entry * WORDS + STREAM_KEY], rows[entry * WORDS + STREAM_KEY + 1]);
    }

    /** Copies the index keys of the entry's event ids: two words each. */
    public void copyEventKeys(int entry, long[] to, int at) {
        System.arraycopy(eventKeys, keysStart(entry), to, at, keysEnd(entry) - keysStart(entry));
    }

    /** The entry's event ids, in UTF-8. */
    public List<byte[]> eventIds(int entry) {
        int base = (int) (rows[entry * WORDS + NAMES_AT] - BatchLayout.NAMES_AT);
        BatchLayout layout = new BatchLayout();
        layout.read(BatchFormat.V2, new WireReader(ByteBuffer.wrap(bytes, base, end(entry) - base)));
        return layout.ids(bytes, base);
    }

    private int keysStart(int entry) {
        return entry == 0 ? 0 : keysEnd(entry - 1);
    }

    private int keysEnd(int entry) {
        return (int) rows[entry * WORDS + KEYS_END];
    }

    /** A reader at the entry's tenant name, which its stream's name follows. */
    public WireReader names(int entry) {
        int at = (int) rows[entry * WORDS + NAMES_AT];
        return new WireReader(ByteBuffer.wrap(bytes, at, end(entry) - at));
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
