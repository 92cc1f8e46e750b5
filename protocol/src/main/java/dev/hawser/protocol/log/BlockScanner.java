package dev.hawser.protocol.log;

import dev.hawser.api.Limits;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;

/**
 * Checks and hashes a block's entries where they lie. It takes exactly the encodings of batches that {@link Entry#read}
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
    private long[] digests = new long[MerkleTree.WORDS];

    BlockScanner(Hash cluster, byte[] bytes, int count) {
        this.cluster = cluster;
        this.bytes = bytes;
        in = new WireReader(bytes);
        WireReader.require(count <= bytes.length / Hash.BYTES, "truncated");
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
        WireReader.require(!in.bool(), "a block holds only batches");
        Hash bodyDigest = scanBatch(row);
        Hash ownerTag = Header.ownerTag(new Id128(rows[row + Block.TENANT], rows[row + Block.TENANT + 1]), index);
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
        int start = in.position();
        long firstVersion = in.number();
        in.number(); // the time
        Id128 tenantId = Id128.read(in);
        rows[row + Block.NAMES_AT] = in.position();
        in.skipString();
        int streamAt = in.position();
        in.skipString();
        Id128 streamKey = UnsequencedAppend.streamKey(tenantId, bytes, streamAt, in.position());
        Id128 salt = Id128.read(in);
        int events = in.smallNumber();
        int namesEnd = in.position();
        WireReader.require(events >= 1 && events <= Limits.APPEND_EVENTS, "bad number of events");
        WireReader.require(firstVersion >= 1 && firstVersion + events - 1 < WireReader.MAX_NUMBER, "bad version");
        makeRoomFor(events);
        for (int event = 0; event < events; event++) {
            int eventAt = in.position();
            in.skipString();
            Id128 key = UnsequencedAppend.eventKey(streamKey, bytes, eventAt, in.position());
            keys[keyWords++] = key.high();
            keys[keyWords++] = key.low();
            in.skipString();
            in.bool();
            in.skipBytes();
            UnsequencedAppend.eventDigest(salt, bytes, eventAt, in.position() - eventAt).copyTo(digests,
                    event * MerkleTree.WORDS);
        }
        rows[row + Block.FIRST_VERSION] = firstVersion;
        rows[row + Block.KEYS_END] = keyWords;
        rows[row + Block.TENANT] = tenantId.high();
        rows[row + Block.TENANT + 1] = tenantId.low();
        rows[row + Block.STREAM_KEY] = streamKey.high();
        rows[row + Block.STREAM_KEY + 1] = streamKey.low();
        WireWriter body = Domain.BODY.begin().raw(bytes, start, namesEnd - start);
        for (int word = 0; word < events * MerkleTree.WORDS; word++) {
            body.i64(digests[word]);
        }
        return Sha256.of(body);
    }

    private void makeRoomFor(int events) {
        if (keyWords + 2 * events > keys.length) {
            keys = Arrays.copyOf(keys, 2 * (keyWords + 2 * events));
        }
        if (events * MerkleTree.WORDS > digests.length) {
            digests = new long[events * MerkleTree.WORDS];
        }
    }
}
