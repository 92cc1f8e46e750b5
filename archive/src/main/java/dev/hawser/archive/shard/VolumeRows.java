package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageWriter;
import dev.hawser.archive.table.Row;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BodyLayout;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows a volume's chain, and gathers what the tables will say of it. */
final class VolumeRows {
    private final PageWriter pages;
    private final List<Row> rows = new ArrayList<>();
    private final Map<Id128, StreamHead> heads = new HashMap<>();
    private final List<Row> names = new ArrayList<>();
    private final WireWriter slots = new WireWriter();
    private final WireWriter value = new WireWriter();
    private final BodyLayout layout = new BodyLayout();
    LogPosition end;
    @Nullable
    Entry control;
    long events;

    VolumeRows(PageWriter pages, LogPosition start, @Nullable Entry control) {
        this.pages = pages;
        end = start;
        this.control = control;
    }

    /** Throws {@link dev.hawser.wire.MalformedException} unless it comes next. */
    void add(Stretch stretch, PageRef page) {
        switch (stretch) {
            case Run run -> IntStream.range(0, run.size()).forEach(entry -> add(run.entries(), entry));
            case SealedBatch batch -> batch.entries().forEach(this::add);
        }
        rows.add(new Row(Keys.stretch(end.index()), page.write(value.reset()).toBytes()));
    }

    private void add(Block block, int entry) {
        follow(new LogPosition(block.term(entry), block.index(entry), block.hash(entry)), block.previous(entry),
                block.tenantId(entry));
        block.lay(entry, layout);
        for (int section = 0; section < block.sections(entry); section++) {
            long[] words = new long[2 * block.events(entry, section)];
            block.copyEventKeys(entry, section, words, 0);
            addEvents(block.streamKey(entry, section), block.firstVersion(entry, section),
                    layout.ids(block.bytes(), section),
                    IntStream.range(0, words.length / 2).mapToObj(at -> new Id128(words[2 * at], words[2 * at + 1]))
                            .toList());
            if (block.firstVersion(entry, section) == 1) {
                addName(block.tenantId(entry), block.stream(entry, section));
            }
        }
    }

    private void add(Entry entry) {
        follow(entry.position(), entry.header().previous(), entry.body().owner());
        for (EventBatch batch : entry.body().sections()) {
            UnsequencedAppend append = batch.unsequenced();
            addEvents(append.streamKey(), batch.firstVersion(),
                    append.eventIds(), append.eventKeys());
            if (batch.firstVersion() == 1) {
                addName(append.tenantId(), append.stream());
            }
        }
        if (entry.body() instanceof ControlEntry) {
            control = entry;
        }
    }

    private void addName(Id128 tenantId, String stream) {
        names.add(new Row(Keys.name(tenantId, stream.getBytes(StandardCharsets.UTF_8)), new byte[0]));
    }

    private void follow(LogPosition position, Hash previous, Id128 owner) {
        WireReader.require(position.index() == end.index() + 1 && previous.equals(end.hash()),
                "its entries are not one chain");
        end = position;
        Slots.write(position, owner.high(), slots);
        if (position.index() % Slots.PER_PAGE == 0) {
            endSlots();
        }
    }

    private void endSlots() {
        if (slots.size() > 0) {
            rows.add(new Row(Keys.slots(end.index()), pages.add(slots).write(value.reset()).toBytes()));
            slots.reset();
        }
    }

    private void addEvents(Id128 stream, long firstVersion, List<byte[]> ids, List<Id128> keys) {
        long version = firstVersion + keys.size() - 1;
        byte[] index = value.reset().number(end.index()).toBytes();
        rows.add(new Row(Keys.version(stream, version), index));
        keys.forEach(key -> rows.add(new Row(Keys.event(stream, key), index)));
        heads.merge(stream,
                new StreamHead(version, end.index(), end.index(),
                        ids.stream().reduce(StreamHead::greater).orElseThrow()),
                StreamHead::followedBy);
        events += keys.size();
    }

    List<Row> index() {
        endSlots();
        rows.sort(null);
        return rows;
    }

    List<Row> heads() {
        return Stream.concat(names.stream(), heads.entrySet().stream()
                .map(head -> new Row(Keys.head(head.getKey()), head.getValue().encode()))).sorted().toList();
    }
}
