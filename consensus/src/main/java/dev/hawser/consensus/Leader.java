package dev.hawser.consensus;

import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Position;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.message.Message;
import dev.hawser.protocol.message.Message.Ack;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.Standing;
import dev.hawser.protocol.quorum.TermProof;
import dev.hawser.protocol.quorum.Voice;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Orders entries, feeds the other members, keeps the roster in line with the directory, and knows when to go. */
final class Leader implements Role {
    /** Runs are read, sent and repaired whole, so a hot shard's flush is cut into several. */
    private static final int RUN_BYTES = 256 << 10;

    private final Replica replica;
    private final Host host;
    private final Chain chain;
    private final TermProof proof;
    private final long electedAt;
    private Feeder[] feeders = {};
    /** Entries that have a place, and wait for the next flush's seal. */
    private final List<Entry> unsealed = new ArrayList<>();

    private Position head;
    private boolean ready;
    /** Whether the roster is part of the way through a move. */
    private boolean changing;
    private boolean rosterDue = true;
    private boolean reviewLater;
    private long plannedAtVersion = -1;
    private long orderSeenAt;
    private long plannedWithKey;
    private long quorateAt;
    private int successor;
    private long handOverAt;
    private long reportedAt;

    Leader(Replica replica, TermProof proof) {
        this.replica = replica;
        this.proof = proof;
        host = replica.host;
        chain = replica.chain;
        head = chain.last();
        electedAt = host.now();
        quorateAt = electedAt;
        handOverAt = electedAt;
        reportedAt = electedAt - host.timing().patience();
    }

    void announce() {
        matchFeedersToRoster();
        replica.flushSoon();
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
            Roster roster = opening ? Succession.opening(chain.roster(), proof.votes()) : planner().next();
            if (opening || !roster.equals(chain.roster())) {
                seal(List.of(next(new Control(roster, host.membership().version(), proof))));
            }
        }
    }

    private RosterPlanner planner() {
        return new RosterPlanner(replica, this::feeder, mayStep());
    }

    private boolean mayStep() {
        return takesProposals() && chain.rosterIsCommitted() && orderIsKnown();
    }

    /**
     * A member refuses a roster whose order it lacks, and with it every later entry. So a step waits for a majority to
     * have stored the order, and briefly for the others. The directory's own members learn orders from its commits, so
     * without that majority a step could block its own publication for good.
     */
    private boolean orderIsKnown() {
        Peers peers = host.peers();
        long version = host.membership().changedAt(replica.shard);
        IntPredicate knows = node -> peers.hasDirectory(node, version);
        return version == plannedAtVersion && replica.quorum().isMajority(knows)
                && (host.now() - orderSeenAt > host.timing().retry()
                        || replica.quorum().isEveryone(node -> knows.test(node) || !peers.healthy(node)));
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

    private @Nullable Feeder feeder(int node) {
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
    public long prefetch(int depth) {
        long sum = feeders.length + unsealed.size() + head.index();
        for (int i = 0; depth > 0 && i < feeders.length; i++) {
            sum += feeders[i].matched();
        }
        return sum;
    }

    @Override
    public boolean isLed() {
        return true;
    }

    @Override
    public boolean tick() {
        if (!hasQuorum() || isOutdone(host.peers()::healthy)) {
            resign(0);
            return true;
        }
        for (Feeder feeder : feeders) {
            feeder.tick();
        }
        becomeReady();
        long version = host.membership().changedAt(replica.shard);
        if (version != plannedAtVersion) {
            plannedAtVersion = version;
            orderSeenAt = host.now();
            reviewLater = true;
        }
        if (plannedWithKey != host.keyRank() || !chain.rosterIsCommitted() || isMoving()) {
            plannedWithKey = host.keyRank();

            reviewLater = true;
        }
        if (reviewLater && mayStep()) {
            Roster next = planner().next();
            reviewLater = !next.equals(chain.roster());
            if (reviewLater && (startsUnhurriedCopy(next) ? host.mayStartCopy() : host.mayStartChore())) {
                reviewRoster();
            }
        }
        considerHandOver();
        reportSettled();
        return successor != 0;
    }

    private boolean startsUnhurriedCopy(Roster next) {
        return next.members().size() > chain.roster().members().size()
                && replica.quorum().isEveryone(host.peers()::healthy);
    }

    private boolean isMoving() {
        return chain.roster().generation() != host.membership().orderedGeneration(replica.shard);
    }

    /** Check-quorum. A restarted member still counts if everyone is here, since admitting it will then commit. */
    private boolean hasQuorum() {
        Peers peers = host.peers();
        Quorum quorum = replica.quorum();
        if (!quorum.isMajority(peers::reachable)) {
            return false;
        }
        if (quorum.confirms(this::reachableVoice, peers)) {
            quorateAt = host.now();
        }
        boolean hopeful = quorum.isEveryone(peers::reachable) || host.now() - electedAt < host.timing().patience();
        return host.now() - quorateAt < (hopeful ? host.timing().patience() * 4 : host.timing().failure());
    }

    private @Nullable Voice reachableVoice(int node) {
        Feeder feeder = feeder(node);
        return feeder == null ? replica.voice() : host.peers().reachable(node) ? feeder.voice() : null;
    }

    private boolean isOutdone(IntPredicate fit) {
        return !fit.test(host.self()) && replica.quorum().isMajority(fit);
    }

    /** Leadership returns to the preferred member when that one is fit, and leaves one that is slow or moving out. */
    private void considerHandOver() {
        long sinceLast = host.now() - handOverAt;
        boolean slow = isOutdone(host.peers()::prompt);
        if (successor != 0) {
            if (sinceLast > host.timing().retry() && slow) {
                resign(successor);
            } else if (sinceLast > host.timing().retry()) {
                successor = 0;
                replica.observer.changed();
            }
            return;
        }
        Roster roster = chain.roster();
        List<Integer> preferred = roster.joint() ? roster.incoming() : roster.voters();
        if ((preferred.getFirst() == host.self() && !slow) || !ready || !chain.rosterIsCommitted()) {
            return;
        }
        boolean leaving = slow || !preferred.contains(host.self());
        if (sinceLast < (leaving ? host.timing().failure() : host.timing().patience()) || (isMoving() && !leaving)) {
            return;
        }
        boolean anyWillDo = !preferred.contains(host.self()) && preferred.stream().noneMatch(host.peers()::prompt);
        for (int node : leaving ? preferred : preferred.subList(0, 1)) {
            Feeder feeder = feeder(node);
            if (feeder != null && feeder.isFit() && (anyWillDo || host.peers().prompt(node)) && host.mayStartChore()) {
                successor = node;
                handOverAt = host.now();
                finishHandOver();
                return;
            }
        }
    }

    /** Waits until nothing is in flight, so that no client's outcome is unknown and the successor's log can win. */
    private void finishHandOver() {
        Feeder feeder = feeder(successor);
        if (feeder != null && feeder.matched() == head.index() && chain.committed().equals(head)) {
            resign(successor);
        }
    }

    private void resign(int next) {
        Message.Resign resign = new Message.Resign(replica.shard, replica.term(), next);
        successor = 0;
        replica.broadcast(resign);
        replica.become(new Follower(replica, null));
    }

    private void reportSettled() {
        if (chain.committedRoster().generation() > host.membership().settledGeneration(replica.shard)
                && host.now() - reportedAt >= host.timing().patience() / 2) {
            reportedAt = host.now();
            replica.checkpoint(chain.committed(), checkpoint -> {
                if (checkpoint != null) {
                    replica.observer.settled(checkpoint);
                }
            });
        }
    }
}
