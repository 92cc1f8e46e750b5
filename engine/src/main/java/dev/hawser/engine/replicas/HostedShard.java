package dev.hawser.engine.replicas;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.consensus.Observer;
import dev.hawser.consensus.Replica;
import dev.hawser.consensus.Row;
import dev.hawser.directory.records.Reports;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Waits;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One replica on this node, with the client requests that wait on it. */
public final class HostedShard implements Observer {
    /** Told on the loop what becomes of the replica, by which it settles the appends that wait on it. */
    public interface Listener {
        void onCommit();

        /** The replica's role or leader has changed, or it has been dropped. */
        void onChange();

        /** Whether something waits for a change that has already happened. */
        boolean waitInVain();
    }

    public final int id;
    public final Replica replica;
    public final Row row;
    public final Listener listener;
    /** The commit at which this replica started. */
    public final long firstCommit;
    public final Currency currency = new Currency();
    final LogAudit audit;
    private final ShardSet set;
    private final Loop loop;
    private final boolean startedWhole;
    /** Null while there are none. */
    private @Nullable CommitWaits commitWaits;
    private final Runnable afterCommit = this::afterCommit;

    /** With the row's commit, these two let other threads serve token reads without the loop. */
    private volatile boolean answering;
    private volatile boolean dropped;
    /** The other node that leads, or 0: lets a misrouted append be turned away before it is hashed. */
    private volatile int ledBy;
    private boolean leading;
    private boolean halted;

    HostedShard(int id, ShardSet set, Function<Observer, Replica> replicas,
            Function<HostedShard, Listener> listeners) {
        this.id = id;
        this.set = set;
        loop = set.loop;
        replica = replicas.apply(this);
        row = replica.row();
        audit = new LogAudit(this, set);
        listener = listeners.apply(this);
        firstCommit = committed();
        startedWhole = !replica.hardState().lostData();
    }

    /** The index through which the store's indexes are complete. */
    public long committed() {
        return row.storedCommit();
    }

    public boolean isAnswering() {
        return answering;
    }

    /** Where an append should go instead, if that is known. From any thread. */
    public Reply.@Nullable Failure redirection() {
        int leader = ledBy;
        return leader == 0 || dropped
                ? null
                : new Reply.Failure(ErrorCode.MISROUTED, "another node leads " + ReplicaDiagnosis.name(id), leader,
                        loop.directory.version());
    }

    /** Whether it hears nothing and runs no timer, so that its log stays as it is. */
    public boolean isHalted() {
        return halted;
    }

    /** Only for a replica that has just been {@linkplain ShardSet#restart started again}, and so counts in nothing. */
    public void halt() {
        halted = true;
        set.hosted.reviewRow(id);
    }

    public void resume() {
        halted = false;
        set.hosted.reviewRow(id);
        changed();
    }

    public boolean isDropped() {
        return dropped;
    }

    @Override
    public void commitRose() {
        loop.later(afterCommit);
    }

    /** Most of a follower's commits then end at the row. */
    private void watchCommitsIfNeeded() {
        row.watchCommits(leading || commitWaits != null);
    }

    private void afterCommit() {
        listener.onCommit();
        wakeCommitWaits(committed());
        if (id == Shards.DIRECTORY) {
            set.directoryCommitted();
        }
    }

    private void wakeCommitWaits(long through) {
        if (commitWaits != null) {
            List<Waits.Wait> due = commitWaits.takeThrough(through);
            dropCommitWaitsIfEmpty();
            due.forEach(Waits.Wait::wake);
        }
    }

    private void dropCommitWaitsIfEmpty() {
        if (commitWaits != null && commitWaits.isEmpty()) {
            commitWaits = null;
            watchCommitsIfNeeded();
        }
    }

    /** Waits for the commit to reach an index. It also wakes if the replica is dropped. */
    public void awaitCommit(long index, long deadline, Runnable woken, Runnable expired) {
        if (commitWaits == null) {
            commitWaits = new CommitWaits();
            watchCommitsIfNeeded();
        }
        commitWaits.add(index, set.waits.until(deadline, woken, expired));
    }

    /** Waits until this replica has committed everything that was committed anywhere before now. */
    public void awaitQuorumRead(long deadline, Runnable woken, Runnable expired) {
        long askedAt = loop.now();
        Waits.Wait wait = set.waits.until(deadline, woken, () -> {
            currency.failed(askedAt);
            expired.run();
        });
        replica.afterQuorumRead(() -> {
            currency.proved(askedAt);
            loop.later(wait::wake);
        });
    }

    @Override
    public void changed() {
        if (!dropped) {
            answering = mayAnswer();
            ledBy = otherLeader();
            if (leading != (replica.leads() && replica.isLed())) {
                leading = !leading;
                watchCommitsIfNeeded();
                set.leadershipChanged(id, leading);
            }
            if (replica.isLed()) {
                set.host.succession.led(id);
            }
            if (isSound()) {
                set.becameRecovered();
            }
            set.timers.markDue(id);
            loop.later(listener::onChange);
        }
    }

    private boolean mayAnswer() {
        return isSound() && !lacksErasures();
    }

    /** Whether its log is the shard's, though it may {@linkplain #lacksErasures lack erasures}. */
    public boolean isSound() {
        return !dropped && replica.answers() && !audit.barsAnswers();
    }

    public boolean lacksErasures() {
        return set.requiredErasures.holdsBack(id);
    }

    /** Runs a request that needs this replica to answer: at once, unless a {@link LogAudit} is about to end. */
    public void afterAudit(Runnable request) {
        audit.afterwards(request);
    }

    /**
     * A leader that is late is not named, so appends wait here for its return or its successor. Callers that have given it
     * up would otherwise ask again and again, just when the members need their cores for elections.
     */
    private int otherLeader() {
        return replica.isLed() && !replica.leads() && !set.failureDetector.isLate(replica.leader())
                ? replica.leader()
                : 0;
    }

    boolean tick() {
        if (halted) {
            return false;
        }
        if (startedWhole && set.host.oldCopies.isLeftBehind(replica)) {
            loop.platform.log(
                    ReplicaDiagnosis.name(id) + ": this disk is from before its last move, so it is copied afresh");
            new OverruledLogs(set).setAside(this, set.former.mayBeRecovered(this) ? 0 : Long.MAX_VALUE,
                    set::replaceWithEmpty);
            return false;
        }
        if (commitWaits != null) {
            commitWaits.forgetEnded();
            dropCommitWaitsIfEmpty();
        }
        if (!audit.tick()) {
            return false;
        }
        if (answering != mayAnswer() || ledBy != otherLeader() || listener.waitInVain()) {
            changed();
        }
        boolean soon = replica.tick();
        row.ticked(answering && !audit.isOpen());
        return soon;
    }

    void drop() {
        dropped = true;
        answering = false;
        replica.close();
        set.leadershipChanged(id, false);
        listener.onChange();
        wakeCommitWaits(Long.MAX_VALUE);
    }

    @Override
    public void settled(Checkpoint checkpoint) {
        loop.later(() -> set.report(Reports.settled(checkpoint)));
    }

    @Override
    public void equivocated(SealedBatch batch, long index) {
        Equivocation.report(loop, batch, index);
    }

    @Override
    public void displaced() {
        loop.alarm("another process is running as node " + loop.self() + "; stop one of the two");
    }

    /** In words for an operator; empty if the replica is recovered, led and answering. */
    public String trouble() {
        if (halted) {
            return "this node's copy of " + ReplicaDiagnosis.name(id) + " is halted for a recovery";
        }
        String trouble = isJoining()
                ? "this node is still copying " + ReplicaDiagnosis.name(id)
                : ReplicaDiagnosis.of(replica, set.host.isOutdated(replica), set.host.comparison(),
                        set.failureDetector);
        if (trouble.isEmpty() && lacksErasures()) {
            return ReplicaDiagnosis.name(id) + " waits for the erasures that its recovery takes from the archive";
        }
        return trouble.isEmpty() && audit.barsAnswers()
                ? "this node waits for a majority to confirm its copy of " + ReplicaDiagnosis.name(id)
                        + ", since a member's key has been retired"
                : trouble;
    }

    /** Until it has been given the shard, a node is like any other that does not serve it. */
    private boolean isJoining() {
        return replica.incarnation().recoveryStatus() != RecoveryStatus.RECOVERED
                && !replica.electors().isVoter(loop.self());
    }

    /** Why this replica cannot serve a request, with a better node to ask if it knows one. */
    public Reply.Failure refusal() {
        if (dropped || isJoining()
                || (replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED && !replica.answers())) {
            return set.misrouted(id);
        }
        String trouble = trouble();
        return new Reply.Failure(ErrorCode.UNAVAILABLE,
                trouble.isEmpty() ? ReplicaDiagnosis.name(id) + " did not hear from a majority in time" : trouble,
                otherLeader(), 0);
    }

    /** Waits briefly for seals beyond a majority, so that a proof outlives the retirement of a minority's keys. */
    public void checkpoint(long index, CompletableFuture<Checkpoint> result) {
        onceCommitted(index, result, position -> {
            Runnable enough = replica.checkpointByAll(position, checkpoint -> loop.later(
                    checkpoint == null ? () -> refuse(result) : () -> result.complete(checkpoint)));
            set.waits.until(loop.now() + set.host.timing().retry() / 2, enough, enough);
        });
    }

    public void freshCommit(CompletableFuture<LogPosition> result) {
        onceCommitted(0, result, result::complete);
    }

    /** Gives the position of an index, or with 0 that of a commit as new as this call; or else fails the result. */
    private void onceCommitted(long index, CompletableFuture<?> result, Consumer<LogPosition> then) {
        Runnable refuse = () -> refuse(result);
        Runnable give = () -> {
            LogPosition position = dropped ? null : replica.log().position(index == 0 ? committed() : index);
            if (position == null) {
                refuse.run();
            } else {
                then.accept(position);
            }
        };
        long deadline = loop.now() + set.host.timing().patience();
        audit.afterwards(() -> {
            if (!answering) {
                refuse.run();
            } else if (index == 0) {
                awaitQuorumRead(deadline, give, refuse);
            } else if (set.histories.needsResolving(id, index)) {
                set.histories.resolve(id, index, give);
            } else if (index > committed()) {
                awaitCommit(index, deadline, give, refuse);
            } else {
                give.run();
            }
        });
    }

    private void refuse(CompletableFuture<?> result) {
        result.completeExceptionally(new RequestRefusedException(refusal()));
    }
}
