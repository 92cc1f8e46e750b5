package dev.hawser.consensus;

import dev.hawser.peer.message.Message;
import dev.hawser.peer.message.Message.Ack;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.Standing;
import dev.hawser.protocol.quorum.TermProof;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Orders entries and feeds the other members. Its {@link RosterSchedule} says when the roster changes, and its
 * {@link Tenure} when to go.
 */
final class Leader implements Role {
    /** Runs are read, sent and repaired whole, so a hot shard's flush is cut into several. */
    private static final int RUN_BYTES = 256 << 10;

    private final Replica replica;
    private final Host host;
    private final Chain chain;
    private final TermProof proof;
    private Feeder[] feeders = {};
    /** Entries that have a place, and wait for the next flush's seal. */
    private final List<Entry> unsealed = new ArrayList<>();
    private Position head;
    private boolean ready;
    /** Whether the roster is part of the way through a move. */
    private boolean changing;
    private boolean rosterDue = true;
    /** The member that a hand-over waits for, or 0. */
    private int successor;
    /** These two work on timers, so that an entry never has to load them. */
    private final Tenure tenure;
    private final RosterSchedule schedule;

    Leader(Replica replica, TermProof proof) {
        this.replica = replica;
        this.proof = proof;
        host = replica.host;
        chain = replica.chain;
        head = chain.last();
        tenure = new Tenure(replica, this);
        schedule = new RosterSchedule(replica, this);
    }

    void announce() {
        matchFeedersToRoster();
        replica.flushSoon();
    }

    /** Whether it is sure, and has committed all that came before its term. */
    boolean isReady() {
        return ready;
    }

    boolean takesProposals() {
        return ready && successor == 0;
    }

    Position propose(Batch batch) {
        unsealed.add(next(batch));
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
            if (i + 1 == unsealed.size() || bytes >= RUN_BYTES || i + 1 - from == Run.MAX_ENTRIES) {
                seal(List.copyOf(unsealed.subList(from, i + 1)));
                from = i + 1;
                bytes = 0;
            }
        }
        unsealed.clear();
        if (rosterDue) {
            rosterDue = false;
            boolean opening = head.term() < replica.term();
            Roster roster = opening ? Succession.opening(chain.roster(), proof.votes()) : schedule.next();
            if (opening || !roster.equals(chain.roster())) {
                seal(List.of(next(new Control(roster, host.membership().version(), proof))));
            }
        }
    }

    private void seal(List<Entry> entries) {
        host.seal(entries.getLast().hash(), seal -> {
            if (!equals(replica.role())) {
                return;
            }
            Run run = new Run(entries, seal);
            replica.append(run);
            if (run.first().body() instanceof Control) {
                matchFeedersToRoster();
            }
            Message.Append append = new Message.Append(replica.shard, replica.term(), List.of(run));
            for (Feeder feeder : feeders) {
                feeder.offer(append);
            }
        });
    }

    private void matchFeedersToRoster() {
        Roster roster = chain.roster();
        changing = roster.target() != roster.generation();
        feeders = roster.members().stream().map(Roster.Member::node).filter(node -> node != host.self())
                .map(node -> Objects.requireNonNullElseGet(feeder(node), () -> new Feeder(replica, proof, node)))
                .toArray(Feeder[]::new);
    }

    @Nullable
    Feeder feeder(int node) {
        for (Feeder feeder : feeders) {
            if (feeder.node == node) {
                return feeder;
            }
        }
        return null;
    }

    /** {@code held} says whether the ack's position is in this log. */
    void onAck(int from, Ack ack, boolean held) {
        Feeder feeder = feeder(from);
        if (feeder == null) {
            return;
        }
        feeder.onAck(ack, held);
        if (ack.voice().standing() != Standing.SURE || changing) {
            reviewRoster();
        }
        if (successor != 0) {
            finishHandOver();
        }
    }

    /** Serves a request for entries, whatever else its ack claims: sending them commits nothing. */
    void resend(int from, Ack ack, boolean held) {
        Feeder feeder = feeder(from);
        if (feeder != null) {
            feeder.rewind(ack, held);
        }
    }

    void onCommit() {
        if (changing && chain.rosterIsCommitted()) {
            reviewRoster();
        }
        becomeReady();
        if (successor != 0) {
            finishHandOver();
        }
    }

    private void becomeReady() {
        if (!ready && chain.committed().term() == replica.term()) {
            // A leader that a sure majority elected while it was itself unsure has yet to seat itself.
            reviewRoster();
            if (replica.voice().standing() == Standing.SURE) {
                ready = true;
                replica.observer.changed();
            }
        }
    }

    private void reviewRoster() {
        rosterDue = true;
        replica.flushSoon();
    }

    @Override
    public void listParts(List<Object> parts) {
        Collections.addAll(parts, this, unsealed, feeders);
        Collections.addAll(parts, feeders);
    }

    @Override
    public boolean isLed() {
        return true;
    }

    @Override
    public boolean tick() {
        if (tenure.isOver()) {
            resign(0);
            return true;
        }
        for (Feeder feeder : feeders) {
            feeder.tick();
        }
        becomeReady();
        if (schedule.isStepDue()) {
            reviewRoster();
        }
        tenure.considerHandOver(successor);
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
        Feeder feeder = feeder(successor);
        if (feeder != null && feeder.matched() == head.index() && chain.committed().equals(head)) {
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
