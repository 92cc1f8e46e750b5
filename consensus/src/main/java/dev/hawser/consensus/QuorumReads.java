package dev.hawser.consensus;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Electorate;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Proves reads fresh. A follower can commit before its leader, so asking the leader is not enough. A round asks every
 * member for its last synced entry, and ends when this replica has committed as far as each of a majority that counts. Any
 * earlier commit is in one of those logs. An answer counts only if its hash is in this log, so a number that is too
 * high or too low only makes its sender's voice useless. Answers prove something only among the voters that were in
 * force when they were asked for, so a round begins again when those change.
 */
final class QuorumReads {
    private static final class Answer {
        final Incarnation incarnation;
        final LogPosition synced;
        boolean held;

        Answer(Incarnation incarnation, LogPosition synced) {
            this.incarnation = incarnation;
            this.synced = synced;
        }
    }

    private record Round(long id, long startedAt, Map<Integer, Answer> answers, List<Runnable> tasks) {}

    private final Replica replica;
    private final ArrayDeque<Round> rounds = new ArrayDeque<>(1);
    private final List<Runnable> unasked = new ArrayList<>(0);
    private long askedAt;
    /** Under which every round under way began. */
    private @Nullable Electorate electorate;

    QuorumReads(Replica replica) {
        this.replica = replica;
    }

    void add(Runnable task) {
        unasked.add(task);
        replica.row.stir();
        replica.flushSoon();
    }

    boolean isIdle() {
        return rounds.isEmpty() && unasked.isEmpty();
    }

    void flush() {
        restartIfMoved();
        if (!unasked.isEmpty()) {
            // Ids are random, so that no answer to an earlier question can pass for this one's.
            Round round = new Round(Message.Probe.idFrom(replica.host.random()), replica.host.now(), new HashMap<>(),
                    List.copyOf(unasked));
            unasked.clear();
            round.answers.put(replica.host.self(), ownAnswer());
            rounds.add(round);
            ask();
            review();
        }
    }

    private Answer ownAnswer() {
        return new Answer(replica.incarnation(), replica.log.synced());
    }

    private void ask() {
        askedAt = replica.host.now();
        replica.broadcast(new Message.Probe(replica.shard, rounds.getLast().id));
    }

    void onEcho(int from, Message.Ack ack) {
        Answer answer = new Answer(ack.incarnation(), ack.synced());
        // An answer also serves the rounds that began before its own.
        boolean served = false;
        for (Round round : rounds.reversed()) {
            served |= round.id == ack.echo();
            if (served) {
                round.answers.merge(from, answer,
                        (first, later) -> first.incarnation.equals(later.incarnation) ? first : later);
            }
        }
        review();
    }

    private void restartIfMoved() {
        Electorate now = replica.log.configuration().electorate();
        if (!now.equals(electorate)) {
            electorate = now;
            while (!rounds.isEmpty()) {
                unasked.addAll(0, rounds.removeLast().tasks);
                replica.flushSoon();
            }
        }
    }

    void review() {
        if (!rounds.isEmpty()) {
            restartIfMoved();
        }
        while (!rounds.isEmpty() && isProved(rounds.getFirst())) {
            rounds.removeFirst().tasks.forEach(Runnable::run);
        }
    }

    private boolean isProved(Round round) {
        return replica.quorum().confirms(node -> {
            Answer answer = round.answers.get(node);
            // A founder is vouched for with an empty disk, whose answer would hide what another member still has.
            if (answer == null || answer.incarnation.recoveryStatus() != RecoveryStatus.RECOVERED
                    || !replica.log.committed().isAtLeast(answer.synced)) {
                return null;
            }
            answer.held = answer.held || replica.log.holds(answer.synced);
            if (!answer.held) {
                // A lie, or a tail that has been overruled. The next answer takes its place.
                round.answers.remove(node);
            }
            return answer.held ? answer.incarnation : null;
        }, replica.host.peers());
    }

    void tick() {
        Host host = replica.host;
        while (!rounds.isEmpty() && host.now() - rounds.getFirst().startedAt > host.timing().patience()) {
            rounds.removeFirst();
        }
        if (!rounds.isEmpty() && host.now() - askedAt > host.resendAfter() / 2) {
            rounds.forEach(round -> round.answers.putIfAbsent(host.self(), ownAnswer()));
            ask();
        }
    }
}
