package dev.hawser.archive.volume;

import dev.hawser.archive.pages.ObjectBuffers;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.table.RowBuffer;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Use one for volume after volume. Only a full collection frees arrays of this size, and on one core that stops the node for 100 ms or more. */
public final class VolumeBuffer {
    private static final int SPARE_BYTES = 1 << 20;
    private static final int FETCH_BYTES = 5 << 20;

    /** An object that has been checked, and if it is one of bodies, its pages. */
    public record Fetched(byte[] array, int start, int length, List<PageRef> bodyPages) {}

    public final Links links = new Links();
    public final RowBuffer indexRows = new RowBuffer();
    public final RowBuffer headRows = new RowBuffer();
    public final RowBuffer sectionHeads = new RowBuffer();
    public final ObjectBuffers tables = new ObjectBuffers();
    /** For the objects that are uploaded together. */
    final WireWriter uploads = new WireWriter();
    private byte[] bytes = {};

    /** Its array, made at least this long. */
    public byte[] room(int length) {
        if (length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(length, Math.min(2 * length, Volume.FULL_BYTES + SPARE_BYTES)));
        }
        return bytes;
    }

    /**
     * Fetches the first few of one base's objects together, and checks them. They lie in {@link #room} until the next call.
    *
    * @param bodyObjects how many the base has
     */
    public List<Fetched> fetchSome(ShardObjects from, List<PageRef> objects, int bodyObjects) {
        List<ObjectStore.Part> parts = new ArrayList<>();
        int size = 0;
        for (PageRef object : objects) {
            if (size > 0 && size + object.length() > FETCH_BYTES) {
                break;
            }
            parts.add(new ObjectStore.Part(from.name(object.object()), 0, object.length()));
            size += object.length();
        }
        byte[] lent = room(size);
        // It stays with the store if the call fails.
        bytes = new byte[0];
        from.store().getAll(parts, lent);
        bytes = lent;

        List<Fetched> fetched = new ArrayList<>();
        int start = 0;
        for (PageRef object : objects.subList(0, parts.size())) {
            try {
                int number = object.object().number();
                fetched.add(check(object, start, number >= 1 && number <= bodyObjects));
            } catch (MalformedException e) {
                throw StoreException.wrong(from.name(object.object()), "it has another hash");
            }
            start += object.length();
        }
        return fetched;
    }

    private Fetched check(PageRef object, int start, boolean hasBodies) {
        List<PageRef> pages = hasBodies ? BodyPage.pagesOf(object.object(), bytes, start, object.length()) : List.of();
        WireReader.require(hasBodies ? BodyPage.digestOfObject(pages).equals(object.hash()) : object.isAt(bytes, start),
                "another hash");
        return new Fetched(bytes, start, object.length(), pages);
    }
}
