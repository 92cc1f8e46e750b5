package dev.hawser.sim.world;

import static dev.hawser.sim.world.Scheduler.MICRO;
import static dev.hawser.sim.world.Scheduler.MILLI;

import dev.hawser.engine.loop.Settings;

/**
 * The cluster and the hardware of one simulation.
 *
 * @param linkNanos the usual delay of a frame
 * @param syncNanos the usual time of a disk write or sync
 * @param roomFrames how many frames in flight fill a link
 * @param skewed whether clocks run at different rates
 * @param busy whether nodes gather between flushes, as they do under load
 * @param guardedLinks whether links refuse retired keys, as TLS does; without it the gate stands alone
 * @param leaderRate the entries a second for which a replica set takes another leader; with 0 all its members lead
 */
public record Shape(int nodes, int replicas, int shards, long linkNanos, long syncNanos, int roomFrames,
        long repairGraceMillis, boolean skewed, boolean busy, boolean guardedLinks, long leaderRate) {

    /** About 500 entries, so that a catch-up meets it. */
    private static final int TAIL_BYTES = 128 << 10;

    /** Each shard is led by its first member. */
    public Shape(int nodes, int replicas, int shards, long linkNanos, long syncNanos, int roomFrames,
            long repairGraceMillis, boolean skewed, boolean busy, boolean guardedLinks) {
        this(nodes, replicas, shards, linkNanos, syncNanos, roomFrames, repairGraceMillis, skewed, busy, guardedLinks,
                0);
    }

    /** Quiet hardware, for scripted tests. */
    public static Shape plain(int nodes, int replicas, int shards) {
        return new Shape(nodes, replicas, shards, 200 * MICRO, 300 * MICRO, 64, Settings.DEFAULT_REPAIR_GRACE_MILLIS,
                false, false, false);
    }

    public static Shape draw(Dice dice) {
        int replicas = dice.among(1, 2, 3, 3, 3, 3, 3, 3, 4, 5, 5, 5, 5, 5, 5, 5);
        return new Shape(replicas + dice.among(0, 0, 1, 1, 2, 4), replicas, dice.among(1, 1, 2, 2, 3, 6, 12),
                dice.spread(50 * MICRO, 10 * MILLI), dice.spread(50 * MICRO, 10 * MILLI), dice.among(2, 8, 64),
                dice.oneIn(5) ? 1500 : Settings.DEFAULT_REPAIR_GRACE_MILLIS, dice.oneIn(2), dice.oneIn(4),
                dice.oneIn(2), dice.among(0, 0, 3, 10, 30, 100_000));
    }

    /** As a multiple of true speed. */
    public double fastestClock() {
        return skewed ? 1.33 : 1;
    }

    public Shape withLeaderRate(long rate) {
        return new Shape(nodes, replicas, shards, linkNanos, syncNanos, roomFrames, repairGraceMillis, skewed, busy,
                guardedLinks, rate);
    }

    public Shape withTrueClocks() {
        return new Shape(nodes, replicas, shards, linkNanos, syncNanos, roomFrames, repairGraceMillis, false, busy,
                guardedLinks, leaderRate);
    }

    Settings settings(int node) {
        long failure = Settings.DEFAULT_FAILURE_MILLIS;
        return new Settings(node, failure, repairGraceMillis, 3 << 20,
                TAIL_BYTES, 2500, busy ? 10 : 100_000, node % 2 == 0, leaderRate, 1, 0);
    }
}
