package dev.hawser.engine.archive;

import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Urgency;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node that outlived its cluster's restore from leading old machines that come back. A replica that has been without a majority
 * looks for a later era before it stands. It has lost nothing, so a silent store delays it only briefly. On the loop.
 */
final class LaterEras {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ShardSet set;
    private final Loop loop;
    private final Lane lane;
    /** Those that have lacked a majority since they were last led, and when each has since wanted to stand. */
    private final Map<Replica, @Nullable Long> stranded = new LinkedHashMap<>();
    private boolean isLooking;

    LaterEras(ShardSet set, Lane lane) {
        this.set = set;
        loop = set.loop;
        this.lane = lane;
    }

    /** For a recovered replica. */
    boolean mayStand(Replica replica, Supplier<StoreGate> gates) {
        if (!stranded.containsKey(replica)) {
            return true;
        }
        long since = stranded.computeIfAbsent(replica, _ -> loop.now());
        if (!isLooking) {
            isLooking = true;
            StoreGate gate = gates.get();
            List<Replica> asking = stranded.keySet().stream().filter(Replica::reachesMajority).toList();
            lane.run(replica.shard(), Urgency.BLOCKING, () -> heed(gate), isReplaced -> {
                isLooking = false;
                if (Boolean.FALSE.equals(isReplaced)) {
                    asking.forEach(stranded::remove);
                }
                stranded.keySet().forEach(this::wake);
                asking.forEach(this::wake);
            });
        }
        return loop.now() - since > PATIENCE_NANOS;
    }

    private void wake(Replica replica) {
        set.timers.markDue(replica.shard());
    }

    /** Off the loop. Replicas that have started again serve nobody, and stand only once the archive is theirs. */
    boolean heed(StoreGate gate) {
        if (gate.isReplaced()) {
            set.post(_ -> set.all().stream().filter(shard -> OutdatedLogs.isRecovered(shard.replica)).toList()
                    .forEach(shard -> set.restart(shard, shard.replica.hardState())));
        }
        return gate.isReplaced();
    }

    void eachSecond() {
        stranded.keySet().removeIf(replica -> {
            HostedShard shard = set.get(replica.shard());
            return shard == null || !shard.replica.equals(replica) || replica.isLed();
        });
        stranded.keySet().forEach(this::wake);
        set.all().stream().map(shard -> shard.replica)
                .filter(replica -> OutdatedLogs.isRecovered(replica) && !replica.isLed() && !replica.reachesMajority())
                .forEach(replica -> stranded.put(replica, null));
    }
}
