package dev.hawser.consensus;

import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.Claim;
import dev.hawser.protocol.quorum.Electorate;
import dev.hawser.protocol.quorum.Standing;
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
    private record Gathering(Claim claim, long startedAt, Map<Integer, Seal> seals, Set<Integer> awaited,
            Consumer<@Nullable Checkpoint> then) {}

    private record Ask(int from, Claim claim) {}

    private final Replica replica;
    private final List<Gathering> gatherings = new ArrayList<>(0);
    /** Claims that this replica cannot vouch for yet, oldest first. */
    private final List<Ask> deferred = new ArrayList<>(0);
    private long askedAt;

    Checkpoints(Replica replica) {
        this.replica = replica;
    }

    void gather(Position position, Consumer<@Nullable Checkpoint> then) {
        begin(position, _ -> false, then);
    }

    /** Also waits for every healthy member's seal, until the result is run. */
    Runnable gatherFromAll(Position position, Consumer<@Nullable Checkpoint> then) {
        Host host = replica.host;
        Gathering gathering = begin(position, node -> node == host.self() || host.peers().healthy(node), then);
        return () -> {
            gathering.awaited.clear();
            finishIfSigned(gathering);
        };
    }

    private Gathering begin(Position position, Predicate<Integer> awaited, Consumer<@Nullable Checkpoint> then) {
        Claim claim = new Claim(replica.shard, position, replica.chain.committedRoster().generation());
        Gathering gathering = new Gathering(claim, replica.host.now(), new TreeMap<>(),
                voters(claim).stream().filter(awaited).collect(Collectors.toCollection(TreeSet::new)), then);
        gatherings.add(gathering);
        ask(gathering);
        return gathering;
    }

    private void ask(Gathering gathering) {
        askedAt = replica.host.now();
        for (int node : voters(gathering.claim)) {
            if (gathering.seals.containsKey(node)) {
                continue;
            }
            if (node == replica.host.self()) {
                onAsk(node, gathering.claim);
            } else {
                replica.host.send(node, new Message.AskAttest(replica.shard, gathering.claim));
            }
        }
    }

    @Nullable
    Rejection onAsk(int from, Claim claim) {
        if (!voters(claim).contains(replica.host.self())) {
            return Rejection.UNORDERED_ROSTER;
        }
        Ask ask = new Ask(from, claim);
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

    private boolean answer(Ask ask) {
        if (!canAttest(ask.claim)) {
            return false;
        }
        Host host = replica.host;
        host.seal(ask.claim.digest(host.membership().cluster()), seal -> {
            if (ask.from == host.self()) {
                onAttest(ask.claim, seal);
            } else {
                host.send(ask.from, new Message.Attest(replica.shard, ask.claim, seal));
            }
        });
        return true;
    }

    /**
     * A replica seals what it knows to be committed, and also what it would ack towards that very majority. So a
     * checkpoint proves a commit either way, and members that reach only the leader can still make one.
     */
    private boolean canAttest(Claim claim) {
        Chain chain = replica.chain;
        Position position = claim.position();
        if (chain.committedRoster().generation() < claim.generation() || !chain.holds(position)) {
            return false;
        }
        return position.index() <= chain.committedIndex() || (replica.voice().standing() == Standing.SURE
                && position.term() == replica.term() && position.index() <= chain.synced().index()
                && chain.roster().electorate().equals(new Electorate(claim.generation(), claim.generation())));
    }

    @Nullable
    Rejection onAttest(Claim claim, Seal seal) {
        List<Integer> voters = voters(claim);
        if (!voters.contains(seal.node())) {
            return Rejection.NOT_MEMBER;
        }
        for (Gathering gathering : List.copyOf(gatherings)) {
            if (gathering.claim.equals(claim)) {
                gathering.seals.put(seal.node(), seal);
                finishIfSigned(gathering);
            }
        }
        return null;
    }

    private void finishIfSigned(Gathering gathering) {
        if (gathering.seals.size() >= Shards.majority(voters(gathering.claim).size())
                && gathering.seals.keySet().containsAll(gathering.awaited) && gatherings.remove(gathering)) {
            gathering.then.accept(new Checkpoint(gathering.claim, List.copyOf(gathering.seals.values())));
        }
    }

    private List<Integer> voters(Claim claim) {
        return Objects.requireNonNullElse(replica.host.membership().voters(replica.shard, claim.generation()),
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
