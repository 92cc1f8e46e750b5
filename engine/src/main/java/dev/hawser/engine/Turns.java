package dev.hawser.engine;

import dev.hawser.engine.liveness.Liveness;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Pacer;
import dev.hawser.engine.replicas.CatchUp;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;

/** The order of the loop's work: take what has arrived, tick when it is time, flush, and gather for the next flush. */
final class Turns {
    private static final long FAILED_NANOS = 1_000_000_000;
    private static final long WAIT_FOR_ROOM_NANOS = 1_000_000;

    interface Ticker {
        /** Runs the node's timers, which are {@code late} nanoseconds overdue. Returns whether to run again soon. */
        boolean tick(long late);
    }

    private final Loop loop;
    private final Flusher flusher;
    private final Pacer pacer;
    private final CatchUp catchUp;
    private final Liveness liveness;
    private final Ticker ticker;
    private long tickAt;
    private long gatherUntil;
    private boolean awaitingSync;
    private long speakBy;

    Turns(Loop loop, Flusher flusher, Pacer pacer, CatchUp catchUp, Liveness liveness, Ticker ticker) {
        this.loop = loop;
        this.flusher = flusher;
        this.pacer = pacer;
        this.catchUp = catchUp;
        this.liveness = liveness;
        this.ticker = ticker;
        tickAt = loop.now();
        gatherUntil = loop.now();
    }

    long step() {
        loop.startTurn();
        if (loop.store.health() == Store.Health.FAILED) {
            return FAILED_NANOS;
        }
        boolean gathering = gatherUntil - loop.now() > 0;
        if (gathering && !loop.settings.frugal()) {
            return gatherUntil - loop.now();
        }
        try {
            return gathering ? betweenFlushes() : turn();
        } catch (DamagedException index) {
            // The store has failed, so nothing more happens here until a restart rebuilds its index.
            loop.alarm(loop.store.trouble());
            return 0;
        }
    }

    private long turn() {
        takeArrivals();
        if (liveness.takeNews() || loop.now() - tickAt >= 0) {
            long failure = loop.settings.failureNanos();
            long late = Math.clamp(Math.min(loop.now() - tickAt, loop.now() - gatherUntil), 0, failure);
            tickAt = loop.now() + failure / (ticker.tick(late) ? 60 : 12);
        }
        boolean waitingForRoom = catchUp.pump(liveness, pacer.load() < 0.5);
        loop.runDeferred();
        long gather = pacer.gatherNanos();
        // A node that has not spoken since its last turn is late already.
        awaitingSync = loop.settings.frugal() && gather > 0 && !awaitingSync;
        if (!awaitingSync) {
            flusher.speak();
        }
        flusher.startSync();
        loop.runDeferred();
        gatherUntil = loop.now() + gather;
        boolean more = loop.rest(gather > 0) || flusher.hasWork();
        if (awaitingSync) {
            speakBy = loop.now() + gather * 3 / 4;
            return betweenFlushes();
        }
        long next = gather > 0 || more ? gatherUntil : waitingForRoom ? loop.now() + WAIT_FOR_ROOM_NANOS : tickAt;
        return Math.max(0, next - loop.platform.nanos());
    }

    /** Commits and answers as acks arrive, and speaks once the turn's sync has ended or is clearly slow. */
    private long betweenFlushes() {
        takeArrivals();
        if (awaitingSync && (!flusher.syncing() || loop.now() - speakBy >= 0)) {
            awaitingSync = false;
            flusher.speak();
            loop.runDeferred();
        }
        return Math.max(0, (awaitingSync ? speakBy : gatherUntil) - loop.platform.nanos());
    }

    private void takeArrivals() {
        loop.runDeferred();
        loop.runPosted();
        // Last, so that the replicas are still in the cache when they ack, and a sync that has just ended counts.
        flusher.completeSyncs();
        loop.runDeferred();
    }
}
