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
    private static final Duration PAST_A_HOLD = Duration.ofSeconds(2);

    record Stall(int shard, long start, long end) {
        long millis() {
            return (end - start) / 1000;
        }
    }

    private record Moment(long at, int change, boolean answered) {}

    private Stalls() {}

    /** A stall beside held frames may outlast neither their delay nor the end of the hold by much. */
    static void checkHolds(History history, Violations violations) {
        long slack = PAST_A_HOLD.toNanos() / 1000;
        for (Line.Hold hold : history.all(Line.Hold.class)) {
            for (Stall stall : longerThan(PAST_A_HOLD, history)) {
                long start = Math.max(stall.start, hold.start());
                long due = Math.max(start, Math.min(hold.end(), start + hold.delayMillis() * 1000));
                if (start < hold.end() + slack && stall.end > due + slack) {
                    violations.add(Rule.STALLED, "shard", stall.shard, "for", stall.millis(), "ms from", stall.start,
                            hold);
                }
            }
        }
    }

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
