package dev.hawser.directory.accounts;

import dev.hawser.directory.records.Change;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Every {@link Grant}, at eight bytes for each credential of a bulk order. One thread adds; any thread reads. */
public final class Grants {
    private record OfOrder(long index, int[] nodes, long[] credentials) {
        Grant grant(int place) {
            return place < nodes.length
                    ? new Grant(index, nodes[place], 0)
                    : new Grant(index, 0, credentials[place - nodes.length]);
        }
    }

    /** By the number of grants before them. */
    private final NavigableMap<Integer, OfOrder> orders = new ConcurrentSkipListMap<>();
    private final AtomicInteger size = new AtomicInteger();

    public void add(long index, List<Change> applied) {
        int[] nodes = applied.stream().filter(Change.AddNode.class::isInstance)
                .mapToInt(change -> ((Change.AddNode) change).node().id()).toArray();
        long[] credentials = applied.stream().filter(Change.IssueCredential.class::isInstance)
                .mapToLong(change -> ((Change.IssueCredential) change).credential().id()).toArray();
        if (nodes.length + credentials.length > 0) {
            orders.put(size.get(), new OfOrder(index, nodes, credentials));
            size.addAndGet(nodes.length + credentials.length);
        }
    }

    public List<Grant> all() {
        return new ListView<>(size.get(), place -> {
            Map.Entry<Integer, OfOrder> order = Objects.requireNonNull(orders.floorEntry(place));
            return order.getValue().grant(place - order.getKey());
        });
    }
}
