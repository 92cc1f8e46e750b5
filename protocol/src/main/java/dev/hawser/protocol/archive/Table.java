package dev.hawser.protocol.archive;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * Sorted rows in the archive, as a tree of pages. Its root's hash proves both what it holds and what it does not.
 *
 * @param height 0 if the root is the only page
 * @param lastIndex it describes the entries after those of the table before it, through this one
 * @param kept its objects, each as one page, if replicas keep a copy of them
 */
public record Table(PageRef root, int height, long rows, long lastIndex, List<PageRef> kept) {
    void write(WireWriter out) {
        root.write(out).number(height).number(rows).number(lastIndex).list(kept, PageRef::write);
    }

    static Table read(WireReader in) {
        return new Table(PageRef.read(in), in.smallNumber(), in.number(), in.number(),
                in.list(Integer.MAX_VALUE, PageRef::read));
    }
}
