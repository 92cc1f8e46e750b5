package dev.hawser.admin;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * What the members that are joining a shard or catching up have yet to copy.
 *
 * @param seconds until the slowest leader has sent its part, at its recent pace; empty while none has a pace
 */
public record CopyProgress(long entries, OptionalLong seconds) {
    public static CopyProgress of(ClusterStatus status) {
        Map<Integer, Long> byLeader = new HashMap<>();
        for (ShardStatus shard : status.allShards()) {
            Stream.concat(shard.members().stream(), shard.placement().target().stream()).distinct()
                    .filter(status.reports()::containsKey)
                    .forEach(node -> byLeader.merge(shard.leader(), shard.entriesLackedBy(status.latest(shard, node)),
                            Long::sum));
        }
        return new CopyProgress(byLeader.values().stream().mapToLong(Long::longValue).sum(),
                byLeader.entrySet().stream().filter(each -> each.getValue() > 0 && pace(status, each.getKey()) > 0)
                        .mapToLong(each -> Math.ceilDiv(each.getValue(), pace(status, each.getKey()))).max());
    }

    private static long pace(ClusterStatus status, int leader) {
        NodeStatus report = status.reports().get(leader);
        return report == null ? 0 : report.copiedPerSecond();
    }

    String describe() {
        return "Left to copy: " + entries + (entries == 1 ? " entry" : " entries")
                + (seconds.isEmpty() ? "" : ", about " + roughly(seconds.getAsLong()) + " at the present pace") + ".";
    }

    private static String roughly(long seconds) {
        if (seconds < 120) {
            return seconds + " s";
        }
        return seconds < 7200 ? Math.ceilDiv(seconds, 60) + " min" : Math.ceilDiv(seconds, 3600) + " h";
    }
}
