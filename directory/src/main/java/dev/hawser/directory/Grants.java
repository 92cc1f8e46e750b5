package dev.hawser.directory;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Every {@link Grant}, at eight bytes for each credential of a bulk order. One thread adds; any thread reads. */
final class Grants {
    private record OfOrder(long index, int[] nodes, long[] credentials) {}

    private final Queue<OfOrder> orders = new ConcurrentLinkedQueue<>();

    void add(long index, List<Change> applied) {
        int[] nodes = applied.stream().filter(Change.AddNode.class::isInstance)
                .mapToInt(change -> ((Change.AddNode) change).node().id()).toArray();
        long[] credentials = applied.stream().filter(Change.IssueCredential.class::isInstance)
                .mapToLong(change -> ((Change.IssueCredential) change).credential().id()).toArray();
        if (nodes.length + credentials.length > 0) {
            orders.add(new OfOrder(index, nodes, credentials));
        }
    }

    Stream<Grant> all() {
        return orders.stream().flatMap(order -> Stream.concat(
                IntStream.of(order.nodes).mapToObj(node -> new Grant(order.index, node, 0)),
                LongStream.of(order.credentials).mapToObj(id -> new Grant(order.index, 0, id))));
    }
}
