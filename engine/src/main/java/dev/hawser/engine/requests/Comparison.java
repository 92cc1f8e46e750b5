package dev.hawser.engine.requests;

import dev.hawser.api.Reply;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Settles an append that repeats stored ids, in its payer's turns. In a batch it goes on with the stream's next appends for as
 * long as those are wholly stored too, since what the loop has found of the leader and the stream holds for them as well.
 */
final class Comparison extends Pending {
    private final Appends appends;
    private final HostedShard shard;
    private final ShardSet set;
    private final long committed;
    private final long term;
    private final PendingAppend first;
    /** The append that is being compared, which gets any failure. */
    private final AtomicReference<PendingAppend> current;
    private @Nullable Overlap overlap;
    private long deadline;

    /** On the loop of a leader that may say what its log holds. */
    Comparison(Appends appends, HostedShard shard, ShardSet set, PendingAppend first) {
        this(appends, shard, set, new AtomicReference<>(first), first);
    }

    private Comparison(Appends appends, HostedShard shard, ShardSet set, AtomicReference<PendingAppend> current,
            PendingAppend first) {
        super(first, reply -> current.get().answer(reply));
        this.appends = appends;
        this.shard = shard;
        this.set = set;
        this.current = current;
        this.first = first;
        committed = shard.committed();
        term = shard.row.term();
    }

    @Override
    Payer payer() {
        return first.payer();
    }

    void start() {
        turns().amongLookups();
    }

    private Turns turns() {
        return new Turns(shard, set, this, this::advance);
    }

    /** What is undone at the deadline waits for the caller's next try. */
    private @Nullable Reply advance(History history) {
        while (true) {
            PendingAppend append = current.get();
            Overlap compared = overlapOf(append);
            if (!compared.advance(history)) {
                if (loop.platform.nanos() - deadline > 0) {
                    return appends.unfinished.keep(term, append, compared);
                }
                break;
            }
            Reply conflict = compared.conflict();
            UnsequencedAppend rest = conflict == null ? compared.rest() : null;
            if (rest != null) {
                returnToLoop(append, compared.prefix(), rest);
                return null;
            }
            Reply reply = conflict != null ? conflict : duplicate(append, compared);
            if (conflict != null || shard.isDropped() || !goesOnAfter(append, reply)) {
                return reply;
            } else if (history.hasHadItsTurn()) {
                break;
            }
        }
        turns().amongScans();
        return null;
    }

    private Overlap overlapOf(PendingAppend append) {
        if (overlap == null) {
            overlap = new Overlap(shard.id, committed, append.unsequenced, append.stored,
                    append.guard.comparesMetadata());
            deadline = loop.platform.nanos() + loop.timeouts.archiveRead();
            appends.unfinished.resume(term, append, overlap);
        }
        return overlap;
    }

    private Reply duplicate(PendingAppend append, Overlap compared) {
        StoredPrefix all = Objects.requireNonNull(compared.prefix());
        loop.counters.add(Counters.Kind.DUPLICATES, 1);
        return new Reply.Appended(all.lastVersion(),
                appends.proposer.token(all.lastEntry(), append.unsequenced.tenantId()), 0);
    }

    /** Answers the append and takes up the next, if there is one that is not known to be new. */
    private boolean goesOnAfter(PendingAppend append, Reply duplicate) {
        PendingAppend next = append.next;
        if (next == null || (next.lookup != null && !next.lookup.repeats())) {
            return false;
        }
        current.set(Objects.requireNonNull(append.takeNext(loop)));
        overlap = null;
        append.answer(duplicate);
        return true;
    }

    /** With only its new events, whose ids are looked up afresh. */
    private void returnToLoop(PendingAppend append, @Nullable StoredPrefix stored, UnsequencedAppend rest) {
        append.stored = stored;
        append.unsequenced = rest;
        append.lookup = AppendLookup.ahead(set.histories.local, shard, rest, null);
        loop.post(append);
    }
}
