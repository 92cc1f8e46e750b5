package dev.hawser.engine;

import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Linger;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Timeouts;
import dev.hawser.engine.replicas.CatchUp;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;

/** The order of the loop's work: take what has arrived, tick when it is time, flush, and gather for the next flush. */
final class DutyCycle {
    private static final long FAILED_NANOS = 1_000_000_000;
    private static final long WAIT_FOR_ROOM_NANOS = 1_000_000;

    interface Ticker {
        /** Runs the node's timers, which are {@code late} nanoseconds overdue. Returns whether to run again soon. */
        boolean tick(long late);
    }

    private final Loop loop;
    private final Flusher flusher;
    private final Linger linger;
    private final CatchUp catchUp;
    private final FailureDetector failureDetector;
    private final Ticker ticker;
    private long tickAt;
    private long lingerUntil;
    private boolean awaitingSync;
    private long sendDeadline;

    DutyCycle(Loop loop, Flusher flusher, Linger linger, CatchUp catchUp, FailureDetector failureDetector,
            Ticker ticker) {
        this.loop = loop;
        this.flusher = flusher;
        this.linger = linger;
        this.catchUp = catchUp;
        this.failureDetector = failureDetector;
        this.ticker = ticker;
        tickAt = loop.now();
        lingerUntil = loop.now();
    }

    long step() {
        loop.startTurn();
        if (loop.store.health() == Store.Health.FAILED) {
            return FAILED_NANOS;
        }
        boolean lingering = lingerUntil - loop.now() > 0;
        try {
            return lingering ? betweenFlushes() : turn();
        } catch (DamagedException index) {
            // The store has failed, so nothing more happens here until a restart rebuilds its index.
            loop.alarm(loop.store.trouble());
            return 0;
        }
    }

    private long turn() {
        takeArrivals();
        if (failureDetector.takeNews() || loop.now() - tickAt >= 0) {
            Timeouts timeouts = loop.timeouts;
            long late = Math.clamp(Math.min(loop.now() - tickAt, loop.now() - lingerUntil), 0, timeouts.failure());
            linger.observePartners(flusher.takePartners().mapToDouble(failureDetector::room));
            tickAt = loop.now() + timeouts.tick(ticker.tick(late) || failureDetector.anyOverdue());
        }
        boolean waitingForRoom = catchUp.pump(failureDetector);
        loop.budget.spend(loop.now());
        loop.runDeferred();
        long gather = linger.lingerNanos();
        // A node that has not spoken since its last turn is late already.
        awaitingSync = linger.syncsFirst() && gather > 0 && !awaitingSync;
        if (!awaitingSync) {
            flusher.sealAndSend();
        }
        flusher.startSync();
        loop.runDeferred();
        lingerUntil = loop.now() + gather;
        boolean more = loop.rest(gather > 0) || flusher.hasWork();
        if (awaitingSync) {
            sendDeadline = loop.now() + gather * 3 / 4;
            return betweenFlushes();
        }
        long rest = Math.min(waitingForRoom ? WAIT_FOR_ROOM_NANOS : tickAt - loop.now(), loop.budget.nanosUntilDue());
        long next = gather > 0 || more ? lingerUntil : loop.now() + rest;
        return Math.max(0, next - loop.platform.nanos());
    }

    /** Commits and answers as acks arrive, and speaks once a sync has ended or is clearly slow. The acks of a slow one go by themselves when it ends, since they would otherwise wait for most of another pause. */
    private long betweenFlushes() {
        takeArrivals();
        if (awaitingSync && (!flusher.syncing() || flusher.owesAcks() || loop.now() - sendDeadline >= 0)) {
            awaitingSync = false;
            flusher.sealAndSend();
            loop.runDeferred();
        } else if (linger.syncsFirst() && flusher.owesAcks()) {
            flusher.sendAcks();
        }
        return Math.max(0, (awaitingSync ? sendDeadline : lingerUntil) - loop.platform.nanos());
    }

    private void takeArrivals() {
        loop.runDeferred();
        loop.runPosted();
        // Last, so that the replicas are still in the cache when they ack, and a sync that has just ended counts.
        flusher.completeSyncs();
        loop.runDeferred();
    }
}
