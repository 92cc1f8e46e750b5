package dev.hawser.protocol.log;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import java.nio.ByteBuffer;

/**
 * Checks and hashes a block's entries where they lie. It takes exactly the encodings of events, from format 2 on, that {@link Entry#read}
 * takes, and gives the same hashes, but keeps nothing of an entry beyond its row.
 */
final class BlockScanner {
    private final Hash cluster;
    private final byte[] bytes;
    private final WireReader in;
    private final long[] rows;
    private final long[] hashes;
    private final SectionRows sections;
    private final BodyLayout layout = new BodyLayout();
    private boolean format4;

    BlockScanner(Hash cluster, byte[] bytes, int length, int count) {
        this.cluster = cluster;
        this.bytes = bytes;
        in = new WireReader(ByteBuffer.wrap(bytes, 0, length));
        WireReader.require(count <= length / Hash.BYTES, "truncated");
        rows = new long[count * Block.WORDS];
        hashes = new long[count * MerkleTree.WORDS];
        sections = new SectionRows(count);
    }

    Block scan() {
        for (int entry = 0; entry * Block.WORDS < rows.length; entry++) {
            scan(entry * Block.WORDS).copyTo(hashes, entry * MerkleTree.WORDS);
        }
        WireReader.require(!in.hasMore(), "trailing bytes");
        return new Block(cluster, bytes, rows, hashes, sections, format4);
    }

    private Hash scan(int row) {
        int shard = Shards.read(in);
        long term = in.number();
        long index = in.number();
        WireReader.require(term >= 1 && index >= 1, "an entry's term and index count from 1");
        Hash previous = Hash.read(in);
        int kind = in.u8();
        WireReader.require(BodyLayout.isBulk(kind), "a block holds only events, from format 2 on");
        layout.read(kind, in);
        addSections(row);
        Hash bodyDigest = layout.digest(bytes);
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

    private void addSections(int row) {
        for (int section = 0; section < layout.sections(); section++) {
            Id128 streamKey = layout.streamKey(bytes, section);
            sections.add(layout.streamAt(section), layout.firstVersion(section), streamKey);
            for (int event = layout.firstEvent(section); event < layout.endEvent(section); event++) {
                sections.addEvent(layout.eventKey(bytes, streamKey, event));
            }
        }
        format4 |= layout.hasFormat4Events();
        rows[row + Block.TENANT_NAME_AT] = layout.tenantNameAt();
        rows[row + Block.SECTIONS_END] = sections.size();
        rows[row + Block.TENANT] = layout.tenantId().high();
        rows[row + Block.TENANT + 1] = layout.tenantId().low();
    }
}
