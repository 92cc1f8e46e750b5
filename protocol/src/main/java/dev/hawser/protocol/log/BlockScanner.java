package dev.hawser.protocol.log;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Checks and hashes a block's entries where they lie. It takes exactly the encodings of format 2 batches that {@link Entry#read}
 * takes, and gives the same hashes, but keeps nothing of an entry beyond its row.
 */
final class BlockScanner {
    private final Hash cluster;
    private final byte[] bytes;
    private final WireReader in;
    private final long[] rows;
    private final long[] hashes;
    private long[] keys;
    private int keyWords;
    private final BatchLayout layout = new BatchLayout();
    private final List<Hash> digests = new ArrayList<>();

    BlockScanner(Hash cluster, byte[] bytes, int length, int count) {
        this.cluster = cluster;
        this.bytes = bytes;
        in = new WireReader(ByteBuffer.wrap(bytes, 0, length));
        WireReader.require(count <= length / Hash.BYTES, "truncated");
        rows = new long[count * Block.WORDS];
        hashes = new long[count * MerkleTree.WORDS];
        keys = new long[2 * count];
    }

    Block scan() {
        for (int entry = 0; entry * Block.WORDS < rows.length; entry++) {
            scan(entry * Block.WORDS).copyTo(hashes, entry * MerkleTree.WORDS);
        }
        WireReader.require(!in.hasMore(), "trailing bytes");
        return new Block(cluster, bytes, rows, hashes, keys);
    }

    private Hash scan(int row) {
        int shard = Shards.read(in);
        long term = in.number();
        long index = in.number();
        WireReader.require(term >= 1 && index >= 1, "an entry's term and index count from 1");
        Hash previous = Hash.read(in);
        WireReader.require(in.u8() == BatchFormat.V2.kind, "a block holds only batches of format 2");
        Hash bodyDigest = scanBatch(row);
        Hash ownerTag = Header.ownerTag(layout.tenantId(), index);
        rows[row + Block.END] = in.position();
        rows[row + Block.SHARD] = shard;
        rows[row + Block.TERM] = term;
        rows[row + Block.INDEX] = index;
        previous.copyTo(rows, row + Block.PREVIOUS);
        ownerTag.copyTo(rows, row + Block.OWNER_TAG);
        bodyDigest.copyTo(rows, row + Block.BODY_DIGEST);
        return new Header(shard, term, index, previous, ownerTag, bodyDigest).hash(cluster);
    }

    private Hash scanBatch(int row) {
        long firstVersion = in.number();
        long timeMillis = in.number();
        int base = in.position();
        layout.read(BatchFormat.V2, in);
        int events = layout.events();
        EventBatch.requireVersions(firstVersion, events);
        if (keyWords + 2 * events > keys.length) {
            keys = Arrays.copyOf(keys, 2 * (keyWords + 2 * events));
        }
        Id128 streamKey = layout.streamKey(bytes, base);
        digests.clear();
        for (int event = 0; event < events; event++) {
            Id128 key = layout.eventKey(bytes, base, streamKey, event);
            keys[keyWords++] = key.high();
            keys[keyWords++] = key.low();
            digests.add(layout.eventDigest(bytes, base, event));
        }
        rows[row + Block.NAMES_AT] = base + BatchLayout.NAMES_AT;
        rows[row + Block.FIRST_VERSION] = firstVersion;
        rows[row + Block.KEYS_END] = keyWords;
        rows[row + Block.TENANT] = layout.tenantId().high();
        rows[row + Block.TENANT + 1] = layout.tenantId().low();
        rows[row + Block.STREAM_KEY] = streamKey.high();
        rows[row + Block.STREAM_KEY + 1] = streamKey.low();
        return BatchFormat.V2.digest(firstVersion, timeMillis, bytes, base, base + layout.headerEnd(), digests);
    }
}
