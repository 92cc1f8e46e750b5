package dev.hawser.client.trust;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Lease;
import dev.hawser.api.Reply;
import dev.hawser.client.trust.Round.Vote;
import dev.hawser.client.trust.Round.Witness;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.transport.Identity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The client's one rule of trust, as a state machine with no I/O, clock or thread. Not for applications.
 *
 * <p>While in use, a client starts a round every half lease, and asks its <em>witnesses</em>: the seeds, the directory's
 * members, and the members of each shard that it uses. A round gives a lease on a node once a majority of its shard has
 * confirmed it, and the other witnesses have answered, failed or had their time. That majority may all be retired keys,
 * which any honest witness can prove. So new routes are taken only under a round that has heard its witnesses, and proofs
 * that contradict each other stop the client. Nothing here asks whether the client is new, idle, paused or cut off: a
 * busy one differs only in that its last round still holds.
 *
 * <p>Each input is preceded by {@link #advanceTo} and followed by {@link #questions}.
 */
public final class Rounds<R extends SignedRoutes<R>> {
    /**
     * The lengths of time, in any one unit.
     *
     * @param hearing how long a witness has, once a majority has spoken
     * @param step the most time that counts towards a hearing between two inputs; beyond it the client was paused
     */
    public record Timing(long lease, long hearing, long step) {
        public static final Timing NANOS = new Timing(TimeUnit.MILLISECONDS.toNanos(Lease.MILLIS),
                TimeUnit.SECONDS.toNanos(1), TimeUnit.MILLISECONDS.toNanos(50));
    }

    /**
     * To be ended by one call of {@link #confirmed}, {@link #proved} or {@link #failed}.
     *
     * @param base what the answer is judged from, and so the version that the question names
     * @param afresh whether it needs a new connection, which refuses only the keys that {@code base} retires
     */
    public record Question<R>(long round, String witness, int node, @Nullable R base, boolean forProof,
            boolean afresh) {}

    public enum Verdict {
        HELD,
        /** Too few witnesses have answered lately, or proofs contradict each other. */
        PENDING,
        /** No generation that may still be in force seats the node. */
        UNSEATED, RETIRED_KEY
    }

    /**
     * A time in which a lease needs no renewing, and only new routes or a dispute can end it.
     *
     * @param forAlike whether the same holds for every shard that has the same members
     */
    public record Lull(long until, boolean forAlike) {}

    private static final long NO_ROUND = Long.MIN_VALUE;
    private static final int MAX_SEEDS_ASKED = 8;
    /** A question on a new connection costs both ends a handshake, so it is repeated less often. */
    private static final int STEPS_BETWEEN_HANDSHAKES = 10;

    private final Timing timing;
    private final List<String> seeds;
    private final Claims<R> claims = new Claims<>();
    /** Those whose leases have not run out, the newest first. */
    private final List<Round> rounds = new ArrayList<>();
    private final List<Question<R>> questions = new ArrayList<>();
    private int nextSeed;
    private long now;
    /** The time for which the client has been running. */
    private long awake;
    private long nextFetchAt;
    private long interval;

    public Rounds(Timing timing, List<String> seeds, long now) {
        this.timing = timing;
        this.seeds = seeds;
        this.now = now;
        interval = timing.lease / 2;
    }

    /** Null until a round has proved some. */
    public @Nullable R routes() {
        return claims.routes();
    }

    public boolean isDisputed() {
        return claims.dispute() != null;
    }

    /** Whether a new client has heard what its seeds have to say. */
    public boolean hasHeardSeeds() {
        return rounds.stream().anyMatch(
                round -> round.heard || round.witnesses.values().stream().noneMatch(witness -> witness.asking));
    }

    /** When {@link #renew} will next start a round. No lease of the present one ends before that. */
    public long nextRoundAt() {
        return rounds.isEmpty() ? now : rounds.get(0).startedAt + interval;
    }

    /** The clock must count pauses and suspensions. */
    public void advanceTo(long time) {
        awake += Math.min(time - now, timing.step);
        now = time;
        rounds.removeIf(round -> now - round.startedAt >= timing.lease);
    }

    /** The questions that have come up since the last call. */
    public List<Question<R>> questions() {
        List<Question<R>> due = List.copyOf(questions);
        questions.clear();
        return due;
    }

    /** The shard is in use, or a client that has no routes needs them. */
    public void renew(int shard, IntToLongFunction keyFloor) {
        Round round = now - nextRoundAt() >= 0 ? start() : rounds.get(0);
        if (routes() == null) {
            round.witnesses.values().stream().filter(seed -> !seed.answered).forEach(seed -> askAgain(round, seed));
            return;
        }
        for (List<Integer> voters : map().seating(shard).generations()) {
            voters.forEach(node -> join(round, node));
            if (hasMajority(round, voters, keyFloor)) {
                makeContact(round);
            } else {
                voters.stream().filter(node -> vote(round, node, keyFloor) == null).map(node -> witness(round, node))
                        .filter(Objects::nonNull).forEach(member -> askAgain(round, member));
            }
        }
    }

    private Round start() {
        Round round = new Round(now);
        rounds.add(0, round);
        joinDirectory(round);
        for (int i = 0; i < Math.min(seeds.size(), MAX_SEEDS_ASKED); i++) {
            String seed = seeds.get(nextSeed);
            nextSeed = (nextSeed + 1) % seeds.size();
            List<Reply.NodeRoute> there = routes() == null
                    ? List.of()
                    : map().nodes().stream().filter(node -> node.address().equals(seed)).toList();
            int member = there.stream().filter(Reply.NodeRoute::isMember).mapToInt(Reply.NodeRoute::id).max().orElse(0);
            // A removed seed stays in old profiles, and its machine is usually gone.
            join(round, seed, member, there.isEmpty() || member != 0);
        }
        claims.witnesses().forEach(witness -> join(round, witness, 0, false));
        return round;
    }

    private void joinDirectory(Round round) {
        directory().forEach(voters -> voters.forEach(node -> join(round, node)));
    }

    private void join(Round round, int node) {
        if (isMember(node)) {
            join(round, map().nodes().get(node - 1).address(), node, round.contactAt == Round.NEVER);
        }
    }

    private void join(Round round, String address, int node, boolean common) {
        if (!round.witnesses.containsKey(address)) {
            Witness witness = new Witness(address, node, common, awake);
            round.witnesses.put(address, witness);
            ask(round, witness, isDisputed() && common, false);
        }
    }

    private void askAgain(Round round, Witness witness) {
        int steps = witness.failure == null && witness.vote == null ? 0 : 1;
        long rest = timing.step * (claims.isApart(witness.address) ? STEPS_BETWEEN_HANDSHAKES : steps);
        if (!witness.asking && awake - witness.endedAt >= rest) {
            ask(round, witness, false, false);
        }
    }

    private void ask(Round round, Witness witness, boolean forProof, boolean afresh) {
        witness.asking = true;
        boolean apart = claims.isApart(witness.address);
        questions.add(new Question<>(round.startedAt, witness.address, witness.node, claims.base(witness.address),
                forProof || apart || routes() == null, afresh || apart));
    }

    /** A question for a node that may have newer routes. Its proof is judged like any other. */
    public Question<R> inquiry(String address, int node) {
        return new Question<>(NO_ROUND, address, node, claims.base(address), true, claims.isApart(address));
    }

    public void confirmed(Question<R> question, Identity by, Reply.Confirmation confirmation) {
        Round round = roundOf(question);
        if (round != null) {
            Witness witness = ended(round, question);
            witness.failure = null;
            witness.vote = new Vote(by.node(), by.rank(), confirmation.provableMap(), bySubject(confirmation.keys()),
                    bySubject(confirmation.generations()));
            witness.queued = true;
            if (directory().stream().anyMatch(voters -> hasMajority(round, voters, map()::keyFloor))) {
                makeContact(round);
            }
            review();
        }
    }

    public void proved(Question<R> question, Identity by, SignedRoutes.Proof<R> proof) {
        boolean news;
        try {
            news = claims.add(question.witness, by, proof);
        } catch (ProofException e) {
            failed(question, true, Reply.Failure.of(ErrorCode.UNAVAILABLE,
                    "node " + by.node() + " does not prove its routes: " + e.getMessage()));
            return;
        }
        Round round = roundOf(question);
        if (round != null) {
            Witness witness = ended(round, question);
            // Why it would not confirm is still worth telling.
            witness.failure = routes() == null || question.afresh ? null : witness.failure;
            witness.answered = true;
            if (news) {
                makeContact(round);
            }
        }
        review();
        if (round == null && claims.hasNews()) {
            // No round can vouch for these routes yet, and this node may be the only one that can start a hearing.
            join(rounds.isEmpty() ? start() : rounds.get(0), question.witness, question.node, false);
        }
    }

    /** {@code refused} is whether the failure is the node's own answer. */
    public void failed(Question<R> question, boolean refused, Reply.Failure failure) {
        Round round = roundOf(question);
        if (round != null) {
            Witness witness = ended(round, question);
            witness.failure = failure;
            if (refused && !question.forProof && !witness.answered) {
                // A node that cannot vouch for its copy of the directory can still prove what the copy holds.
                ask(round, witness, true, question.afresh);
            } else {
                witness.heard |= refused || witness.hadLastCall;
            }
            review();
        }
    }

    private @Nullable Round roundOf(Question<R> question) {
        return rounds.stream().filter(round -> round.startedAt == question.round).findFirst().orElse(null);
    }

    private Witness ended(Round round, Question<R> question) {
        Witness witness = Objects.requireNonNull(round.witnesses.get(question.witness));
        witness.asking = false;
        witness.endedAt = awake;
        return witness;
    }

    /** Takes a node's own routes, which need no witness. */
    public void learn(R own) {
        R held = routes();
        if (held == null || own.version() > held.version()) {
            claims.replace(own);
        }
    }

    private void makeContact(Round round) {
        if (round.contactAt == Round.NEVER) {
            round.contactAt = awake;
            review();
        }
    }

    /** Moves the hearings on, and takes new routes if one is over. To be called every few steps while any is not. */
    public void review() {
        for (Round round : rounds) {
            round.witnesses.values().forEach(witness -> review(round, witness));
            if (!round.heard && round.contactAt != Round.NEVER
                    && round.witnesses.values().stream().allMatch(witness -> witness.heard || !witness.common)) {
                round.heard = true;
                // A slow round leaves less of its lease, so the next ones follow more closely.
                long left = timing.lease - (now - round.startedAt);
                interval = Math.min(timing.lease / 2, Math.max(timing.hearing / 2, left * 3 / 4));
            }
        }
        Round heard = rounds.stream().filter(round -> round.heard).findFirst().orElse(null);
        if (heard != null && claims.hasNews()) {
            boolean first = routes() == null;
            claims.adopt(heard.witnesses.values().stream().filter(witness -> witness.heard && !witness.answered)
                    .map(witness -> witness.address).toList(), seeds);
            if (first) {
                // The directory's members are known only now, and the round goes on until it has heard them too.
                rounds.retainAll(List.of(heard));
                heard.heard = false;
                heard.contactAt = Round.NEVER;
                joinDirectory(heard);
            }
            review();
        }
    }

    private void review(Round round, Witness witness) {
        Vote vote = witness.vote;
        if (witness.queued && vote != null && !witness.asking) {
            if (vote.provableMap() <= map().version() && !claims.isApart(witness.address)) {
                witness.queued = false;
                witness.answered = true;
            } else if (awake >= nextFetchAt || rounds.stream().noneMatch(each -> each.heard)) {
                // Under a lease the first proof is taken at once, and spares the others theirs.
                nextFetchAt = awake + timing.step;
                witness.queued = false;
                witness.since = awake;
                ask(round, witness, true, witness.hadLastCall);
            }
        }
        witness.heard |= witness.answered;
        if (witness.heard || witness.queued || round.contactAt == Round.NEVER) {
            return;
        }
        if (!witness.asking && !witness.hadLastCall) {
            // It may have failed while the client was cut off, or on a connection that had died then.
            witness.hadLastCall = true;
            ask(round, witness, false, true);
        } else {
            witness.heard = awake - Math.max(witness.since, round.contactAt) >= timing.hearing;
        }
    }

    /**
     * Judges a node by a shard's members. The directory's members are also taken as witnesses for a node that they do not
     * seat, for requests that concern no shard.
     */
    public Verdict judge(int shard, Identity node, IntToLongFunction keyFloor) {
        return judge(rounds, shard, node, keyFloor);
    }

    /** If not, the shard's verdicts are as good as those of any shard with the same members. */
    public boolean isSaidToHaveMoved(int shard) {
        return map().seating(shard).generations().stream().flatMap(List::stream)
                .flatMap(node -> rounds.stream().map(round -> witness(round, node)))
                .anyMatch(witness -> witness != null && witness.vote != null
                        && witness.vote.generationFloors().containsKey(Shards.ordinal(shard)));
    }

    /** Null unless the verdict is {@code HELD}. */
    public @Nullable Lull lull(int shard, Identity node, IntToLongFunction keyFloor) {
        boolean forAlike = true;
        for (int age = 0; age < rounds.size(); age++) {
            Round round = rounds.get(age);
            forAlike &= map().seating(shard).generations().stream().flatMap(List::stream)
                    .map(voter -> vote(round, voter, keyFloor))
                    .allMatch(vote -> vote == null || vote.generationFloors().isEmpty());
            if (judge(rounds.subList(0, age + 1), shard, node, keyFloor) == Verdict.HELD) {
                // Under an earlier round's lease, the present round's witnesses may need to be asked again.
                long left = Math.min(timing.step, round.startedAt + timing.lease - now);
                return new Lull(age == 0 ? nextRoundAt() : now + left, forAlike);
            }
        }
        return null;
    }

    private Verdict judge(List<Round> by, int shard, Identity node, IntToLongFunction keyFloor) {
        if (node.rank() < keyFloor.applyAsLong(node.node())) {
            return Verdict.RETIRED_KEY;
        }
        if (isDisputed()) {
            return Verdict.PENDING;
        }
        ClusterMap.Seating seating = map().seating(shard);
        Verdict best = Verdict.UNSEATED;
        for (int i = 0; i < seating.generations().size() && best != Verdict.HELD; i++) {
            List<Integer> voters = seating.generations().get(i);
            if (shard == Shards.DIRECTORY ? isMember(node.node()) : voters.contains(node.node())) {
                Verdict verdict = Verdict.PENDING;
                for (int r = 0; r < by.size() && verdict == Verdict.PENDING; r++) {
                    verdict = count(by.get(r), voters, Shards.ordinal(shard), seating.settled() + i, node,
                            keyFloor);
                }
                best = best == Verdict.PENDING && verdict != Verdict.HELD ? best : verdict;
            }
        }
        return best;
    }

    private Verdict count(Round round, List<Integer> voters, int ordinal, int generation, Identity node,
            IntToLongFunction keyFloor) {
        int confirming = 0;
        int againstKey = 0;
        int againstSeat = 0;
        for (int voter : voters) {
            Vote vote = vote(round, voter, keyFloor);
            if (vote == null) {
                continue;
            }
            if (node.rank() < vote.keyFloors().getOrDefault(node.node(), 0L)) {
                againstKey++;
            } else if (generation < vote.generationFloors().getOrDefault(ordinal, 0L)) {
                againstSeat++;
            } else {
                confirming++;
            }
        }
        int majority = Shards.majority(voters.size());
        if (confirming >= majority) {
            return round.heard && hasHeard(round, voters) ? Verdict.HELD : Verdict.PENDING;
        }
        if (voters.size() - againstKey - againstSeat >= majority) {
            return Verdict.PENDING;
        }
        return againstKey > againstSeat ? Verdict.RETIRED_KEY : Verdict.UNSEATED;
    }

    private boolean hasHeard(Round round, List<Integer> voters) {
        return voters.stream().filter(this::isMember).map(node -> witness(round, node))
                .allMatch(witness -> witness != null && witness.heard);
    }

    private boolean hasMajority(Round round, List<Integer> voters, IntToLongFunction keyFloor) {
        return voters.stream().filter(node -> vote(round, node, keyFloor) != null).count() >= Shards
                .majority(voters.size());
    }

    /** A confirmation ends with the key that gave it. */
    private @Nullable Vote vote(Round round, int node, IntToLongFunction keyFloor) {
        Witness witness = witness(round, node);
        Vote vote = witness == null ? null : witness.vote;
        return vote != null && vote.node() == node && vote.rank() >= keyFloor.applyAsLong(node) ? vote : null;
    }

    /** Why a member did not confirm in the present round, or null. */
    public Reply.@Nullable Failure failure(int node) {
        Witness witness = rounds.isEmpty() ? null : witness(rounds.get(0), node);
        return witness == null ? null : witness.failure;
    }

    /** Why there is no lease on a shard, or there are no routes. It names each node that stands in the way. */
    public String obstacle(int shard) {
        if (isDisputed()) {
            return "a node's proof contradicts the routes that others give (" + claims.dispute() + "), so retired keys"
                    + " are in use, and earlier answers may have been false; connect again with a current profile";
        }
        List<Integer> voters = routes() == null ? List.of() : map().seating(shard).generations().get(0);
        String causes = rounds.stream().limit(1)
                .flatMap(round -> routes() == null
                        ? round.witnesses.values().stream()
                        : voters.stream().map(node -> witness(round, node)).filter(Objects::nonNull))
                .filter(witness -> witness.vote == null).map(Witness::trouble).collect(Collectors.joining("; "));
        return (routes() == null
                ? "no seed node answers with a proof of the routes"
                : "no majority of the members " + voters + " of "
                        + (shard == Shards.DIRECTORY ? "the directory" : "shard " + shard) + " answers")
                + (causes.isEmpty() ? "" : ": " + causes);
    }

    private ClusterMap map() {
        return Objects.requireNonNull(routes()).map();
    }

    private List<List<Integer>> directory() {
        return routes() == null ? List.of() : map().seating(Shards.DIRECTORY).generations();
    }

    private boolean isMember(int node) {
        return node >= 1 && node <= map().nodes().size() && map().nodes().get(node - 1).isMember();
    }

    private @Nullable Witness witness(Round round, int node) {
        return isMember(node) ? round.witnesses.get(map().nodes().get(node - 1).address()) : null;
    }

    private static Map<Integer, Long> bySubject(List<Reply.Floor> floors) {
        return floors.stream().collect(Collectors.toMap(Reply.Floor::subject, Reply.Floor::lowest, Math::max));
    }
}
