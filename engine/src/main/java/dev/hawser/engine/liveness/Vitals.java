package dev.hawser.engine.liveness;

import dev.hawser.engine.loop.Timeouts;

/**
 * What the loop has measured since its last tick, in nanoseconds.
 *
 * @param diskStill for how long the disk has had work and finished none
 * @param syncWait the age of the oldest unfinished sync
 * @param frameWait the longest that a peer's frame waited for the loop
 * @param late by how much this tick missed its time
 */
public record Vitals(long diskStill, long syncWait, long frameWait, long late) {
    public boolean isQueueing(Timeouts timeouts) {
        return Math.max(syncWait, frameWait) > timeouts.queueing();
    }
}
