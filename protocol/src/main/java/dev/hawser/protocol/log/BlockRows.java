package dev.hawser.protocol.log;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import java.util.Arrays;
import java.util.List;

/**
 * Fills a {@link Block}'s arrays from its entries' bytes, where they lie, and makes no object for an entry. Of a peer's bytes
 * it takes exactly the encodings of events, from format 2 on, that {@link Entry#read} takes, and gives the same hashes.
 */
final class BlockRows {
    private final Hash cluster;
    private final SectionRows sections;
    private final BodyLayout layout = new BodyLayout();
    private long[] rows;
    private long[] hashes;
    private int size;
    private boolean format4;
    /** Where the last entry begins, and its body. What lies between is hashed as it stands. */
    private int linkAt;
    private int bodyAt;

    BlockRows(Hash cluster, int expected) {
        this.cluster = cluster;
        rows = new long[expected * Block.WORDS];
        hashes = new long[expected * MerkleTree.WORDS];
        sections = new SectionRows(expected);
    }

    /** Checks and hashes so many entries, which must fill the first {@code length} bytes. */
    static Block scan(Hash cluster, byte[] bytes, int length, int count) {
        WireReader.require(count <= length / Hash.BYTES, "truncated");
        WireReader in = new WireReader(bytes, 0, length);
        BlockRows found = new BlockRows(cluster, count);
        Sha256 sha = Sha256.local();
        for (int entry = 0; entry < count; entry++) {
            found.scanEntry(sha, bytes, in);
        }
        WireReader.require(!in.hasMore(), "trailing bytes");
        return found.block(bytes);
    }

    private void scanEntry(Sha256 sha, byte[] bytes, WireReader in) {
        int row = readRow(bytes, in, false);
        for (int section = 0; section < layout.sections(); section++) {
            long high = layout.streamKey(sha, bytes, section).word(0);
            long low = sha.word(1);
            sections.add(layout, section, high, low);
            for (int event = layout.firstEvent(section); event < layout.endEvent(section); event++) {
                layout.eventKey(sha, bytes, high, low, event);
                sections.addEvent(sha.word(0), sha.word(1));
            }
        }
        layout.digest(sha, bytes).copyTo(rows, row + Block.BODY_DIGEST);
        hashLast(sha, bytes, row);
    }

    /** Adds an entry that this node has encoded, whose events and keys it has hashed already. */
    void addOwn(byte[] bytes, int from, int to, EventsBody body) {
        int row = readOwn(bytes, from, to, body);
        body.digest().copyTo(rows, row + Block.BODY_DIGEST);
        hashLast(Sha256.local(), bytes, row);
    }

    /** The same, and nothing is left to hash. */
    void addOwn(byte[] bytes, int from, int to, Entry entry) {
        int row = readOwn(bytes, from, to, entry.body());
        entry.header().ownerTag().copyTo(rows, row + Block.OWNER_TAG);
        entry.header().bodyDigest().copyTo(rows, row + Block.BODY_DIGEST);
        entry.hash().copyTo(hashes, (size - 1) * MerkleTree.WORDS);
    }

    private int readOwn(byte[] bytes, int from, int to, Body body) {
        int row = readRow(bytes, new WireReader(bytes, from, to), true);
        List<EventBatch> batches = body.sections();
        for (int section = 0; section < batches.size(); section++) {
            UnsequencedAppend append = batches.get(section).unsequenced();
            sections.add(layout, section, append.streamKey().high(), append.streamKey().low());
            List<Id128> keys = append.eventKeys();
            for (int event = 0; event < keys.size(); event++) {
                sections.addEvent(keys.get(event).high(), keys.get(event).low());
            }
        }
        return row;
    }

    /** Adds a row with all but its digests, and returns where it starts. */
    private int readRow(byte[] bytes, WireReader in, boolean own) {
        int row = size++ * Block.WORDS;
        if (row == rows.length) {
            rows = Arrays.copyOf(rows, 2 * rows.length);
            hashes = Arrays.copyOf(hashes, 2 * hashes.length);
        }
        linkAt = in.position();
        rows[row + Block.SHARD] = Shards.read(in);
        rows[row + Block.TERM] = in.number();
        rows[row + Block.INDEX] = in.number();
        WireReader.require(own || (rows[row + Block.TERM] >= 1 && rows[row + Block.INDEX] >= 1),
                "an entry's term and index count from 1");
        for (int word = 0; word < MerkleTree.WORDS; word++) {
            rows[row + Block.PREVIOUS + word] = in.i64();
        }
        bodyAt = in.position();
        int kind = in.u8();
        WireReader.require(own || BodyLayout.isBulk(kind), "a block holds only events, from format 2 on");
        layout.read(kind, in, own);
        format4 |= layout.hasFormat4Events();
        rows[row + Block.END] = in.position();
        rows[row + Block.SECTIONS_END] = (long) sections.size() + layout.sections();
        rows[row + Block.TENANT] = layout.tenantHigh();
        rows[row + Block.TENANT + 1] = layout.tenantLow();
        rows[row + Block.TENANT_NAME_AT] = layout.tenantNameAt();
        rows[row + Block.TENANT_END] = layout.tenantEnd();
        putTimes(bytes, row);
        return row;
    }

    private void putTimes(byte[] bytes, int row) {
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        for (int event = 0; event < layout.events(); event++) {
            long millis = layout.occurredMillis(bytes, event);
            earliest = Math.min(earliest, millis);
            latest = Math.max(latest, millis);
        }
        rows[row + Block.EARLIEST] = earliest;
        rows[row + Block.LATEST] = latest;
    }

    /** As {@link Header#hash}. */
    private void hashLast(Sha256 sha, byte[] bytes, int row) {
        Header.ownerTag(sha, layout.tenantHigh(), layout.tenantLow(), rows[row + Block.INDEX])
                .copyTo(rows, row + Block.OWNER_TAG);
        sha.finish(cluster.write(Domain.ENTRY.begin(sha)).raw(bytes, linkAt, bodyAt - linkAt)
                .words(rows, row + Block.OWNER_TAG, 2 * MerkleTree.WORDS));
        sha.copyTo(hashes, (size - 1) * MerkleTree.WORDS);
    }

    int size() {
        return size;
    }

    Hash hash(int entry) {
        return Hash.at(hashes, entry * MerkleTree.WORDS);
    }

    Block block(byte[] bytes) {
        int words = size * MerkleTree.WORDS;
        return new Block(cluster, bytes, rows, words == hashes.length ? hashes : Arrays.copyOf(hashes, words), sections,
                format4);
    }
}
