package dev.hawser.protocol.archive;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * Sorted rows in the archive, as a tree of pages. Its root's hash proves both what it holds and what it does not.
 *
 * @param height 0 if the root is the only page
 * @param lastIndex it describes the entries after those of the table before it, through this one
 * @param kept the objects of which every replica keeps a copy, each as one page
 * @param leaves its other objects, if a replica keeps those too while it has room. From level 4.
 */
public record Table(PageRef root, int height, long rows, long lastIndex, List<PageRef> kept, List<PageRef> leaves) {
    public long leafBytes() {
        return leaves.stream().mapToLong(PageRef::length).sum();
    }

    void write(WireWriter out, boolean withLeaves) {
        root.write(out).number(height).number(rows).number(lastIndex).list(kept, PageRef::write);
        if (withLeaves) {
            out.list(leaves, PageRef::write);
        }
    }

    static Table read(WireReader in, boolean withLeaves) {
        return new Table(PageRef.read(in), in.smallNumber(), in.number(), in.number(),
                in.list(Integer.MAX_VALUE, PageRef::read),
                withLeaves ? in.list(Integer.MAX_VALUE, PageRef::read) : List.of());
    }
}
