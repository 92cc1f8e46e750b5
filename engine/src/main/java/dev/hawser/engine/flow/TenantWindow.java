package dev.hawser.engine.flow;

/**
 * How many bytes one tenant may have proposed to one replica set: about the rate that the set can carry times its commit
 * time. It grows while commits are quick, and is cut once a queue stands. A queue delays every commit, whereas a slow
 * sync, a lost packet or a pause leaves some quick. journal/windows-follow-commit-time.md has the measurements.
 */
final class TenantWindow {
    /** A disk or link that is slower for a whole age is the new norm. A flood's own queue is drained well within one. */
    private static final long LEAST_AGE_NANOS = 250_000_000;
    private static final int COMMIT_TIMES_PER_AGE = 8;
    /** The first cut leaves a little more than the set seems to hold with no queue. Each further one leaves a part of that. */
    private static final double FIRST_CUT = 1.125;
    private static final double FURTHER_CUT = 0.875;
    /** In each commit time the window grows by one such part of itself: with no sign of a queue, and near one. */
    private static final int FAST_GROWTH = 3;
    private static final int SLOW_GROWTH = 16;

    private enum Phase {
        GROWING,
        /** Every commit has been slow. A queue stands if that lasts for a whole commit time. */
        DOUBTING,
        /** After a cut, until commits have stopped getting quicker. */
        DRAINING
    }

    private final long leastBytes;
    private final long mostBytes;
    private final long toleranceNanos;
    private long bytes;
    /** What has committed since the last commit that showed no sign of a queue. */
    private long earned;
    /** It is forgotten slowly, or a queue that several leaders keep up between them would become the norm. */
    private long quickest = Long.MAX_VALUE;
    private long quickestOfAge = Long.MAX_VALUE;
    private long ageEnd;
    private long roundTripNanos;
    private Phase phase = Phase.GROWING;
    private long phaseStart;
    private long quickestOfPhase;
    private long quickestBeforeCut;

    TenantWindow(long leastBytes, long mostBytes, long toleranceNanos, long now) {
        this.leastBytes = leastBytes;
        this.mostBytes = mostBytes;
        this.toleranceNanos = toleranceNanos;
        bytes = 2 * leastBytes;
        ageEnd = now;
    }

    long bytes() {
        return bytes;
    }

    /** Takes the time to the set's nearest majority and back. */
    void setRoundTrip(long nanos) {
        roundTripNanos = nanos;
    }

    /**
     * How long a commit may take when nothing queues. What distance does not explain of the quickest is a sync, and an append
     * that just misses one waits for two. Those of a tenant that is held back all do, since they follow a commit.
     */
    long commitNanos() {
        return quickest + Math.max(0, quickest - roundTripNanos - toleranceNanos);
    }

    /**
     * Takes one commit.
     *
     * @param tenantBytes all that its tenant had under way when it last proposed
     * @param binds whether tenants are held to this window. If not, a longer time may be their queue, and is not learnt.
     */
    void committed(long appendBytes, long tenantBytes, long tookNanos, boolean binds, long now) {
        quickest = Math.clamp(tookNanos, 1, quickest);
        quickestOfAge = Math.clamp(tookNanos, 1, quickestOfAge);
        if (binds && now - tookNanos - ageEnd >= 0) {
            beginAge(now);
        }
        long used = 2 * tenantBytes > bytes ? appendBytes : 0;
        long delay = tookNanos - commitNanos();
        boolean proposedInPhase = now - tookNanos - phaseStart >= 0;
        if (phase == Phase.DRAINING) {
            drain(tookNanos, proposedInPhase, now);
        } else if (delay <= allowedDelay() && tenantBytes < mostBytes) {
            // The largest window could hold a queue that is never drained, so filling it counts as one.
            grow(used, delay <= allowedDelay() / 2);
        } else if (phase == Phase.GROWING) {
            enter(Phase.DOUBTING, tookNanos, now);
        } else {
            quickestOfPhase = Math.min(quickestOfPhase, tookNanos);
            if (proposedInPhase && used > 0) {
                double part = FIRST_CUT * quickest / Math.max(1, quickestOfPhase);
                cut(Math.min(FURTHER_CUT, part) * Math.min(bytes, tenantBytes), now);
                quickestBeforeCut = Long.MAX_VALUE;
            }
        }
    }

    private long allowedDelay() {
        return toleranceNanos + quickest / 4;
    }

    private void beginAge(long now) {
        if (quickestOfAge > commitNanos() + allowedDelay()) {
            // No cut made commits quicker, so the way itself is slower, and the same rate needs a larger window.
            if (bytes < 2 * leastBytes) {
                resize(2.0 * leastBytes * quickestOfAge / Math.max(quickest, toleranceNanos));
            }
            phase = Phase.GROWING;
            quickest = quickestOfAge;
        } else {
            quickest = Math.min(quickestOfAge, quickest + allowedDelay() / 16);
        }
        quickestOfAge = Long.MAX_VALUE;
        ageEnd = now + Math.max(LEAST_AGE_NANOS, COMMIT_TIMES_PER_AGE * quickest);
    }

    private void grow(long used, boolean fast) {
        phase = Phase.GROWING;
        earned = Math.min(earned + used, bytes);
        bytes = Math.min(mostBytes, bytes + (fast ? earned / FAST_GROWTH : used / SLOW_GROWTH));
        earned = fast ? 0 : earned;
    }

    /** Cuts again until that makes commits no quicker. */
    private void drain(long tookNanos, boolean proposedInPhase, long now) {
        if (proposedInPhase) {
            quickestOfPhase = Math.min(quickestOfPhase, tookNanos);
        }
        if (!proposedInPhase || now - phaseStart < 2 * quickestOfPhase) {
            return;
        }
        if (quickestOfPhase + quickestOfPhase / 16 < quickestBeforeCut) {
            cut(FURTHER_CUT * bytes, now);
        } else {
            phase = Phase.GROWING;
        }
    }

    private void cut(double wanted, long now) {
        resize(wanted);
        quickestBeforeCut = quickestOfPhase;
        enter(Phase.DRAINING, Long.MAX_VALUE, now);
    }

    private void resize(double wanted) {
        bytes = Math.clamp((long) wanted, leastBytes, mostBytes);
        earned = 0;
    }

    private void enter(Phase next, long tookNanos, long now) {
        phase = next;
        phaseStart = now;
        quickestOfPhase = tookNanos;
    }
}
