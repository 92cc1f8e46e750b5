package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** A page of consecutive entries' positions and owners. Tokens are checked, and neighbours passed over, without a body. */
record Slots(List<ArchivedLog.Slot> slots) implements PageReader.Decoded {
    static final PageReader.Kind<Slots> KIND = new PageReader.Kind<>(Slots.class, Slots::decode);
    static final int PER_PAGE = 512;
    private static final int SLOT_BYTES = 120;

    static void write(LogPosition position, long owner, WireWriter page) {
        if (page.size() == 0) {
            page.number(position.index());
        }
        position.hash().write(page.number(position.term())).i64(owner);
    }

    static Slots decode(byte[] page) {
        WireReader in = new WireReader(page);
        List<ArchivedLog.Slot> slots = new ArrayList<>();
        for (long index = in.number(); in.hasMore(); index++) {
            slots.add(new ArchivedLog.Slot(new LogPosition(in.number(), index, Hash.read(in)), in.i64()));
        }
        return new Slots(slots);
    }

    @Override
    public int heapBytes() {
        return SLOT_BYTES * slots.size();
    }

    boolean has(long index) {
        return index >= slots.getFirst().position().index() && index <= slots.getLast().position().index();
    }

    ArchivedLog.Slot get(long index) {
        return slots.get((int) (index - slots.getFirst().position().index()));
    }
}
