package dev.hawser.archive.shard;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the index says of a stream's events in one entry.
 *
 * @param page null in a volume that is in log order
 * @param bytes of the events' data and metadata, if there is a page
 */
record VersionRow(long index, PageRow.@Nullable Id page, long bytes) {
    byte[] encode(WireWriter scratch) {
        scratch.reset().number(index);
        return (page == null ? scratch : scratch.number(page.volumeEnd() - index).number(page.number()).number(bytes))
                .toBytes();
    }

    static VersionRow decode(byte[] value) {
        WireReader in = new WireReader(value);
        long index = in.number();
        return in.hasMore()
                ? new VersionRow(index, new PageRow.Id(index + in.number(), in.smallNumber()), in.number())
                : new VersionRow(index, null, 0);
    }
}
