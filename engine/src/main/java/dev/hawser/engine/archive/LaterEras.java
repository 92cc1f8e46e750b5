package dev.hawser.engine.archive;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.store.StoreException;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a cluster that a restore has replaced from going on. A node looks for a later era when it starts, since it may follow a leader that
 * was only paused. So does a replica that has been without a majority, before it stands. A silent store delays that only briefly: {@link OutdatedLogs}
 * decides who needs its answer. On the loop.
 */
final class LaterEras {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ShardSet set;
    private final Loop loop;
    private final Lane lane;
    /** Those that have lacked a majority since they were last led, and when each has since wanted to stand. */
    private final Map<Replica, @Nullable Long> stranded = new LinkedHashMap<>();
    private final Supplier<StoreGate> gates;
    private final List<HostedShard> halted = new ArrayList<>();
    private boolean isLooking;
    private boolean isReplaced;

    LaterEras(ShardSet set, Lane lane, Supplier<StoreGate> gates) {
        this.set = set;
        loop = set.loop;
        this.lane = lane;
        this.gates = gates;
        loop.later(this::lookAtStart);
    }

    /** Proving an era takes long, so the replicas halt at its name. */
    private void lookAtStart() {
        if (loop.platform.archive() != null) {
            Catalog own = gates.get().catalog();
            lane.run(Shards.DIRECTORY, Urgency.BLOCKING,
                    () -> Catalog.all(own.store()).stream().anyMatch(era -> era.era() > own.era()), isNamed -> {
                        if (Boolean.TRUE.equals(isNamed)) {
                            haltAll();
                            look();
                        }
                    });
        }
    }

    private void haltAll() {
        for (HostedShard running : set.all().stream().filter(shard -> !shard.isHalted()).toList()) {
            HostedShard shard = set.restart(running, running.replica.hardState());
            shard.halt();
            halted.add(shard);
        }
    }

    private void resume() {
        halted.stream().filter(shard -> !shard.isDropped()).forEach(HostedShard::resume);
        halted.clear();
    }

    /** For a recovered replica. */
    boolean mayStand(Replica replica) {
        if (!stranded.containsKey(replica)) {
            return true;
        }
        long since = stranded.computeIfAbsent(replica, _ -> loop.now());
        look();
        return loop.now() - since > PATIENCE_NANOS;
    }

    private void look() {
        if (isLooking) {
            return;
        }
        isLooking = true;
        StoreGate gate = gates.get();
        List<Replica> asking = stranded.keySet().stream().filter(Replica::reachesMajority).toList();
        lane.run(Shards.DIRECTORY, Urgency.BLOCKING, () -> {
            heed(gate);
            return true;
        }, answered -> {
            isLooking = false;
            if (answered != null) {
                isReplaced = false;
                asking.forEach(stranded::remove);
            }
            if (!isReplaced) {
                resume();
            }
            asking.forEach(this::wake);
        });
    }

    private void wake(Replica replica) {
        set.timers.markDue(replica.shard());
    }

    /**
     * Off the loop. If the archive is no longer this cluster's, it halts every replica, and throws {@link StoreException}. Retired keys can
     * sign another first entry, so that stops only a cluster with no tenant.
     */
    void heed(StoreGate gate) {
        if (gate.isReplaced() || (loop.directory.tenantCount() == 0 && gate.isOfAnotherStart())) {
            loop.post(() -> {
                isReplaced = true;
                haltAll();
            });
            gate.requireCurrent();
        }
    }

    void eachSecond() {
        if (isReplaced) {
            look();
        }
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
