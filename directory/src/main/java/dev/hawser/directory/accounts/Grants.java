package dev.hawser.directory.accounts;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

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
        int[] nodes = applied.stream().flatMap(Grants::nodesAdded).mapToInt(NodeSpec::id).toArray();
        long[] credentials = applied.stream().filter(Change.IssueCredential.class::isInstance)
                .mapToLong(change -> ((Change.IssueCredential) change).credential().id()).toArray();
        add(new OfOrder(index, nodes, credentials));
    }

    private void add(OfOrder order) {
        int count = order.nodes.length + order.credentials.length;
        if (count > 0) {
            orders.put(size.get(), order);
            size.addAndGet(count);
        }
    }

    /** Returns a writer of these as they are now, for a base. */
    public Consumer<WireWriter> capture() {
        int count = size.get();
        return out -> out.list(List.copyOf(orders.headMap(count).values()),
                (order, to) -> to.number(order.index).numbers(Arrays.stream(order.nodes).boxed().toList())
                        .list(Arrays.stream(order.credentials).boxed().toList(), (id, w) -> w.i64(id)));
    }

    public void load(WireReader in) {
        for (int left = in.smallNumber(); left > 0; left--) {
            add(new OfOrder(in.number(), in.numbers(Integer.MAX_VALUE).stream().mapToInt(node -> node).toArray(),
                    in.list(Integer.MAX_VALUE, WireReader::i64).stream().mapToLong(id -> id).toArray()));
        }
    }

    private static Stream<NodeSpec> nodesAdded(Change change) {
        return switch (change) {
            case Change.AddNode added -> Stream.of(added.node());
            case Change.BeginEra restore -> restore.era().nodes().stream();
            default -> Stream.empty();
        };
    }

    public List<Grant> all() {
        return new ListView<>(size.get(), place -> {
            Map.Entry<Integer, OfOrder> order = Objects.requireNonNull(orders.floorEntry(place));
            return order.getValue().grant(place - order.getKey());
        });
    }
}
