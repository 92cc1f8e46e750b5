package dev.hawser.protocol.archive;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * What a {@link Base} adds from level 4, where volumes are laid out by tenant.
 *
 * @param after the shard's last entry in a volume of the earlier layout, or 0
 * @param objects all that were written with the base, each as one page: the chain, the bodies, and then the tables. The hash of
 *     an object of bodies is that of the list of its pages.
 * @param owners for each object of bodies its tenant, or zero if several share it
 * @param merges those that are under way, the oldest first
 * @param sweptThrough as {@link Base#sweptThrough()}
 * @param isOfFifthLevel whether its rows name the streams that its volume erases, and keep no event's own time
 * @param unmergedThrough this base merged no table of the index that ends by this entry. It is 0 before level 5.
 * @param exactThrough as {@link Base#exactThrough()}, but 0 before level 5
 * @param blurredAt as {@link Base#blurredAt()}
 * @param lostHeads the objects of the last base's heads in whose place it took rows that were made from the entries
 */
public record TenantLayout(long after, List<PageRef> objects, List<Id128> owners, List<LongMerge> merges,
        long sweptThrough, boolean isOfFifthLevel, long unmergedThrough, long exactThrough, long blurredAt,
        List<ObjectId> lostHeads) {
    /** Their rows are in memory together. */
    public static final int MOST_LOST_HEADS = 4;

    /** Those of its objects that have tables. */
    public List<PageRef> tables() {
        return objects.subList(1 + owners.size(), objects.size());
    }

    WireWriter write(WireWriter out) {
        out.number(after).list(objects, PageRef::write).list(owners, Id128::write).list(merges,
                LongMerge::write).number(sweptThrough);
        return isOfFifthLevel
                ? out.number(unmergedThrough).number(exactThrough).number(blurredAt).list(lostHeads, ObjectId::write)
                : out;
    }

    static TenantLayout read(WireReader in, boolean isOfFifthLevel) {
        LongSupplier added = () -> isOfFifthLevel ? in.number() : 0;
        TenantLayout layout = new TenantLayout(in.number(), in.list(Integer.MAX_VALUE, PageRef::read),
                in.list(Integer.MAX_VALUE, Id128::read), in.list(Integer.MAX_VALUE, LongMerge::read), in.number(),
                isOfFifthLevel, added.getAsLong(), added.getAsLong(), added.getAsLong(),
                isOfFifthLevel ? in.list(MOST_LOST_HEADS, ObjectId::read) : List.of());
        WireReader.require(layout.objects.size() > layout.owners.size(), "a base lists too few objects");
        return layout;
    }
}
