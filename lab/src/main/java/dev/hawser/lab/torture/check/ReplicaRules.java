package dev.hawser.lab.torture.check;

import dev.hawser.api.ShardRange;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.StreamName;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that the shards have one order each, and that every replica holds it. */
final class ReplicaRules {
    private record Place(int shard, long index) {}

    /** One call, whose appends are each a line of the history. */
    private record Sender(String tenant, int source, long start) {}

    private ReplicaRules() {}

    /** An entry belongs to one stream, or holds what one call sent for one tenant. A stream's versions rise with its shard's indexes. */
    static void checkIndexes(Collection<StreamLog> logs, Map<String, ShardRange> tenants, Violations violations) {
        Map<Place, StreamName> owners = new HashMap<>();
        Map<Place, Set<Sender>> senders = new HashMap<>();
        for (StreamLog log : logs) {
            ShardRange shards = tenants.get(log.name.tenant());
            long previous = 0;
            for (StreamLog.Slot slot : log.slots.values()) {
                if (shards != null && slot.index != 0) {
                    Place place = new Place(shards.shardOf(log.name.name()), slot.index);
                    StreamName owner = owners.computeIfAbsent(place, _ -> log.name);
                    Set<Sender> own = log.attemptsWith(slot.item.id()).stream()
                            .map(append -> new Sender(log.name.tenant(), append.call().source(), append.call().start()))
                            .collect(Collectors.toSet());
                    Set<Sender> common = senders.computeIfAbsent(place, _ -> new HashSet<>(own));
                    common.retainAll(own);
                    if ((!owner.equals(log.name) && common.isEmpty()) || slot.index < previous) {
                        violations.add(Rule.FORK, log.name, slot.item, "is at", place, "of", owner, "after", previous);
                    }
                    previous = slot.index;
                }
            }
        }
    }

    static void checkCopy(Line.Copy copy, StreamLog log, Violations violations) {
        if (log.digestThrough(copy.through()) != copy.digest()) {
            violations.add(Rule.REPLICA_DIFFERS, copy);
        }
    }

    static void checkChains(List<Line.Chain> chains, Violations violations) {
        Map<Place, Line.Chain> first = new HashMap<>();
        for (Line.Chain chain : chains) {
            Line.Chain other = first.putIfAbsent(new Place(chain.shard(), chain.index()), chain);
            if (other != null && !other.hash().equals(chain.hash())) {
                violations.add(Rule.REPLICA_DIFFERS, other, chain);
            }
        }
    }
}
