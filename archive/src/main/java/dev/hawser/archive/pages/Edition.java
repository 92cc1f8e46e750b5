package dev.hawser.archive.pages;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a purge leaves in place of an object of bodies: the same pages in the same order, some of them with stubs. Nothing in it is
 * believed. A page is proved by the hash of the one that it stands for, or else entry by entry, against the chain.
 *
 * @param pages each under the offset that it had in the original
 */
public record Edition(ObjectId id, Map<Integer, PageRef> pages) {
    private static final int FORMAT = 1;
    private static final int HEADER_BYTES = 1 + Long.BYTES;
    private static final int MOST_LIST_BYTES = 8 << 20;
    private static final int MOST_BYTES = 128 << 20;
    private static final int MOST_GROWTH = 64;
    private static final int PAGE_HEAP_BYTES = 160;

    /** Encodes pages, each given under the offset that it had in the original. */
    public static Content of(SortedMap<Integer, byte[]> pages) {
        WireWriter list = new WireWriter();
        pages.forEach(
                (offset, page) -> PageRef.digest(page, 0, page.length).write(list.number(offset).number(page.length)));
        return Content
                .of(Stream.concat(Stream.of(new WireWriter().u8(FORMAT).i64(list.size()).toBytes(), list.toBytes()),
                        pages.values().stream()).toList());
    }

    /** Fetches only their lists of pages, all together. */
    public static List<Edition> read(int shard, Source source, List<ObjectId> ids) {
        List<byte[]> headers = source.readAll(ids.stream().map(id -> new Source.Extent(id, 0, HEADER_BYTES)).toList());
        return decode(shard, ids, source.readAll(decode(shard, ids, headers, Edition::placeOfList)), Edition::ofList);
    }

    private static <T> List<T> decode(int shard, List<ObjectId> ids, List<byte[]> parts,
            BiFunction<ObjectId, byte[], T> decoder) {
        return IntStream.range(0, ids.size()).mapToObj(at -> {
            try {
                return decoder.apply(ids.get(at), parts.get(at));
            } catch (MalformedException e) {
                throw StoreException.wrong(ShardObjects.name(shard, ids.get(at)),
                        Objects.requireNonNull(e.getMessage()));
            }
        }).toList();
    }

    private static Source.Extent placeOfList(ObjectId id, byte[] header) {
        WireReader in = new WireReader(header);
        WireReader.require(in.u8() == FORMAT, "it is in a newer format");
        long listBytes = in.i64();
        WireReader.require(listBytes > 0 && listBytes <= MOST_LIST_BYTES, "no list of pages has its size");
        return new Source.Extent(id, HEADER_BYTES, (int) listBytes);
    }

    private static Edition ofList(ObjectId id, byte[] list) {
        Map<Integer, PageRef> pages = new HashMap<>();
        int offset = HEADER_BYTES + list.length;
        for (WireReader in = new WireReader(list); in.hasMore();) {
            int original = in.smallNumber();
            int length = in.smallNumber();
            WireReader.require(length > 0 && length <= MOST_BYTES - offset, "no page has its size");
            pages.put(original, new PageRef(id, offset, length, Hash.read(in)));
            offset += length;
        }
        return new Edition(id, pages);
    }

    /** A stub can be longer than a tiny event, but a store must not make a reader fetch any amount. */
    public PageRef standingFor(int shard, PageRef original) {
        PageRef page = pages.get(original.offset());
        if (page == null || page.length() > MOST_GROWTH * (original.length() + 1024L)) {
            throw StoreException.wrong(ShardObjects.name(shard, id), "it lacks a page");
        }
        return page;
    }

    int heapBytes() {
        return PAGE_HEAP_BYTES * pages.size();
    }
}
