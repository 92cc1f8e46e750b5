package dev.hawser.admin;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a node says of recoveries.
 *
 * @param named by shard, the history of each replica that is in one which a recovery began
 * @param outdated the shards that cannot go on from this node's log without a recovery
 * @param lossAccepted whether an operator has accepted the loss of its disk, and it has yet to catch up
 */
public record NodeHistories(Map<Integer, Id128> named, Set<Integer> outdated, boolean lossAccepted) {
    public static final NodeHistories NONE = new NodeHistories(Map.of(), Set.of(), false);

    public Id128 of(int shard) {
        return named.getOrDefault(shard, Id128.ZERO);
    }

    WireWriter write(WireWriter out) {
        return out
                .list(List.copyOf(named.entrySet()),
                        (each, to) -> each.getValue().write(Shards.write(each.getKey(), to)))
                .list(List.copyOf(outdated), Shards::write).bool(lossAccepted);
    }

    static NodeHistories read(WireReader in) {
        return new NodeHistories(NodeStatus.map(in, Shards::read, Id128::read),
                Set.copyOf(in.list(Integer.MAX_VALUE, Shards::read)), in.bool());
    }
}
