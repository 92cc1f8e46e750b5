package dev.hawser.archive.pages;

import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Packs the pages of one base's tables into objects. A leader uploads each; every signer then finds it in the store. */
public final class PageWriter {
    private static final int OBJECT_BYTES = 4 << 20;

    /** What the writers of one base share. */
    private static final class Series {
        final List<PageRef> written = new ArrayList<>();
        final ObjectBuffers buffers;
        ObjectId next;

        Series(ObjectId first, ObjectBuffers buffers) {
            this.buffers = buffers;
            next = first;
        }

        ObjectId take() {
            ObjectId taken = next;
            next = new ObjectId(taken.attempt(), taken.number() + 1);
            return taken;
        }
    }

    private final ShardObjects objects;
    private final boolean uploads;
    private final Series series;
    private final WireWriter out;
    private final List<PageRef> unflushed = new ArrayList<>();
    /** Null between two objects. */
    private @Nullable ObjectId object;

    public PageWriter(ShardObjects objects, ObjectId first, boolean uploads, ObjectBuffers buffers) {
        this(objects, new Series(first, buffers), uploads, buffers.first);
    }

    private PageWriter(ShardObjects objects, Series series, boolean uploads, WireWriter out) {
        this.out = out.reset();
        this.objects = objects;
        this.uploads = uploads;
        this.series = series;
    }

    /** For pages of the same base that are to lie in other objects. The last such writer must have been flushed. */
    public PageWriter beside() {
        return new PageWriter(objects, series, uploads, series.buffers.beside);
    }

    /** Of the same store, with no cache. */
    public PageReader reader() {
        return new PageReader(objects.shard(), objects, new PageCache(0));
    }

    public PageRef add(byte[] page, int length) {
        ObjectId open = object == null ? series.take() : object;
        object = open;
        int offset = out.size();
        PageRef added = PageRef.of(open, out.raw(page, 0, length).array(), offset, length);
        if (out.size() >= OBJECT_BYTES) {
            end(open);
        }
        return added;
    }

    private void end(ObjectId open) {
        settle(objects.name(open), out.array(), out.size());
        unflushed.add(PageRef.of(open, out.array(), 0, out.size()));
        series.written.add(unflushed.getLast());
        out.reset();
        object = null;
    }

    public void settle(String name, byte[] content, int length) {
        if (uploads) {
            objects.put(name, content, length);
        }
        series.buffers.require(objects, name, content, length);
    }

    /** Ends the present object, and returns all those since the last call. */
    public List<PageRef> flush() {
        if (object != null) {
            end(object);
        }
        List<PageRef> ended = List.copyOf(unflushed);
        unflushed.clear();
        return ended;
    }

    /** Every object that has been ended, here or {@link #beside} this. */
    public List<PageRef> written() {
        return List.copyOf(series.written);
    }
}
