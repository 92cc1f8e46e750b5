package dev.hawser.consensus;

import dev.hawser.peer.message.Message;
import dev.hawser.peer.message.Message.Ack;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ColdStart;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Orders entries and feeds the other members. Its {@link ConfChangeSchedule} says when the configuration changes, its
 * {@link StepDown} when it must go, and its {@link HandOver} passes the shard on.
 */
final class Leader implements Role {
    private final Replica replica;
    private final Host host;
    private final RaftLog log;
    private final Row row;
    private final ElectionCertificate proof;
    /** In the order of the {@link MemberSet}. The row has the same array for as long as this leads. */
    private Progress[] progresses = Row.NOBODY;
    /** Whether it is recovered, and has committed all that came before its term, and all through {@link #inDoubt}. */
    private boolean ready;
    /** Its last entry when it last had no majority. Callers were told "unknown", so their retries must find it. */
    private long inDoubt;
    /** Whether the configuration is part of the way through a move. */
    private boolean changing;
    private boolean configurationDue = true;
    /** The member that a hand-over waits for, or 0. */
    private int successor;
    /** What the last control entry holds, sealed or not, and the certificate that waits for the next. */
    private @Nullable ArchiveCertificate archived;
    private @Nullable ArchiveCertificate certified;
    private List<ColdStart> coldStarts;
    private long lastControlIndex;
    /** A control entry is wanted at or after this index. */
    private long markFrom;
    /** These work on timers, so that an entry never has to load them. */
    private final StepDown stepDown;
    final HandOver handOver;
    private final ConfChangeSchedule schedule;
    private final StallWatch stallWatch;
    final PassOver passOver;

    Leader(Replica replica, ElectionCertificate proof) {
        this.replica = replica;
        this.proof = proof;
        host = replica.host;
        log = replica.log;
        row = replica.row;
        row.head = log.last();
        archived = log.activeConfiguration().archived();
        coldStarts = log.activeConfiguration().coldStarts();
        stepDown = new StepDown(replica, this);
        handOver = new HandOver(replica, this);
        schedule = new ConfChangeSchedule(replica, this);
        stallWatch = new StallWatch(replica, this);
        passOver = new PassOver(replica, this, proof);
    }

    void announce() {
        matchProgressToConfiguration();
        replica.flushSoon();
    }

    boolean takesProposals() {
        return ready && successor == 0;
    }

    private void setState(boolean nowReady, int nextLeader) {
        ready = nowReady;
        successor = nextLeader;
        row.takesProposals = takesProposals();
        row.stir();
    }

    void flush() {
        if (configurationDue) {
            configurationDue = false;
            passOver.review();
            boolean opening = row.head.term() < replica.term();
            Configuration configuration = opening
                    ? AppendRules.opening(AppendRules.electors(log.configuration(), proof.ballot(), host.membership()),
                            proof)
                    : schedule.next();
            if (opening && host.membership().namesColdStarts(replica.shard)) {
                coldStarts = ColdStart.after(coldStarts, log.configuration(), proof);
            }
            boolean changes = opening || !configuration.equals(log.configuration());
            if (takeCertificate() || changes || (lastControlIndex < markFrom && takesProposals())) {
                lastControlIndex = proposeAlone(
                        new ControlEntry(configuration, host.membership().version(), proof, archived, coldStarts))
                        .index();
            }
        }
    }

    void certify(ArchiveCertificate certificate) {
        certified = certificate;
        reviewConfiguration();
    }

    void mark(long index) {
        markFrom = Math.max(markFrom, index);
        reviewConfiguration();
    }

    /** Followers judge it by the configuration before its entry. A step may have made it useless, and then it is let go. */
    private boolean takeCertificate() {
        ArchiveCertificate waiting = certified;
        certified = null;
        boolean fits = waiting != null && takesProposals() && lastControlIndex <= log.lastIndex()
                && AppendRules.mayFollow(archived, waiting, log.configuration());
        archived = fits ? waiting : archived;
        return fits;
    }

    /** See {@link Replica#propose}. */
    @Nullable
    LogPosition propose(RulingEntry ruling) {
        return takesProposals() && lastControlIndex <= log.lastIndex()
                && AppendRules.isApproved(log.activeConfiguration(), ruling) ? proposeAlone(ruling) : null;
    }

    private LogPosition proposeAlone(Body body) {
        if (row.head.index() > log.lastIndex()) {
            // Seals are delivered in the order in which they were asked for.
            replica.members().close();
        }
        seal(row.next(body));
        return row.head;
    }

    private void seal(Entry entry) {
        host.seal(entry.hash(), seal -> {
            if (!equals(replica.role())) {
                return;
            }
            SealedBatch batch = new SealedBatch(List.of(entry), seal);
            replica.append(batch);
            matchProgressToConfiguration();
            Message.Append append = new Message.Append(replica.shard, replica.term(), List.of(batch));
            for (Progress progress : progresses) {
                if (progress.offer(entry.index())) {
                    host.send(progress.node, append);
                }
            }
        });
    }

    private void matchProgressToConfiguration() {
        Configuration configuration = log.configuration();
        changing = configuration.isMoving();
        progresses = Arrays.stream(replica.members().others)
                .mapToObj(
                        node -> Objects.requireNonNullElseGet(progress(node),
                                () -> new Progress(replica, this, proof, node)))
                .toArray(Progress[]::new);
        row.progresses = progresses;
        for (Progress progress : progresses) {
            progress.seatedId = replica.ackTracker().seatedIncarnationId(progress.node);
        }
    }

    @Nullable
    Progress progress(int node) {
        for (Progress progress : progresses) {
            if (progress.node == node) {
                return progress;
            }
        }
        return null;
    }

    /** {@code held} says whether the ack's position is in this log. */
    void onAck(int from, Ack ack, boolean held) {
        Progress progress = progress(from);
        if (progress == null) {
            return;
        }
        progress.onAck(ack, held);
        afterAck(ack.incarnation().recoveryStatus());
    }

    /** For an entry in this log, from a member that is recovered. */
    void onRecoveredAck(int from, long index, long incarnationId) {
        Progress progress = progress(from);
        if (progress != null) {
            progress.onRecoveredAck(index, incarnationId);
            afterAck(RecoveryStatus.RECOVERED);
        }
    }

    private void afterAck(RecoveryStatus recoveryStatus) {
        if (recoveryStatus != RecoveryStatus.RECOVERED || changing) {
            reviewConfiguration();
        }
        if (successor != 0) {
            finishHandOver();
        }
    }

    /** Serves a request for entries, whatever else its ack claims: sending them commits nothing. */
    void resend(int from, Ack ack, boolean held) {
        Progress progress = progress(from);
        if (progress != null) {
            progress.rewind(ack, held);
        }
    }

    void onCommit() {
        if (changing && log.configurationIsCommitted()) {
            reviewConfiguration();
        }
        becomeReady();
        if (successor != 0) {
            finishHandOver();
        }
    }

    /** For when its shard has come to {@link Host#awaitsRecord await its record}. */
    void waitForRecord() {
        setState(false, successor);
        replica.observer.changed();
    }

    private void becomeReady() {
        if (!ready && isLed() && log.committed().term() == replica.term() && log.committedIndex() >= inDoubt) {
            boolean recovered = replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED;
            if (recovered && host.awaitsRecord(replica.shard)) {
                return;
            }
            // A leader that a majority elected before it had itself recovered has yet to seat itself.
            reviewConfiguration();
            if (recovered) {
                setState(true, successor);
                replica.observer.changed();
            }
        }
    }

    private void reviewConfiguration() {
        configurationDue = true;
        replica.flushSoon();
    }

    @Override
    public boolean isLed() {
        return !stepDown.isWaiting();
    }

    @Override
    public boolean tick() {
        boolean led = isLed();
        if (stepDown.isOver()) {
            resign(0);
            return true;
        }
        if (led != isLed()) {
            setState(false, successor);
            inDoubt = row.head.index();
            replica.observer.changed();
        }
        if (!isLed()) {
            return false;
        }
        for (Progress progress : progresses) {
            progress.tick();
        }
        passOver.review();
        passOver.reviewFullMembers();
        becomeReady();
        if (schedule.isStepDue()) {
            reviewConfiguration();
        }
        if (successor != 0) {
            handOver.tick(successor);
        }
        schedule.reportSettled();
        stallWatch.tick();
        return successor != 0;
    }

    /** Takes no proposals until it has resigned in favour of this member, or has given that up. */
    void startHandOver(int node) {
        setState(ready, node);
        finishHandOver();
    }

    void giveUpHandOver() {
        setState(ready, 0);
        replica.observer.changed();
    }

    /** Waits until nothing is in flight, so that no client's outcome is unknown and the successor's log can win. */
    private void finishHandOver() {
        Progress progress = progress(successor);
        if (progress != null && progress.matched() == row.head.index() && log.committed().equals(row.head)) {
            resign(successor);
        }
    }

    void resign(int next) {
        setState(ready, 0);
        Resignations.send(replica, next);
        Roles.withdrew(replica);
    }

    @Override
    public boolean isSettled() {
        return takesProposals() && !changing;
    }

    @Override
    public boolean isCalm() {
        return !passOver.isNeeded() && stepDown.isQuorate() && schedule.isIdle();
    }
}
