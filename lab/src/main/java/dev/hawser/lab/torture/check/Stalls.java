package dev.hawser.lab.torture.check;

import dev.hawser.api.ShardRange;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.History;
import dev.hawser.lab.torture.history.Line;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the times in which a shard had appends of the Java client waiting, and answered none. */
final class Stalls {
    record Stall(int shard, long start, long end) {
        long millis() {
            return (end - start) / 1000;
        }
    }

    private record Moment(long at, int change, boolean answered) {}

    private Stalls() {}

    static List<Stall> longerThan(Duration least, History history) {
        Map<String, ShardRange> tenants = history.tenants();
        Map<Integer, List<Moment>> shards = new HashMap<>();
        for (Line.Append append : history.all(Line.Append.class)) {
            Call call = append.call();
            ShardRange range = tenants.get(append.stream().tenant());
            if (call.via() == Call.Via.CLIENT && range != null) {
                List<Moment> moments = shards.computeIfAbsent(range.shardOf(append.stream().name()),
                        _ -> new ArrayList<>());
                moments.add(new Moment(call.start(), 1, false));
                moments.add(new Moment(call.end(), -1, !call.inconclusive()));
            }
        }
        List<Stall> stalls = new ArrayList<>();
        shards.forEach((shard, moments) -> {
            moments.sort(Comparator.comparingLong(Moment::at));
            int waiting = 0;
            long since = 0;
            for (Moment moment : moments) {
                since = waiting == 0 ? moment.at() : since;
                waiting += moment.change();
                if (moment.answered() || waiting == 0) {
                    if (moment.at() - since > least.toNanos() / 1000) {
                        stalls.add(new Stall(shard, since, moment.at()));
                    }
                    since = moment.at();
                }
            }
        });
        return stalls;
    }
}
