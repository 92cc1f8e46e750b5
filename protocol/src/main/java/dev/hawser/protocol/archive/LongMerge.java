package dev.hawser.protocol.archive;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * A merge of index tables that is too large for one base. Each base writes its next range of keys, and readers use the old tables until
 * the last.
 *
 * @param first the place of its oldest table in the base's list
 * @param nextKey the least that has not been written
 * @param openPages the unfinished page of each level of the new table, from height 2 up
 */
public record LongMerge(int first, int count, byte[] nextKey, long rows, List<PageRef> openPages) {
    void write(WireWriter out) {
        out.number(first).number(count).bytes(nextKey).number(rows).list(openPages, PageRef::write);
    }

    static LongMerge read(WireReader in) {
        return new LongMerge(in.smallNumber(), in.smallNumber(), in.bytes(), in.number(),
                in.list(Integer.MAX_VALUE, PageRef::read));
    }
}
