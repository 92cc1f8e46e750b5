package dev.hawser.archive.shard;

import dev.hawser.protocol.archive.PageRef;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * What the index says of a page of bodies. Nothing else names the page but by its {@link Id}, so one row decides where it lies.
 *
 * @param owner the high half of its tenant's id
 * @param plainBytes of its entries, once they are decompressed
 */
record PageRow(PageRef page, long owner, int plainBytes) {
    /** Pages are numbered through their volume. */
    record Id(long volumeEnd, int number) {}

    byte[] encode() {
        return page.write(new WireWriter(64)).i64(owner).number(plainBytes).toBytes();
    }

    static PageRow decode(byte[] value) {
        WireReader in = new WireReader(value);
        return new PageRow(PageRef.read(in), in.i64(), in.smallNumber());
    }
}
