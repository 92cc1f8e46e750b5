package dev.hawser.consensus;

import dev.hawser.protocol.log.Position;
import dev.hawser.protocol.message.Message;
import dev.hawser.protocol.quorum.Voice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Proves reads fresh. A follower can commit before its leader, so asking the leader is not enough. A round asks every
 * member for its last synced entry, and ends when this replica has committed as far as each of a sure majority. Any
 * earlier commit is in one of those logs. An inflated answer only makes its sender's voice useless.
 */
final class ReadRounds {
    private record Answer(Voice voice, Position synced) {}

    private record Round(long id, long startedAt, Map<Integer, Answer> answers, List<Runnable> tasks) {}

    private final Replica replica;
    private final ArrayDeque<Round> rounds = new ArrayDeque<>(1);
    private final List<Runnable> unasked = new ArrayList<>(0);
    /** Ids count up from a random start, so that no answer to an earlier boot's question can match. */
    private long lastId;
    private long askedAt;

    ReadRounds(Replica replica) {
        this.replica = replica;
    }

    void add(Runnable task) {
        unasked.add(task);
        replica.flushSoon();
    }

    void flush() {
        if (!unasked.isEmpty()) {
            lastId = lastId == 0 ? (replica.host.random() >>> 3) + 1 : lastId + 1;
            Round round = new Round(lastId, replica.host.now(), new HashMap<>(), List.copyOf(unasked));
            unasked.clear();
            round.answers.put(replica.host.self(), new Answer(replica.voice(), replica.chain.synced()));
            rounds.add(round);
            ask();
            review();
        }
    }

    private void ask() {
        askedAt = replica.host.now();
        replica.broadcast(new Message.Probe(replica.shard, lastId));
    }

    void onEcho(int from, Message.Ack ack) {
        if (ack.echo() > lastId) {
            return;
        }
        Answer answer = new Answer(ack.voice(), ack.synced());
        for (Round round : rounds) {
            if (round.id <= ack.echo()) {
                round.answers.merge(from, answer, (first, later) -> first.voice.equals(later.voice) ? first : later);
            }
        }
        review();
    }

    void review() {
        while (!rounds.isEmpty() && isProved(rounds.getFirst())) {
            rounds.removeFirst().tasks.forEach(Runnable::run);
        }
    }

    private boolean isProved(Round round) {
        return replica.quorum().confirms(node -> {
            Answer answer = round.answers.get(node);
            return answer != null && replica.chain.committed().isAtLeast(answer.synced) ? answer.voice : null;
        }, replica.host.peers());
    }

    void tick() {
        Host host = replica.host;
        while (!rounds.isEmpty() && host.now() - rounds.getFirst().startedAt > host.timing().patience()) {
            rounds.removeFirst();
        }
        if (!rounds.isEmpty() && host.now() - askedAt > host.resendAfter() / 2) {
            ask();
        }
    }
}
