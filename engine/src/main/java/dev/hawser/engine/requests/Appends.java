package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.flow.FairQueue;
import dev.hawser.engine.flow.Quotas;
import dev.hawser.engine.history.Histories;
import dev.hawser.engine.history.History;
import dev.hawser.engine.history.NeedsArchiveException;
import dev.hawser.engine.liveness.DelayMeter;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Waits;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ReplicaDiagnosis;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.NotInMemoryException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's appends: exactly once by event id, optionally at an expected version. An append that begins with stored
 * events is cut down to the others (see {@link Overlap}). "Duplicate" and "conflict" are answers about the log, so
 * they come only from committed entries, and a version conflict only after a fresh proof.
 */
public final class Appends implements HostedShard.Listener {
    /** Bounds what a catch-up message must be able to hold. The queue keeps tenants' appends within it. */
    private static final long WINDOW_BYTES = 6 << 20;
    private static final Reply.Failure SLOW_DISK = Reply.Failure.of(ErrorCode.UNAVAILABLE,
            "the leader could not read its index in time");

    /**
     * What a node's shards share in proposing.
     *
     * @param saveQuotas a group reads on only once it has saved, so saves do not compete with events. All of its saves go
     *     to one shard, so their quota is not divided.
     */
    public record Shared(Proposals proposals, DelayMeter meter, Quotas saveQuotas) {}

    final Proposer proposer;
    final UnfinishedOverlaps unfinished = new UnfinishedOverlaps();
    private final HostedShard shard;
    private final ShardSet set;
    private final Loop loop;
    private final Shared shared;
    /** Waiting for a leader to be known or ready. */
    private final Waits.Line parked = new Waits.Line();
    private final Quotas quotas = new Quotas();
    private final SaveFilters saveFilters;

    public Appends(HostedShard shard, ShardSet set, Shared shared) {
        this.shard = shard;
        this.set = set;
        this.shared = shared;
        loop = set.loop;
        saveFilters = new SaveFilters(shard, set);
        proposer = new Proposer(shard, loop, set.fairQueue, shared.proposals, shared.meter);
    }

    /** The engine makes one of these the listener of every shard. */
    public static Appends of(HostedShard shard) {
        return (Appends) shard.listener;
    }

    /** One of the node's own, which does not queue. */
    public void appendOwn(UnsequencedAppend unsequenced, Consumer<Reply> reply) {
        submit(new PendingAppend(loop, this, unsequenced, reply));
    }

    /** Also for an append that has waited for something else, since many such can wake together. */
    void submit(PendingWrite append) {
        if (append.tenant == null) {
            decide(append);
        } else {
            enqueue(append.tenant, append.bytes, append);
        }
    }

    void enqueue(Payer tenant, long bytes, FairQueue.Waiter waiter) {
        set.fairQueue.submit(tenant, proposer, bytes, waiter);
    }

    void takeTurn(PendingWrite append, long waitedNanos) {
        append.deadline += waitedNanos;
        shared.meter.queued(waitedNanos);
        decide(append);
    }

    private void decide(PendingWrite write) {
        if (!write.isStillAllowed()) {
            return;
        } else if (write.isOfDeletedTenant(loop.directory)) {
            // The leader knows this before it proposes the removal, so no event follows that.
            write.answer(Removed.TENANT_DELETED);
            return;
        }
        switch (write) {
            case PendingAppend append -> decidePlain(append);
            case PendingAtomic atomic when takesProposals() ->
                new AtomicAppends(this, shard, set).decide(atomic);
            case PendingAtomic atomic -> redirect(atomic);
        }
    }

    private boolean takesProposals() {
        return shard.row.takesProposals() && !shard.lacksErasures();
    }

    private void decidePlain(PendingAppend append) {
        PendingAppend before = append.awaited();
        if (before != null && before.isAnswered()) {
            append.answer(Reply.Failure.SKIPPED);
        } else if (!takesProposals()) {
            redirect(append);
        } else if (isInItsHistory(append) && isLookedUp(append) && !waitsFor(before, append)
                && !isErased(append, append.unsequenced, lookup(append)) && !isRepeat(append) && !isFrozen(append)) {
            long newest = proposer.holding(append.unsequenced.streamKey());
            long version = newest != 0 ? proposer.version(append.unsequenced.streamKey()) : committedVersion(append);
            if (version == Removal.ERASED_VERSION) {
                retryAfter(newest, append);
            } else if (append.expectedVersion == Request.Append.ANY_VERSION
                    || append.expectedBeforeUnsequenced() == version) {
                admit(append, newest, version);
            } else if (before != null) {
                retryAfter(before.index, append);
            } else {
                conflict(append, newest);
            }
        }
    }

    /** It may be this leader whose history was given up, so it proves itself first. */
    private boolean isInItsHistory(PendingAppend append) {
        Reply.Failure refusal = append.guard.isNone() ? null : Lineage.toCommit(loop, shard).refusalOf(append.guard);
        if (refusal != null && append.provedFresh) {
            append.answer(refusal);
        } else if (refusal != null) {
            retryWhenFresh(append);
        }
        return refusal == null;
    }

    /**
     * An entry commits only with those before it in its term, so a batch's append may be proposed behind one that is
     * still open. Any other success has to wait for that one's.
     */
    private boolean waitsFor(@Nullable PendingAppend before, PendingAppend append) {
        if (before == null || (before.term == shard.row.term()
                && !lookup(append).repeats())) {
            return false;
        }
        retryAfter(before.index, append);
        return true;
    }

    /** If so, the append is dealt with. A committed removal is final, so this needs no fresh proof. */
    boolean isErased(PendingWrite append, UnsequencedAppend events, AppendLookup lookup) {
        if (lookup.isErased() && !waitsForAudit(append)) {
            append.answer(loop.store.rulings(shard.id).isDeleted(events.tenantId())
                    ? Removed.TENANT_DELETED
                    : Removed.erased(events.stream()));
        }
        return lookup.isErased();
    }

    /** If so, the append is dealt with. A deposed leader may not know that its events are stored, so it proves itself first. */
    boolean isFrozen(PendingWrite append) {
        boolean frozen = append.isFrozen(loop.directory);
        if (frozen && append.provedFresh) {
            append.refuse(ErrorCode.FROZEN, "the tenant is frozen, and takes no new events");
        } else if (frozen) {
            retryWhenFresh(append);
        }
        return frozen;
    }

    /** Returns false if that takes the disk or the archive, in which case the append comes back once it is done. */
    private boolean isLookedUp(PendingAppend append) {
        try {
            lookup(append);
            return true;
        } catch (NeedsArchiveException | NotInMemoryException why) {
            lookUpElsewhere(append, why);
            return false;
        }
    }

    void lookUpElsewhere(PendingWrite append, RuntimeException why) {
        Turns lookUp = new Turns(shard, set, append, history -> {
            append.lookUp(history, shard);
            loop.post(() -> submit(append));
            return null;
        });
        boolean isLocal = why instanceof NotInMemoryException;
        if (loop.now() - append.deadline > 0) {
            append.answer(isLocal ? SLOW_DISK : Histories.ARCHIVE_LATE);
        } else if (isLocal) {
            lookUp.amongLookups();
        } else {
            lookUp.atTheArchive();
        }
    }

    /** Applies the rules that depend on what the stream holds. */
    private void admit(PendingAppend append, long newest, long version) {
        String problem = version == 0 ? Limits.newStreamProblem(append.unsequenced.stream()) : null;
        if (problem != null) {
            append.refuse(ErrorCode.BAD_REQUEST, problem);
        } else if (!PositionSaves.isSave(append.unsequenced) || append.checkedAgainst == version) {
            EventBatch section = new EventBatch(version + 1, proposer.timeMillis(), append.unsequenced);
            if (propose(append, section)) {
                append.placed(loop, section);
            }
        } else if (newest != 0) {
            retryAfter(newest, append);
        } else {
            new Turns(shard, set, append, history -> checkSave(history, append, version)).amongLookups();
        }
    }

    /** Returns the refusal, or null if the save goes back to the loop. */
    private @Nullable Reply checkSave(History history, PendingAppend save, long version) {
        Reply refusal = PositionSaves.refusal(loop, history, shard.id, save, version);
        if (refusal == null) {
            saveFilters.note(history, save, version);
            save.checkedAgainst = version;
            loop.post(() -> submit(save));
        } else if (!save.provedFresh) {
            loop.post(() -> retryWhenFresh(save));
        } else {
            return refusal;
        }
        return null;
    }

    private long committedVersion(PendingAppend append) {
        return lookup(append).version();
    }

    private AppendLookup lookup(PendingAppend append) {
        append.lookup = current(append.lookup, append.unsequenced);
        return append.lookup;
    }

    /** The lookup if it still holds, and otherwise a new one. */
    AppendLookup current(@Nullable AppendLookup lookup, UnsequencedAppend unsequenced) {
        return lookup != null && stillHold(lookup, unsequenced)
                ? lookup
                : AppendLookup.of(set.histories.inMemory, shard, unsequenced, lookup);
    }

    private boolean stillHold(AppendLookup lookup, UnsequencedAppend unsequenced) {
        return lookup.committed() == shard.committed()
                || proposer.isUnchangedSince(unsequenced.streamKey(), lookup.committed());
    }

    private void redirect(PendingWrite append) {
        Replica replica = shard.replica;
        Reply.Failure elsewhere = shard.redirection();
        Reply.Failure noRoom = shard.isDropped() ? null : FullDisks.refusal(replica, set, 0);
        if (elsewhere != null) {
            append.answer(elsewhere);
        } else if (noRoom != null) {
            append.answer(noRoom);
        } else if (shard.isDropped() || !replica.reachesMajority() || !(shard.isAnswering() || replica.leads())) {
            append.answer(shard.refusal());
        } else {
            // An election is under way. Its end answers sooner than the client's next guess would.
            parked.add(set.waits.until(append.deadline, () -> submit(append), () -> append.answer(shard.refusal())));
        }
    }

    /** Returns whether a proposal has one of the ids, in which case the append comes back when that is decided. */
    boolean waitsForIds(PendingWrite append, UnsequencedAppend events) {
        for (int at = 0; at < events.eventKeys().size(); at++) {
            long first = proposer.holding(events.eventKeys().get(at));
            if (first != 0) {
                retryAfter(first, append);
                return true;
            }
        }
        return false;
    }

    /** Returns whether this replica may not yet say what its log holds, in which case the append is dealt with. */
    boolean waitsForAudit(PendingWrite append) {
        boolean waits = !shard.isAnswering();
        if (waits) {
            shard.afterAudit(() -> {
                if (shard.isAnswering()) {
                    submit(append);
                } else {
                    append.answer(shard.refusal());
                }
            });
        }
        return waits;
    }

    /** Returns whether one of the ids is taken, in which case the append is dealt with. */
    private boolean isRepeat(PendingAppend append) {
        if (waitsForIds(append, append.unsequenced)) {
            return true;
        }
        boolean repeats = lookup(append).repeats();
        if (repeats && !waitsForAudit(append)) {
            beginComparing(append);
        }
        return repeats;
    }

    /** Apart, since its first run discards the compiled code around it, which would be that of every append. */
    private void beginComparing(PendingAppend append) {
        new Comparison(this, shard, set, append).start();
    }

    private void conflict(PendingAppend append, long newest) {
        long version = committedVersion(append);
        if (newest != 0 && version == append.expectedBeforeUnsequenced()) {
            retryAfter(newest, append);
        } else if (append.provedFresh) {
            append.answer(new Reply.Failure(ErrorCode.VERSION_CONFLICT, whyNot(append, version), 0, version));
        } else {
            retryWhenFresh(append);
        }
    }

    void retryWhenFresh(PendingWrite append) {
        shard.awaitQuorumRead(append.deadline, () -> {
            append.provedFresh = true;
            submit(append);
        }, () -> append.answer(shard.refusal()));
    }

    private static String whyNot(PendingAppend append, long version) {
        StoredPrefix stored = append.stored;
        if (stored == null) {
            return "the stream is at version " + version + ", not " + append.expectedVersion;
        }
        return "the stream is at version " + version + ", and already has this append's events up to '"
                + stored.lastId() + "', which is version " + stored.lastVersion()
                + "; the others are added only if those directly follow version " + append.expectedVersion
                + " and end the stream";
    }

    void retryAfter(long earlier, PendingWrite append) {
        shard.awaitCommit(proposer.indexToAwait(earlier), append.deadline, () -> submit(append),
                () -> append.answer(shard.refusal()));
    }

    /** Returns false if the append is refused. */
    boolean propose(PendingWrite append, EventsBody body) {
        append.weight = body.weight();
        Reply.Failure noRoom = FullDisks.refusal(shard.replica, set, append.weight);
        if (noRoom != null) {
            append.answer(noRoom);
        } else if (proposer.weight() + append.weight > WINDOW_BYTES) {
            append.answer(Reply.Failure.burst(ReplicaDiagnosis.name(shard.id) + " has too many appends in flight"));
        } else if (append.bytesPerSecond() > 0 && !(append.isSave() ? shared.saveQuotas : quotas).spend(append.payer(),
                append.bytesPerSecond(), append.weight, loop.now())) {
            append.refuse(ErrorCode.OVERLOADED,
                    "the tenant is over its quota of " + append.bytesPerSecond() + " bytes a second "
                            + (append.isSave() ? "for saves" : "on this shard"));
        } else {
            proposer.add(append, body);
            return true;
        }
        return false;
    }

    @Override
    public void onCommit() {
        proposer.answerCommitted();
    }

    @Override
    public void onChange() {
        proposer.answerCommitted();
        proposer.review();
        parked.wakeAll();
    }

    /** Whether appends wait for an election whose end this node can no longer hear of. */
    @Override
    public boolean waitInVain() {
        return !parked.isEmpty() && !shard.replica.reachesMajority();
    }
}
