package dev.hawser.archive.pages;

import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** Packs the pages of one base into objects. A leader uploads each; every signer then finds it in the store. */
public final class PageWriter {
    private static final int OBJECT_BYTES = 4 << 20;

    private final ShardObjects objects;
    private final boolean uploads;
    private final WireWriter out = new WireWriter();
    private final List<PageRef> written = new ArrayList<>();
    private ObjectId object;
    private long bytes;

    public PageWriter(ShardObjects objects, long attempt, boolean uploads) {
        this.objects = objects;
        this.uploads = uploads;
        object = new ObjectId(attempt, 1);
    }

    public PageRef add(WireWriter page) {
        int offset = out.size();
        PageRef added = PageRef.of(object, out.raw(page.array(), 0, page.size()).array(), offset, page.size());
        if (out.size() >= OBJECT_BYTES) {
            endObject();
        }
        return added;
    }

    private void endObject() {
        settle(objects.name(object), out.array(), out.size());
        written.add(PageRef.of(object, out.array(), 0, out.size()));
        bytes += out.size();
        out.reset();
        object = new ObjectId(object.attempt(), object.number() + 1);
    }

    public void settle(String name, byte[] content, int length) {
        if (uploads) {
            objects.put(name, content, length);
        }
        objects.require(name, content, length);
    }

    /** Ends the present object, and returns all those since the last call. */
    public List<PageRef> flush() {
        if (out.size() > 0) {
            endObject();
        }
        List<PageRef> ended = List.copyOf(written);
        written.clear();
        return ended;
    }

    public long bytes() {
        return bytes;
    }
}
