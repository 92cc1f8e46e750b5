package dev.hawser.consensus;

import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.Electorate;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gathers a majority's seals on a commit when one is needed, and gives this replica's seal to others who gather. */
final class Checkpoints {
    private static final int MAX_DEFERRED = 64;

    /** {@code awaited} are the members whose seals are wanted even after a majority has signed. */
    private record Gathering(CheckpointBody body, long startedAt, Map<Integer, Seal> seals, Set<Integer> awaited,
            Consumer<@Nullable Checkpoint> then) {}

    private record Ask(int from, CheckpointBody body) {}

    private final Replica replica;
    private final List<Gathering> gatherings = new ArrayList<>(0);
    /** Claims that this replica cannot vouch for yet, oldest first. */
    private final List<Ask> deferred = new ArrayList<>(0);
    private long askedAt;

    Checkpoints(Replica replica) {
        this.replica = replica;
    }

    void gather(LogPosition position, int generation, Consumer<@Nullable Checkpoint> then) {
        begin(position, generation, _ -> false, then);
    }

    /** Also waits for every healthy member's seal, until the result is run. */
    Runnable gatherFromAll(LogPosition position, Consumer<@Nullable Checkpoint> then) {
        Host host = replica.host;
        Gathering gathering = begin(position, replica.log.committedConfiguration().generation(),
                node -> node == host.self() || host.peers().healthy(node), then);
        return () -> {
            gathering.awaited.clear();
            finishIfSigned(gathering);
        };
    }

    private Gathering begin(LogPosition position, int generation, Predicate<Integer> awaited,
            Consumer<@Nullable Checkpoint> then) {
        CheckpointBody body = new CheckpointBody(replica.shard, position, generation);
        Gathering gathering = new Gathering(body, replica.host.now(), new TreeMap<>(),
                voters(body).stream().filter(awaited).collect(Collectors.toCollection(TreeSet::new)), then);
        gatherings.add(gathering);
        replica.row.stir();
        ask(gathering);
        return gathering;
    }

    private void ask(Gathering gathering) {
        askedAt = replica.host.now();
        for (int node : voters(gathering.body)) {
            if (gathering.seals.containsKey(node)) {
                continue;
            }
            if (node == replica.host.self()) {
                onCosignRequest(node, gathering.body);
            } else {
                replica.host.send(node, new Message.CosignRequest(replica.shard, gathering.body));
            }
        }
    }

    @Nullable
    Rejection onCosignRequest(int from, CheckpointBody body) {
        if (!voters(body).contains(replica.host.self())) {
            return Rejection.UNORDERED_ROSTER;
        }
        Ask ask = new Ask(from, body);
        if (!answer(ask) && !deferred.contains(ask)) {
            if (deferred.size() == MAX_DEFERRED) {
                deferred.removeFirst();
            }
            deferred.add(ask);
        }
        return null;
    }

    void answerDeferred() {
        if (!deferred.isEmpty()) {
            deferred.removeIf(this::answer);
        }
    }

    boolean hasDeferred() {
        return !deferred.isEmpty();
    }

    private boolean answer(Ask ask) {
        if (!canCosign(ask.body)) {
            return false;
        }
        Host host = replica.host;
        host.seal(ask.body.digest(host.membership().cluster()), seal -> {
            if (ask.from == host.self()) {
                onCosignature(ask.body, seal);
            } else {
                host.send(ask.from, new Message.Cosignature(replica.shard, ask.body, seal));
            }
        });
        return true;
    }

    /**
     * A replica seals what it knows to be committed, and also what it would ack towards that very majority. So a
     * checkpoint proves a commit either way, and members that reach only the leader can still make one.
     */
    private boolean canCosign(CheckpointBody body) {
        RaftLog log = replica.log;
        LogPosition position = body.position();
        if (log.committedConfiguration().generation() < body.generation() || !log.holds(position)) {
            return false;
        }
        if (replica.hardState().lostData() && position.index() > 0
                && position.index() <= replica.host.trimmed(replica.shard)) {
            return false; // An emptied disk takes any leader's base, so it is no witness for that base.
        }
        return position.index() <= log.committedIndex()
                || (replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED
                        && position.term() == replica.term() && position.index() <= log.synced().index()
                        && log.configuration().electorate()
                                .equals(new Electorate(body.generation(), body.generation())));
    }

    @Nullable
    Rejection onCosignature(CheckpointBody body, Seal seal) {
        List<Integer> voters = voters(body);
        if (!voters.contains(seal.node())) {
            return Rejection.NOT_MEMBER;
        }
        for (Gathering gathering : List.copyOf(gatherings)) {
            if (gathering.body.equals(body)) {
                gathering.seals.put(seal.node(), seal);
                finishIfSigned(gathering);
            }
        }
        return null;
    }

    private void finishIfSigned(Gathering gathering) {
        if (gathering.seals.size() >= Shards.majority(voters(gathering.body).size())
                && gathering.seals.keySet().containsAll(gathering.awaited) && gatherings.remove(gathering)) {
            gathering.then.accept(new Checkpoint(gathering.body, List.copyOf(gathering.seals.values())));
        }
    }

    private List<Integer> voters(CheckpointBody body) {
        return Objects.requireNonNullElse(replica.host.membership().voters(replica.shard, body.generation()),
                List.of());
    }

    void abandon() {
        deferred.clear();
        while (!gatherings.isEmpty()) {
            gatherings.removeFirst().then.accept(null);
        }
    }

    boolean isIdle() {
        return gatherings.isEmpty() && deferred.isEmpty();
    }

    void tick() {
        Host host = replica.host;
        while (!gatherings.isEmpty() && host.now() - gatherings.getFirst().startedAt > host.timing().patience()) {
            gatherings.removeFirst().then.accept(null);
        }
        if (!gatherings.isEmpty() && host.now() - askedAt > host.resendAfter()) {
            gatherings.forEach(this::ask);
        }
    }
}
