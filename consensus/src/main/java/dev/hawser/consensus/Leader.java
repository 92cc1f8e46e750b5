package dev.hawser.consensus;

import dev.hawser.peer.message.Message;
import dev.hawser.peer.message.Message.Ack;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Orders entries and feeds the other members. Its {@link ConfChangeSchedule} says when the configuration changes, and
 * its {@link StepDown} when to go.
 */
final class Leader implements Role {
    /** Runs are read, sent and repaired whole, so a hot shard's flush is cut into several. */
    private static final int RUN_BYTES = 256 << 10;

    private final Replica replica;
    private final Host host;
    private final RaftLog log;
    private final ElectionCertificate proof;
    private Progress[] progresses = {};
    /** Entries that have a place, and wait for the next flush's seal. */
    private final List<Entry> unsealed = new ArrayList<>();
    private Position head;
    private boolean ready;
    /** Whether the configuration is part of the way through a move. */
    private boolean changing;
    private boolean configurationDue = true;
    /** The member that a hand-over waits for, or 0. */
    private int successor;
    /** These two work on timers, so that an entry never has to load them. */
    private final StepDown stepDown;
    private final ConfChangeSchedule schedule;

    Leader(Replica replica, ElectionCertificate proof) {
        this.replica = replica;
        this.proof = proof;
        host = replica.host;
        log = replica.log;
        head = log.last();
        stepDown = new StepDown(replica, this);
        schedule = new ConfChangeSchedule(replica, this);
    }

    void announce() {
        matchProgressToConfiguration();
        replica.flushSoon();
    }

    /** Whether it is sure, and has committed all that came before its term. */
    boolean isReady() {
        return ready;
    }

    boolean takesProposals() {
        return ready && successor == 0;
    }

    Position propose(EventBatch eventBatch) {
        unsealed.add(next(eventBatch));
        replica.flushSoon();
        return head;
    }

    private Entry next(Body body) {
        Entry entry = new Entry(host.membership().cluster(), replica.shard, replica.term(), head.index() + 1,
                head.hash(), body);
        head = entry.position();
        return entry;
    }

    void flush() {
        int from = 0;
        int bytes = 0;
        for (int i = 0; i < unsealed.size(); i++) {
            bytes += unsealed.get(i).body().weight();
            if (i + 1 == unsealed.size() || bytes >= RUN_BYTES || i + 1 - from == SealedBatch.MAX_ENTRIES) {
                seal(List.copyOf(unsealed.subList(from, i + 1)));
                from = i + 1;
                bytes = 0;
            }
        }
        unsealed.clear();
        if (configurationDue) {
            configurationDue = false;
            boolean opening = head.term() < replica.term();
            Configuration configuration = opening
                    ? AppendRules.opening(log.configuration(), proof.votes())
                    : schedule.next();
            if (opening || !configuration.equals(log.configuration())) {
                seal(List.of(next(new ControlEntry(configuration, host.membership().version(), proof))));
            }
        }
    }

    private void seal(List<Entry> entries) {
        host.seal(entries.getLast().hash(), seal -> {
            if (!equals(replica.role())) {
                return;
            }
            SealedBatch batch = new SealedBatch(entries, seal);
            replica.append(batch);
            if (batch.first().body() instanceof ControlEntry) {
                matchProgressToConfiguration();
            }
            Message.Append append = new Message.Append(replica.shard, replica.term(), List.of(batch));
            for (Progress progress : progresses) {
                progress.offer(append);
            }
        });
    }

    private void matchProgressToConfiguration() {
        Configuration configuration = log.configuration();
        changing = configuration.target() != configuration.generation();
        progresses = configuration.members().stream().map(Configuration.Member::node)
                .filter(node -> node != host.self())
                .map(node -> Objects.requireNonNullElseGet(progress(node), () -> new Progress(replica, proof, node)))
                .toArray(Progress[]::new);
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
        if (ack.incarnation().recoveryStatus() != RecoveryStatus.RECOVERED || changing) {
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

    private void becomeReady() {
        if (!ready && log.committed().term() == replica.term()) {
            // A leader that a sure majority elected while it was itself unsure has yet to seat itself.
            reviewConfiguration();
            if (replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED) {
                ready = true;
                replica.observer.changed();
            }
        }
    }

    private void reviewConfiguration() {
        configurationDue = true;
        replica.flushSoon();
    }

    @Override
    public void addPrefetchTargets(List<Object> parts) {
        Collections.addAll(parts, this, unsealed, progresses);
        Collections.addAll(parts, progresses);
    }

    @Override
    public boolean isLed() {
        return true;
    }

    @Override
    public boolean tick() {
        if (stepDown.isOver()) {
            resign(0);
            return true;
        }
        for (Progress progress : progresses) {
            progress.tick();
        }
        becomeReady();
        if (schedule.isStepDue()) {
            reviewConfiguration();
        }
        stepDown.considerHandOver(successor);
        schedule.reportSettled();
        return successor != 0;
    }

    /** Takes no proposals until it has resigned in favour of this member, or has given that up. */
    void startHandOver(int node) {
        successor = node;
        finishHandOver();
    }

    void giveUpHandOver() {
        successor = 0;
        replica.observer.changed();
    }

    /** Waits until nothing is in flight, so that no client's outcome is unknown and the successor's log can win. */
    private void finishHandOver() {
        Progress progress = progress(successor);
        if (progress != null && progress.matched() == head.index() && log.committed().equals(head)) {
            resign(successor);
        }
    }

    void resign(int next) {
        Message.Resign resign = new Message.Resign(replica.shard, replica.term(), next);
        successor = 0;
        replica.broadcast(resign);
        replica.become(new Follower(replica, null));
    }
}
