package dev.hawser.directory.topology;

import dev.hawser.api.Reply;
import dev.hawser.protocol.Shards;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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
                settlements.put(shard, new Change(index, Shards.ordinal(shard), settled));
                newest = index;
            }
        });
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
