package dev.hawser.archive.shard;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.table.RowBuffer;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Gathers what a base and its tables will say of a volume. */
final class VolumeRows {
    private final BiPredicate<Seal, Hash> verifies;
    private final RowBuffer indexRows;
    private final RowBuffer headRows;
    /** One for each section. The count of a table's rows decides its merges, so those of a stream are combined first. */
    private final RowBuffer sectionHeads;
    private final WireWriter value = new WireWriter();
    final boolean isOfFifthLevel;
    LogPosition end;
    @Nullable
    SignedHead tip;
    @Nullable
    Entry control;
    Rulings rulings;
    long events;
    long timeMillis;

    VolumeRows(ShardObjects objects, @Nullable Base previous, boolean isOfFifthLevel, BiPredicate<Seal, Hash> verifies,
            VolumeBuffer buffer) {
        indexRows = buffer.indexRows;
        headRows = buffer.headRows;
        sectionHeads = buffer.sectionHeads;
        List.of(indexRows, headRows, sectionHeads).forEach(RowBuffer::clear);
        this.verifies = verifies;
        this.isOfFifthLevel = isOfFifthLevel;
        end = previous == null ? LogPosition.origin(objects.cluster(), objects.shard()) : previous.end();
        control = previous == null ? null : previous.control();
        rulings = previous == null ? Rulings.NONE : previous.rulings();
        timeMillis = previous == null ? 0 : previous.totals().timeMillis();
    }

    /** Throws {@link MalformedException} unless the entry comes next. */
    void follow(LogPosition position, Hash previous) {
        WireReader.require(position.index() == end.index() + 1 && previous.equals(end.hash()),
                "its entries are not one chain");
        end = position;
    }

    /** Of the entry that was last followed. */
    void endStretch(SignedHead head) {
        WireReader.require(verifies.test(head.seal(), end.hash()), "a seal in it does not verify");
        tip = head;
    }

    /**
     * A stream's sections may come in any order.
     *
     * @param firstEvent the place of its first event in the entry, or -1 if no row need say that
     */
    void addSection(VersionRow place, Id128 stream, long firstVersion, List<byte[]> ids, List<Id128> keys,
            int firstEvent) {
        long version = firstVersion + keys.size() - 1;
        indexRows.add(new Row(Keys.version(stream, version), place.encode(value)));
        byte[] index = value.reset().number(place.index()).toBytes();
        byte[] greatestId = ids.getFirst();
        for (int event = 0; event < keys.size(); event++) {
            // No hash covers the order of a stub's keys.
            indexRows.add(new Row(Keys.event(stream, keys.get(event)),
                    firstEvent >= 0
                            ? value.reset().number(place.index()).number(firstEvent + event).toBytes()
                            : index));
            greatestId = StreamHead.greater(greatestId, ids.get(event));
        }
        addHead(stream, new StreamHead(version, place.index(), place.index(), greatestId,
                place.page() == null ? 0 : place.index()));
        events += keys.size();
    }

    void addRuling(long index, Ruling ruling) {
        rulings = rulings.with(index, ruling);
        if (ruling instanceof Removal removal && removal.scope() == Removal.Scope.STREAM) {
            addHead(UnsequencedAppend.streamKey(removal.tenantId(), removal.name()), StreamHead.erasedAt(index));
            if (isOfFifthLevel) {
                // It may have had no event to name it.
                addName(removal.tenantId(), removal.name());
            }
        }
    }

    private void addHead(Id128 stream, StreamHead head) {
        sectionHeads.add(new Row(Keys.head(stream), head.encode()));
    }

    void addName(Id128 tenantId, String stream) {
        addToHeads(new Row(Keys.name(tenantId, stream.getBytes(StandardCharsets.UTF_8)), new byte[0]));
    }

    void addToIndex(byte[] key, PageRef page) {
        addToIndex(new Row(key, page.write(value.reset()).toBytes()));
    }

    void addToIndex(Row row) {
        indexRows.add(row);
    }

    void addToHeads(Row row) {
        headRows.add(row);
    }

    List<Row> index() {
        return indexRows.sorted();
    }

    List<Row> heads() {
        Row last = null;
        for (Row row : sectionHeads.sorted()) {
            boolean sameStream = last != null && last.compareTo(row) == 0;
            if (last != null && !sameStream) {
                headRows.add(last);
            }
            last = last != null && sameStream ? Keys.combine(last, row) : row;
        }
        if (last != null) {
            headRows.add(last);
        }
        sectionHeads.clear();
        return headRows.sorted();
    }
}
