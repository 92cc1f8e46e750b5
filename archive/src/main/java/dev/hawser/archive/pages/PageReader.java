package dev.hawser.archive.pages;

import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import java.util.Arrays;
import java.util.function.Function;

/** Reads one shard's pages through a cache. No page is decoded before it has been checked. */
public record PageReader(int shard, Source source, PageCache cache, Shelf shelf) {
    static final int LEAST_WINDOW_BYTES = 256 << 10;
    private static final int MOST_WINDOW_BYTES = 4 << 20;

    /** A page as it is cached, which can be many times its stored size. */
    public interface Decoded {
        /** About how much of the heap it takes. */
        int heapBytes();
    }

    private record Window(int shard, ObjectId object, int offset) {}

    public PageReader(int shard, Source source, PageCache cache) {
        this(shard, source, cache, Shelf.NONE);
    }

    /** The cache for a reader of so many objects at once, each in order. */
    public static PageCache cacheForScans(int scans) {
        return new PageCache(3L * scans * LEAST_WINDOW_BYTES);
    }

    /** The page as {@code decode} makes it, which must be the same function whenever that page is asked for. */
    public <T extends Decoded> T decoded(PageRef page, Class<T> type, Function<byte[], T> decode) {
        return decoded(page, type, decode, false);
    }

    /** The same, for a page that may be worth keeping on the shelf too. */
    public <T extends Decoded> T decoded(PageRef page, Class<T> type, Function<byte[], T> decode, boolean shelves) {
        Object cached = cache.get(page.hash());
        if (type.isInstance(cached)) {
            return type.cast(cached);
        }
        T decoded = decode.apply(shelves ? throughShelf(page) : bytes(page));
        cache.put(page.hash(), decoded, decoded.heapBytes());
        return decoded;
    }

    private byte[] throughShelf(PageRef page) {
        byte[] bytes = shelf.get().apply(page);
        if (bytes == null) {
            bytes = bytes(page);
            shelf.put().accept(page, bytes);
        }
        return bytes;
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
            throw StoreException.wrong("shards/" + shard + "/" + page.object(),
                    "the " + page.length() + " bytes at " + page.offset() + " have another hash");
        }
        return bytes;
    }
}
