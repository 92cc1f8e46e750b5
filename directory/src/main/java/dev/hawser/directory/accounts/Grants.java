package dev.hawser.directory.accounts;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Every {@link Grant}. One thread adds; any thread reads. */
public final class Grants {
    /** A grant's index, node and credential. */
    private final WordRows grants = new WordRows(3);
    /** For each order that gave any, how many grants came before it, and how many through it. */
    private final WordRows orders = new WordRows(2);

    public void add(long index, List<Change> applied) {
        add(index, applied.stream().flatMap(Grants::nodesAdded).map(NodeSpec::id).toList(),
                applied.stream().filter(Change.IssueCredential.class::isInstance)
                        .map(change -> ((Change.IssueCredential) change).credential().id()).toList());
    }

    private void add(long index, List<Integer> nodes, List<Long> credentials) {
        int before = grants.size();
        nodes.forEach(node -> grants.add(index, node, 0));
        credentials.forEach(credential -> grants.add(index, 0, credential));
        if (grants.size() > before) {
            orders.add(before, grants.size());
        }
    }

    /** Returns a writer of these as they are now, for a base. */
    public Consumer<WireWriter> capture() {
        List<Grant> all = all();
        List<List<Grant>> byOrder = new ListView<>(orders.size(),
                order -> all.subList((int) orders.get(order, 0), (int) orders.get(order, 1)));
        return out -> out.list(byOrder, (given, to) -> to.number(given.getFirst().index())
                .numbers(given.stream().map(Grant::node).filter(node -> node != 0).toList())
                .list(given.stream().filter(grant -> grant.node() == 0).toList(),
                        (grant, w) -> w.i64(grant.credential())));
    }

    public void load(WireReader in) {
        for (int left = in.smallNumber(); left > 0; left--) {
            add(in.number(), in.numbers(Integer.MAX_VALUE), in.list(Integer.MAX_VALUE, WireReader::i64));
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
        return new ListView<>(grants.size(),
                place -> new Grant(grants.get(place, 0), (int) grants.get(place, 1), grants.get(place, 2)));
    }
}
