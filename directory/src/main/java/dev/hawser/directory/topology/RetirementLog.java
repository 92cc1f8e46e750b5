package dev.hawser.directory.topology;

import dev.hawser.api.Reply;
import dev.hawser.protocol.Shards;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** When each node's key floor last rose, and each shard last changed hands. Thread-safe. */
public final class RetirementLog {
    private record Change(long index, int subject, long value) {}

    private final Map<Integer, Change> floors = new TreeMap<>();
    private final Map<Integer, Change> settlements = new TreeMap<>();
    private long newest;

    public synchronized void record(long index, Topology before, Topology after) {
        for (NodeEntry node : after.nodes()) {
            long was = before.hasNode(node.id()) ? before.node(node.id()).keyFloor() : 0;
            if (node.keyFloor() > was) {
                floors.put(node.id(), new Change(index, node.id(), node.keyFloor()));
                newest = index;
            }
        }
        after.shards().forEach(shard -> {
            int settled = after.placement(shard).settled();
            if (settled > before.placement(shard).settled()) {
                settlements.put(Shards.ordinal(shard), new Change(index, Shards.ordinal(shard), settled));
                newest = index;
            }
        });
    }

    /** Returns a writer of this as it is now, for a base. */
    public synchronized Consumer<WireWriter> capture() {
        List<List<Change>> both = List.of(List.copyOf(floors.values()), List.copyOf(settlements.values()));
        return out -> both.forEach(changes -> out.list(changes,
                (each, to) -> to.number(each.index).number(each.subject).number(each.value)));
    }

    public synchronized void load(WireReader in) {
        for (Map<Integer, Change> changes : List.of(floors, settlements)) {
            for (int left = in.smallNumber(); left > 0; left--) {
                Change change = new Change(in.number(), in.smallNumber(), in.number());
                changes.put(change.subject, change);
                newest = Math.max(newest, change.index);
            }
        }
    }

    /** What a map of that version does not show. */
    public synchronized Reply.Confirmation since(long version, long provableMap) {
        return new Reply.Confirmation(provableMap, since(version, floors), since(version, settlements));
    }

    private List<Reply.Floor> since(long version, Map<Integer, Change> changes) {
        return newest <= version
                ? List.of()
                : changes.values().stream().filter(change -> change.index > version)
                        .map(change -> new Reply.Floor(change.subject, change.value)).toList();
    }
}
