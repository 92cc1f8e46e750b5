package dev.hawser.engine.recovery;

import dev.hawser.consensus.Replica;
import dev.hawser.directory.topology.Placement;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Message;
import dev.hawser.peer.message.Message.HistoryAnswer;
import dev.hawser.peer.message.Message.HistoryAnswer.Hold;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard's histories apart, and decides when a replica that the command did not reach gives up its own. One that hears from
 * another history asks every member which it is in. No term, length or time is compared: see {@code journal/named-recoveries.md}.
 */
public final class HistoryPolls {
    /** The id is random, so that every answer is from after this replica entered its history. */
    private record Poll(HostedShard shard, long id, long since, Map<Integer, HistoryAnswer> answers) {}

    private final ShardSet shards;
    private final Loop loop;
    private final HistoryChange change;
    private final Map<Integer, Poll> polls = new TreeMap<>();

    public HistoryPolls(ShardSet shards) {
        this.shards = shards;
        loop = shards.loop;
        change = new HistoryChange(shards);
    }

    /** Whether a shard's replica may hear a message. Nothing else may act on one that it may not. */
    public boolean admits(int id, Verified verified) {
        HostedShard shard = shards.get(id);
        Id128 history = verified.history();
        return shard == null || (!shard.isHalted() && (history == null || isOwn(shard, history)));
    }

    /** Begins a poll if it is not. */
    private boolean isOwn(HostedShard shard, Id128 history) {
        if (shard.replica.history().id().equals(history)) {
            return true;
        }
        Poll open = polls.get(shard.id);
        if (open == null || !open.shard.equals(shard)) {
            Poll poll = new Poll(shard, Message.Probe.idFrom(loop.platform.random().nextLong()), loop.now(),
                    new TreeMap<>());
            polls.put(shard.id, poll);
            ask(poll);
        }
        return false;
    }

    private void ask(Poll poll) {
        Message query = new Message.HistoryQuery(poll.shard.id, poll.id, poll.shard.replica.history().id());
        placement(poll).hosts().stream().filter(node -> node != loop.self())
                .forEach(node -> shards.host.send(node, query));
    }

    public void receive(int from, Message.AcrossHistories message) {
        HostedShard shard = shards.get(message.shard());
        if (shard == null) {
            if (message instanceof HistoryAnswer answer) {
                shards.former.onAnswer(from, answer);
            }
            return;
        }
        switch (message) {
            case Message.HistoryQuery query -> {
                // A member that joined now would not know of them, and would serve.
                if (!shard.lacksErasures()) {
                    shards.host.send(from, answer(shard, query.id()));
                }
                if (loop.directory.hosts(shard.id, from)) {
                    var _ = isOwn(shard, query.history());
                }
            }
            case HistoryAnswer answer -> {
                Poll poll = polls.get(shard.id);
                if (poll != null && poll.id == answer.id() && poll.shard.equals(shard) && !shard.isHalted()) {
                    poll.answers.put(from, answer);
                    poll.answers.put(loop.self(), answer(shard, poll.id));
                    poll.answers.values().stream().map(HistoryAnswer::history).filter(other -> prevails(other, poll))
                            .findFirst().ifPresent(other -> change.join(shard, other));
                }
            }
        }
    }

    private static HistoryAnswer answer(HostedShard shard, long id) {
        Replica replica = shard.replica;
        Hold hold = switch (replica.incarnation().recoveryStatus()) {
            case EMPTY -> Hold.NOTHING;
            case UNVERIFIED, VOUCHED ->
                holdOfLog(replica);
            case RECOVERED -> Hold.SERVING;
        };
        return new HistoryAnswer(shard.id, id, replica.history(), hold);
    }

    private static Hold holdOfLog(Replica replica) {
        if (replica.log().committedHistory().equals(replica.history())) {
            return Hold.COMMITTED;
        }
        return replica.log().history().equals(replica.history()) ? Hold.OPENED : Hold.LOG;
    }

    private boolean prevails(RecoveryRecord other, Poll poll) {
        Replica replica = poll.shard.replica;
        if (other.equals(replica.history())) {
            return false;
        }
        // A replica with nothing, such as a move's newcomer, need not wait for a leader.
        boolean blank = replica.log().last().index() == 0 && replica.hardState().lostData();
        return isMajority(placement(poll).current(), node -> holds(poll.answers.get(node), other, Hold.SERVING))
                || (other.replaces(replica.history().id()) && (blank || (tookEffect(other, poll) && isOver(poll))));
    }

    /**
     * A command that died half-way leaves a record that never did. A retired authority's holder could sign one now, so that takes more
     * than one member's word. A majority's logs show it even if a crash has made them all forget the commit.
     */
    private boolean tookEffect(RecoveryRecord history, Poll poll) {
        long needed = history.authority() < loop.directory.authorityFloor() ? 2 : 1;
        return poll.answers.values().stream().filter(answer -> holds(answer, history, Hold.COMMITTED))
                .count() >= needed
                || isMajority(placement(poll).current(), node -> holds(poll.answers.get(node), history, Hold.OPENED));
    }

    /** Whether no majority can still hold this replica's history, as one does that was put back to before a recovery. */
    private boolean isOver(Poll poll) {
        Placement placement = placement(poll);
        RecoveryRecord own = poll.shard.replica.history();
        return placement.generations().stream().skip(placement.settled()).noneMatch(open -> isMajority(open.voters(),
                node -> !poll.answers.containsKey(node) || holds(poll.answers.get(node), own, Hold.LOG)));
    }

    private static boolean holds(@Nullable HistoryAnswer answer, RecoveryRecord history, Hold least) {
        return answer != null && answer.history().equals(history) && answer.hold().compareTo(least) >= 0;
    }

    private static boolean isMajority(List<Integer> voters, Predicate<Integer> included) {
        return voters.stream().filter(included).count() >= Shards.majority(voters.size());
    }

    private Placement placement(Poll poll) {
        return loop.directory.topology().placement(poll.shard.id);
    }

    public void eachSecond() {
        polls.values().removeIf(poll -> poll.shard.isDropped() || loop.now() - poll.since > loop.timeouts.stragglers());
        polls.values().forEach(this::ask);
    }
}
