package dev.hawser.admin;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Sends a list that only grows at its end, a page at a time. A page is asked for by the number of items before it, so
 * it costs only its own items, and none is skipped or repeated if the list grows meanwhile.
 */
public final class Listings {
    /** A page ends with the item that takes it past this size. */
    public static final int PAGE_BYTES = 256 << 10;

    private Listings() {}

    public static <T> byte[] page(byte[] request, List<T> items, BiConsumer<T, WireWriter> write) {
        int from = WireReader.whole(request, WireReader::smallNumber);
        WireWriter page = new WireWriter();
        int next = from;
        for (; next < items.size() && page.size() < PAGE_BYTES; next++) {
            write.accept(items.get(next), page);
        }
        return new WireWriter().number(next - from).raw(page.array(), 0, page.size()).toBytes();
    }

    /** @param ask takes a request to a node, and returns its {@link #page} */
    static <T> List<T> fetch(UnaryOperator<byte[]> ask, Function<WireReader, T> read) {
        List<T> items = new ArrayList<>();
        List<T> page;
        do {
            page = WireReader.whole(ask.apply(new WireWriter().number(items.size()).toBytes()),
                    in -> in.list(PAGE_BYTES, read));
        } while (items.addAll(page));
        return items;
    }
}
