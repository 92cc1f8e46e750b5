package dev.hawser.engine.liveness;

import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Timeouts;
import dev.hawser.storage.Store;
import java.util.List;

/** Reaches this node's {@link NodeHealth}: whether it works at all, whether it can serve, and then its {@link LeaderScore}. */
final class SelfCheck {
    private final Loop loop;
    private final Timeouts timeouts;
    private final LeaderScore score;
    private final Room room;
    private final Backoff unfit;
    boolean lacksStore;
    private long settledAt;
    private long checkedAt;
    private long congestedUntil;
    private long diskStill;
    private NodeHealth previous = NodeHealth.STARTING;

    SelfCheck(Loop loop, LeaderScore score) {
        this.loop = loop;
        this.score = score;
        timeouts = loop.timeouts;
        checkedAt = loop.now();
        room = new Room(loop);
        unfit = new Backoff(timeouts.shortestBackoff(), checkedAt);
        settledAt = checkedAt + timeouts.shortestBackoff();
        congestedUntil = checkedAt;
    }

    /**
     * Call at each tick.
     *
     * @param paused the nanoseconds since the last call for which the process was paused
     */
    Condition check(Vitals vitals, long paused, boolean portUnreachable, boolean cutOff, List<Condition> peers) {
        long now = loop.now();
        long elapsed = now - checkedAt;
        checkedAt = now;
        // Links return one by one, and a shard that is handed back before most have finds no majority.
        settledAt = cutOff ? now + timeouts.stragglers() : settledAt;
        score.tick(vitals, paused);
        if (vitals.isQueueing(timeouts) || score.lasting() > timeouts.failure()) {
            congestedUntil = now + timeouts.failure();
        }
        boolean congested = congestedUntil - now > 0;
        // A sync is not stuck for having been paused, nor yet for a stall of storage that the peers share.
        boolean shared = vitals.diskStill() < timeouts.sharedStall()
                && 2 * peers.stream().filter(Condition::diskWaiting).count() >= Math.max(1, peers.size());
        diskStill = Math.min(vitals.diskStill(), shared ? timeouts.news() : diskStill + elapsed - paused);
        Store.Health disk = loop.store.health();
        Condition own = new Condition(verdict(disk, portUnreachable, congested), disk == Store.Health.FULL,
                vitals.diskStill() > timeouts.queueing(), congested, score.delay(),
                room.measure(vitals, elapsed, paused));
        noteChange(own);
        return own;
    }

    private NodeHealth verdict(Store.Health disk, boolean portUnreachable, boolean congested) {
        NodeHealth found = loop.takeFailedRequest() ? NodeHealth.FAILED_REQUEST : NodeHealth.WELL;
        NodeHealth held = unfit.hold(portUnreachable ? NodeHealth.CLIENT_PORT : found, loop.now());
        if (disk == Store.Health.FAILED || diskStill >= timeouts.failure()) {
            return NodeHealth.DISK_STUCK;
        } else if (disk == Store.Health.FULL) {
            return NodeHealth.DISK_FULL;
        } else if (held != NodeHealth.WELL) {
            return held;
        } else if (lacksStore) {
            return NodeHealth.NO_STORE;
        } else if (score.isSlow()) {
            return NodeHealth.SLOW;
        } else if (loop.now() - settledAt < 0) {
            return NodeHealth.STARTING;
        }
        return congested ? NodeHealth.BEHIND : NodeHealth.WELL;
    }

    private void noteChange(Condition own) {
        NodeHealth health = own.health();
        if (health.standing() != previous.standing()) {
            loop.platform.log("health: " + health.describe() + " (room " + Math.round(100 * own.room()) + "%, delay "
                    + own.delay() / 1_000_000 + " ms)");
        }
        previous = health;
    }
}
