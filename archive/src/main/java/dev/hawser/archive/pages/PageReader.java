package dev.hawser.archive.pages;

import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads one shard's pages through a cache. No page is decoded before it has been checked. */
public record PageReader(int shard, Source source, PageCache cache, Shelf shelf) {
    static final int LEAST_WINDOW_BYTES = 256 << 10;
    private static final int MOST_WINDOW_BYTES = 4 << 20;
    /** Pages that are no further apart are fetched with one request. */
    private static final int GAP_BYTES = 16 << 10;
    /** A one-core node frees any array of 256 KiB only in a full collection. */
    private static final int SMALL_ARRAY_BYTES = 255 << 10;

    /** A page as it is cached, which can be many times its stored size. */
    public interface Decoded {
        /** About how much of the heap it takes. */
        int heapBytes();
    }

    /** A page must be of the same kind whenever it is asked for. */
    public record Kind<T extends Decoded>(Class<T> type, Function<byte[], T> decode) {}

    private record Window(int shard, ObjectId object, int offset) {}

    public PageReader(int shard, Source source, PageCache cache) {
        this(shard, source, cache, Shelf.NONE);
    }

    /** The cache for a reader of so many objects at once, each in order. */
    public static PageCache cacheForScans(int scans) {
        return new PageCache(3L * scans * LEAST_WINDOW_BYTES);
    }

    public <T extends Decoded> T decoded(PageRef page, Kind<T> kind) {
        T cached = atHand(page, kind);
        return cached != null ? cached : remember(page, bytes(page), kind);
    }

    /** Fetches together those that are not cached. */
    public <T extends Decoded> List<T> decoded(List<PageRef> pages, Kind<T> kind) {
        Map<PageRef, T> found = new HashMap<>();
        pages.forEach(page -> found.computeIfAbsent(page, _ -> atHand(page, kind)));
        List<PageRef> missed = pages.stream().filter(page -> !found.containsKey(page)).distinct().toList();
        Iterator<byte[]> fetched = bytes(missed).iterator();
        missed.forEach(page -> found.put(page, remember(page, fetched.next(), kind)));
        return pages.stream().map(page -> Objects.requireNonNull(found.get(page))).toList();
    }

    /** The page if it is cached, or on the shelf. */
    public <T extends Decoded> @Nullable T atHand(PageRef page, Kind<T> kind) {
        return atHand(page, kind, false);
    }

    /** The same, but one page of many is only {@link PageCache#offer offered} to the cache */
    public <T extends Decoded> @Nullable T atHand(PageRef page, Kind<T> kind, boolean oneOfMany) {
        Object cached = cache.get(page.hash());
        if (kind.type.isInstance(cached)) {
            return kind.type.cast(cached);
        }
        byte[] bytes = shelf.get().apply(page);
        if (bytes == null) {
            return null;
        } else if (!oneOfMany) {
            return remember(page, bytes, kind);
        }
        T decoded = kind.decode.apply(bytes);
        cache.offer(page.hash(), decoded, decoded.heapBytes());
        return decoded;
    }

    /** Of bytes that have been checked. */
    public <T extends Decoded> T remember(PageRef page, byte[] bytes, Kind<T> kind) {
        T decoded = kind.decode.apply(bytes);
        cache.put(page.hash(), decoded, decoded.heapBytes());
        return decoded;
    }

    public boolean isCached(PageRef page) {
        return cache.get(page.hash()) != null;
    }

    public PageReader withCache(PageCache other) {
        return new PageReader(shard, source, other, shelf);
    }

    /** Fetches them together. */
    public List<byte[]> bytes(List<PageRef> pages) {
        Map<PageRef, byte[]> found = new HashMap<>();
        fetch(pages, (page, fetched) -> found.put(page, checked(page, fetched, shard)));
        return pages.stream().map(page -> Objects.requireNonNull(found.get(page))).toList();
    }

    private void fetch(List<PageRef> pages, BiConsumer<PageRef, byte[]> unchecked) {
        if (pages.isEmpty()) {
            return;
        }
        List<List<PageRef>> groups = neighbours(pages, SMALL_ARRAY_BYTES);
        Iterator<byte[]> read = source.readAll(groups.stream().map(PageReader::extentOf).toList()).iterator();
        for (List<PageRef> group : groups) {
            byte[] bytes = read.next();
            for (PageRef page : group) {
                int from = Math.min(bytes.length, page.offset() - group.getFirst().offset());
                unchecked.accept(page,
                        group.size() == 1 ? bytes : Arrays.copyOfRange(bytes, from, from + page.length()));
            }
        }
    }

    static Source.Extent extentOf(List<PageRef> group) {
        PageRef first = group.getFirst();
        return new Source.Extent(first.object(), first.offset(), group.getLast().end() - first.offset());
    }

    static List<List<PageRef>> neighbours(List<PageRef> pages, int mostBytes) {
        List<List<PageRef>> groups = new ArrayList<>();
        pages.stream().distinct().sorted(Comparator.<PageRef>comparingLong(page -> page.object().attempt())
                .thenComparingInt(page -> page.object().number()).thenComparingInt(PageRef::offset)).forEach(page -> {
                    PageRef last = groups.isEmpty() ? null : groups.getLast().getLast();
                    if (last == null || !last.object().equals(page.object())
                            || page.offset() - last.end() > GAP_BYTES
                            || page.end() - groups.getLast().getFirst().offset() > mostBytes) {
                        groups.add(new ArrayList<>());
                    }
                    groups.getLast().add(page);
                });
        return groups;
    }

    public byte[] bytes(PageRef page) {
        return checked(page, source.read(page.object(), page.offset(), page.length()), shard);
    }

    /** A window for many readers that share the cache. */
    public int sharedWindowBytes() {
        return Integer.highestOneBit(Math.clamp(cache.capacity() / 8, LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES));
    }

    public boolean hasWindow(PageRef page, int windowBytes) {
        return cache.get(window(page, windowBytes)) != null;
    }

    private Window window(PageRef page, int windowBytes) {
        return new Window(shard, page.object(), page.offset() / windowBytes * windowBytes);
    }

    public byte[] inOrder(PageRef page) {
        return inOrder(page, LEAST_WINDOW_BYTES);
    }

    /** For a reader that will want the next pages too. A store takes about as long for megabytes as for one page. */
    public byte[] inOrder(PageRef page, int windowBytes) {
        Window window = window(page, windowBytes);
        int from = page.offset() - window.offset;
        if (cache.get(window) instanceof byte[] held && from + page.length() <= held.length) {
            try {
                return cut(page, window, held);
            } catch (StoreException _) {
                // The window was fetched for another page, and the object may have been mended since.
            }
        }
        // The last page that begins in a window ends after it.
        byte[] fetched = source.read(page.object(), window.offset,
                Math.max(windowBytes + LEAST_WINDOW_BYTES, from + page.length()));
        byte[] bytes = cut(page, window, fetched);
        cache.put(window, fetched, fetched.length);
        return bytes;
    }

    private byte[] cut(PageRef page, Window window, byte[] bytes) {
        int from = Math.min(bytes.length, page.offset() - window.offset);
        try {
            return checked(page, Arrays.copyOfRange(bytes, from, from + page.length()), shard);
        } catch (StoreException wrong) {
            cache.remove(window);
            throw wrong;
        }
    }

    static byte[] checked(PageRef page, byte[] bytes, int shard) {
        if (!page.matches(bytes)) {
            throw StoreException.wrong(ShardObjects.name(shard, page.object()),
                    "the " + page.length() + " bytes at " + page.offset() + " have another hash");
        }
        return bytes;
    }
}
