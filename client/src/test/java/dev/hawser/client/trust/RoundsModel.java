package dev.hawser.client.trust;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.client.trust.Rounds.Question;
import dev.hawser.client.trust.Rounds.Verdict;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.transport.Identity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The production {@link Rounds}, among one honest node and keys that are retired, with every order of answers, failures,
 * calls, ticks, a pause and the end of an outage. Signatures are left out: routes only know which others they refute.
 */
final class RoundsModel {
    /** In ticks. */
    private static final Rounds.Timing TIMING = new Rounds.Timing(4, 2, 1);
    private static final int HONEST = 1;
    private static final int LIAR = 2;
    private static final Reply.Failure FAILURE = Reply.Failure.of(ErrorCode.UNAVAILABLE, "no");

    /** Who the nodes were when the client last knew. Node 1 is honest, and the keys of all others are then retired. */
    record Layout(List<Integer> seeds, List<Integer> directory, List<Integer> shard) {}

    enum Start {
        /** It has a profile and no routes, and the retirement is complete. */
        NEW,
        /** It has the old routes, and the retirement is complete. */
        IDLE,
        /** It holds a lease, and the keys are retired at once, which completes when that lease has run out. */
        BUSY
    }

    /** What the honest node can be relied on for, once the outage is over. */
    enum Honest {
        /** It answers within a tick, and fails only on a connection that the outage broke. */
        PROMPT,
        /** The same, but it only proves routes, and does not confirm. */
        NOT_CURRENT,
        /** Nothing. The client may then be misled, but only until it has this node's proof. */
        LATE
    }

    record Scenario(Layout layout, Start start, Honest honest, boolean outage, int ticks) {}

    private record Routes(long version, ClusterMap map) implements SignedRoutes<Routes> {
        /** The true routes and the forged ones each retire the other's signers. */
        @Override
        public Routes follow(Routes later) {
            ProofException.require(version == 0 || later.version <= version, "its signers are retired");
            return later.version > version ? later : this;
        }
    }

    /** {@code doomed} is whether it went out on a connection that the outage broke. */
    private record Pending(Question<Routes> question, boolean doomed) {}

    private static final class World {
        Rounds<Routes> client;
        List<Pending> pending = new ArrayList<>();
        long now;
        boolean cutOff;
        boolean hasPaused;
        boolean hasHonestProof;
        World before;
        String step = "start";

        World copy(String next) {
            World copy = new World();
            copy.client = States.copy(client);
            copy.pending = new ArrayList<>(pending);
            copy.now = now;
            copy.cutOff = cutOff;
            copy.hasPaused = hasPaused;
            copy.hasHonestProof = hasHonestProof;
            copy.before = this;
            copy.step = next;
            return copy;
        }

        long fingerprint() {
            return States.mix(States.mix(States.fingerprint(client), States.fingerprint(pending)),
                    (cutOff ? 1 : 0) + (hasPaused ? 2 : 0) + (hasHonestProof ? 4 : 0));
        }

        String story() {
            return (before == null ? "" : before.story() + "\n") + now + ": " + step;
        }
    }

    /** What some state has shown, so that a search that reaches nothing fails too. */
    final Set<String> reached = new TreeSet<>();
    private final Scenario scenario;
    private final Routes old;
    private final Routes truth;
    private final Routes forged;
    private final long completeAt;
    private final Set<Long> seen = new HashSet<>();

    RoundsModel(Scenario scenario) {
        this.scenario = scenario;
        old = routes(0, 0, 0, scenario.layout.directory, scenario.layout.shard);
        truth = routes(1, 0, KeyRank.NONE_VALID, List.of(HONEST), List.of(HONEST));
        forged = routes(2, KeyRank.NONE_VALID, 0, List.of(LIAR), List.of(LIAR));
        completeAt = scenario.start == Start.BUSY ? TIMING.lease() : 0;
    }

    private static Routes routes(long version, long honestFloor, long otherFloor, List<Integer> directory,
            List<Integer> shard) {
        return new Routes(version, new ClusterMap(version,
                IntStream.rangeClosed(1, 4)
                        .mapToObj(node -> new Reply.NodeRoute(node, "" + node,
                                node == HONEST ? honestFloor : otherFloor))
                        .toList(),
                List.of(new ClusterMap.Seating((int) version, List.of(directory)),
                        new ClusterMap.Seating((int) version, List.of(shard)))));
    }

    /** Returns the number of states. Throws {@link AssertionError} with the steps to one that breaks a promise. */
    int search() {
        World world = new World();
        world.client = new Rounds<>(TIMING, scenario.layout.seeds.stream().map(String::valueOf).toList(), 0);
        if (scenario.start != Start.NEW) {
            world.client.learn(old);
        }
        if (scenario.start == Start.BUSY) {
            Rounds<Routes> client = world.client;
            client.renew(0, node -> 0);
            client.questions().forEach(question -> client.confirmed(question, key(question), confirmation(0)));
            client.renew(0, node -> 0);
        }
        world.cutOff = scenario.outage;
        visit(world);
        return seen.size();
    }

    private void visit(World world) {
        for (Question<Routes> question : world.client.questions()) {
            world.pending.add(new Pending(question, world.cutOff || (scenario.outage && !question.afresh())));
            require(world, !isHonest(question) || world.before == null || !forged.equals(world.before.client.routes())
                    || (question.afresh() && question.forProof() && !forged.equals(question.base())),
                    "forged routes decide how the honest node is asked");
        }
        // The client's driver gives up on a question after a lease.
        world.pending.removeIf(each -> world.now - each.question.round() >= TIMING.lease());
        world.pending.sort(Comparator.comparing(each -> each.question.witness()));
        if (!seen.add(world.fingerprint())) {
            return;
        }
        check(world);
        step(world, "call", next -> next.client.renew(0, node -> keyFloor(next, node)));
        if (world.cutOff) {
            step(world, "the outage ends", next -> next.cutOff = false);
        }
        if (world.now < scenario.ticks && (world.cutOff || scenario.honest == Honest.LATE
                || world.pending.stream().noneMatch(each -> isHonest(each.question)))) {
            step(world, "tick", next -> pass(next, 1));
        }
        if (world.now + TIMING.hearing() <= scenario.ticks && !world.hasPaused) {
            step(world, "pause", next -> {
                next.hasPaused = true;
                pass(next, TIMING.hearing());
            });
        }
        world.pending.forEach(each -> answer(world, each));
    }

    private static void pass(World world, long ticks) {
        world.now += ticks;
        world.client.advanceTo(world.now);
        world.client.review();
    }

    private void answer(World world, Pending pending) {
        Question<Routes> asked = pending.question;
        boolean honest = isHonest(asked);
        boolean leads = key(asked).node() == LIAR;
        if (leads || (honest && (pending.doomed || scenario.honest == Honest.LATE))) {
            reply(world, pending, "fails", next -> next.client.failed(asked, false, FAILURE));
        }
        if (world.cutOff) {
            return;
        }
        // Any other retired key only reassures, or is silent.
        boolean mayForge = leads && world.now >= completeAt;
        if (asked.forProof()) {
            prove(world, pending, honest ? truth : old);
            if (mayForge) {
                prove(world, pending, forged);
            }
        } else if (honest && scenario.honest == Honest.NOT_CURRENT) {
            reply(world, pending, "refuses", next -> next.client.failed(asked, true, FAILURE));
        } else {
            confirm(world, pending, honest ? truth : old);
            if (mayForge) {
                confirm(world, pending, forged);
            }
        }
    }

    private void confirm(World world, Pending pending, Routes newest) {
        reply(world, pending, "confirms, and has routes " + newest.version,
                next -> next.client.confirmed(pending.question, key(pending.question), confirmation(newest.version)));
    }

    private void prove(World world, Pending pending, Routes routes) {
        reply(world, pending, "proves routes " + routes.version, next -> {
            next.hasHonestProof |= routes.equals(truth);
            next.client.proved(pending.question, key(pending.question),
                    base -> (base == null ? old : base).follow(routes));
        });
    }

    private void reply(World world, Pending pending, String what, Consumer<World> answer) {
        step(world, "node " + pending.question.witness() + " " + what, next -> {
            next.pending.remove(pending);
            answer.accept(next);
        });
    }

    private void step(World world, String name, Consumer<World> action) {
        World next = world.copy(name);
        action.accept(next);
        visit(next);
    }

    private void check(World world) {
        boolean believesLiar = holds(world, LIAR);
        if (believesLiar && world.now >= completeAt) {
            require(world, scenario.honest == Honest.LATE, "a retired key has a lease");
            require(world, !world.hasHonestProof, "a retired key has a lease after the honest node's proof");
            reached.add("misled");
        }
        require(world, scenario.honest == Honest.LATE || !forged.equals(world.client.routes()),
                "forged routes are taken");
        if (truth.equals(world.client.routes())) {
            reached.add(holds(world, HONEST) ? "served" : "corrected");
        }
        if (world.client.isDisputed()) {
            reached.add("stopped");
        }
    }

    private boolean holds(World world, int node) {
        return world.client.routes() != null
                && world.client.judge(0, key(node), each -> keyFloor(world, each)) == Verdict.HELD;
    }

    private void require(World world, boolean promise, String broken) {
        if (!promise) {
            throw new AssertionError(broken + " in " + scenario + "\n" + world.story());
        }
    }

    private static long keyFloor(World world, int node) {
        return world.client.routes() == null ? 0 : world.client.routes().map.keyFloor(node);
    }

    private static Reply.Confirmation confirmation(long provableMap) {
        return new Reply.Confirmation(provableMap, List.of(), List.of());
    }

    private static boolean isHonest(Question<Routes> question) {
        return key(question).node() == HONEST;
    }

    private static Identity key(Question<Routes> question) {
        return key(Integer.parseInt(question.witness()));
    }

    private static Identity key(int node) {
        return new Identity("", Identity.Role.NODE, node, 0);
    }
}
