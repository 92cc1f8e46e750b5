package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Lease;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.protocol.trust.RoutesProof;
import dev.hawser.wire.MalformedException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks nodes for proofs of the routes: all the seeds at first, and later whichever node may know better. A client that has
 * been idle takes new routes only from a survey too, since the keys that it would check them by may all be retired.
 */
final class RoutesFetcher {
    /** While the client is in use, so that it hears of a move even from members that have all since been retired. */
    private static final long ROUTINE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long WHEN_STUCK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long WHEN_STALE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** How long a seed that answers only pings can keep a new client from using the others' proofs. */
    private static final long SURVEY_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Long enough for a client that goes on working to be in touch by its leases. */
    private static final long SURVEY_HOLDS_NANOS = TimeUnit.MILLISECONDS.toNanos(Lease.MILLIS / 2);
    private static final int MAX_FETCHES = 8;

    private final IoThread ioThread;
    private final Shared shared;
    private final RoutingTable routingTable;
    private final Consumer<PendingCall> dispatch;
    private final BooleanSupplier inTouch;
    private final Supplier<List<NodeChannel>> unheardSinceIdle;
    /** The nodes that are being asked, and what waits for each one's answer. */
    private final Map<NodeChannel, List<Runnable>> fetching = new LinkedHashMap<>();
    private List<PendingCall> waiting = new ArrayList<>();
    private @Nullable SeedSurvey survey;
    /** Those that the survey has asked, and that have given it no proof. */
    private final Set<NodeChannel> silent = new LinkedHashSet<>();
    private @Nullable LateWitnesses late;
    private long firstProofAt;
    private boolean surveyed;
    private long surveyedAt;
    private long surveyedAtMillis;
    /** Set while the last survey's proofs contradict each other. */
    private Reply.@Nullable Failure dispute;
    private Reply.@Nullable Failure setback;
    private long fetchedAt;
    private long hintsAskedAt;

    RoutesFetcher(IoThread ioThread, Shared shared, RoutingTable routingTable, Consumer<PendingCall> dispatch,
            BooleanSupplier inTouch, Supplier<List<NodeChannel>> unheardSinceIdle) {
        this.unheardSinceIdle = unheardSinceIdle;
        this.inTouch = inTouch;
        this.ioThread = ioThread;
        this.shared = shared;
        this.routingTable = routingTable;
        this.dispatch = dispatch;
        fetchedAt = ioThread.now();
        surveyedAt = fetchedAt - SURVEY_HOLDS_NANOS;
        hintsAskedAt = fetchedAt - WHEN_STUCK_NANOS;
    }

    /** Returns true if the call can be routed. Otherwise it is dispatched again, or failed, when that changes. */
    boolean ready(PendingCall call) {
        routingTable.follow(shared.proven().get());
        if (routingTable.isProven()) {
            askLateWitnesses();
            // New routes can close a connection, which would leave an operation that is under way on it unknown.
            if (call.repeatable()) {
                fetchFromAny(ROUTINE_NANOS);
            }
            return true;
        }
        if (surveyed && !call.needsLease) {
            return true;
        }
        waiting.add(call);
        if (survey == null && !surveyed) {
            startSurvey();
        }
        return false;
    }

    private void askLateWitnesses() {
        if (late != null && late.allHeard()) {
            late = null;
        } else if (late != null) {
            late.askThoseDue();
        }
    }

    void tick() {
        askLateWitnesses();
        if (survey != null) {
            reviewSurvey();
        } else if (!waiting.isEmpty() || (dispute != null && ioThread.now() - surveyedAt >= WHEN_STUCK_NANOS)) {
            startSurvey();
        }
    }

    /** Whether the routes in hand are known to be old, and what replaces them is still to be settled. */
    boolean isInDoubt() {
        return survey != null || dispute() != null;
    }

    Reply.@Nullable Failure dispute() {
        return routingTable.isProven() && !routingTable.proven().objections.isEmpty()
                ? routingTable.proven().objections.get(0)
                : dispute;
    }

    private SeedSurvey startSurvey() {
        ProvenRoutes held = routingTable.isProven() ? routingTable.proven() : null;
        SeedSurvey started = new SeedSurvey(Hash.parse(shared.cluster()), shared.retirements(), held);
        Request question = new Request.ProveRoutes(held == null ? Request.ProveRoutes.NOTHING : held.map.version());
        survey = started;
        silent.clear();
        silent.addAll(routingTable.toSurvey());
        List.copyOf(silent).forEach(seed -> ask(seed, question, () -> {}));
        return started;
    }

    private void add(SeedSurvey current, NodeChannel channel, Reply reply) {
        firstProofAt = current.hasProof() ? firstProofAt : ioThread.now();
        check(channel, reply, encoded -> {
            if (late != null) {
                late.weigh(current.start().advance(RoutesProof.decode(encoded)));
            }
            current.add(encoded);
            silent.remove(channel);
        });
        reviewSurvey();
    }

    private void reviewSurvey() {
        SeedSurvey ending = survey;
        if (ending == null || !(fetching.isEmpty() || (ending.hasProof()
                && (ioThread.now() - firstProofAt > SURVEY_NANOS
                        || fetching.keySet().stream().allMatch(NodeChannel::inTrouble))))) {
            return;
        }
        survey = null;
        surveyed = true;
        fetchedAt = ioThread.now();
        surveyedAt = fetchedAt;
        surveyedAtMillis = ioThread.io.wallMillis();
        if (ending.hasProof()) {
            try {
                publish(ending.start(), ending.newest(), silent);
                dispute = null;
            } catch (ProofException conflict) {
                setback = Reply.Failure.of(ErrorCode.UNAVAILABLE, "the seeds give proofs that contradict each other ("
                        + conflict.getMessage() + "), so retired keys are in use; ask for a current profile");
                dispute = setback;
            }
        }
        List<PendingCall> calls = waiting;
        waiting = new ArrayList<>();
        for (PendingCall call : calls) {
            call.setback = routingTable.isProven() ? null : setback;
            if (routingTable.unreachableSince(call.startedAt)) {
                ioThread.finish(call, Reply.Failure.of(ErrorCode.UNAVAILABLE,
                        "no seed node answers; check that the cluster is running and that the profile is its own"
                                + (setback == null ? "" : ". Last, " + setback.message())));
            } else {
                dispatch.accept(call);
            }
        }
    }

    /** A node may have newer routes than this I/O thread. */
    void mayBeStale(NodeChannel channel) {
        if (ioThread.now() - fetchedAt >= WHEN_STALE_NANOS) {
            fetch(channel, () -> {});
        }
    }

    /** A call is getting nowhere, which stale routes could explain. */
    void stuck() {
        fetchFromAny(WHEN_STUCK_NANOS);
    }

    private void fetchFromAny(long gapNanos) {
        if (ioThread.now() - fetchedAt >= gapNanos && routingTable.isProven()) {
            fetchedAt = ioThread.now();
            // A seed may be the only node left that this client knows; a member, the only honest one.
            routingTable.anySeedAndMember().forEach(channel -> fetch(channel, () -> {}));
        }
    }

    /** Runs {@code then} once the node's proof has been taken, or it has failed to give one. */
    void fetch(NodeChannel channel, Runnable then) {
        if (fetching.size() >= MAX_FETCHES && !fetching.containsKey(channel)) {
            then.run();
            return;
        }
        fetchedAt = ioThread.now();
        ask(channel, new Request.ProveRoutes(routingTable.map().version()), then);
    }

    /** Joins the question that the node already has, if there is one. */
    private void ask(NodeChannel channel, Request question, Runnable then) {
        List<Runnable> waiters = fetching.computeIfAbsent(channel, key -> new ArrayList<>());
        waiters.add(then);
        if (waiters.size() == 1) {
            ioThread.probe(channel, question, reply -> {
                fetching.remove(channel);
                take(channel, reply);
                waiters.forEach(Runnable::run);
            });
        }
    }

    /** Takes the routes from a reply, if it proves later ones. */
    void take(NodeChannel channel, Reply reply) {
        ProvenRoutes held = shared.proven().get();
        if (survey != null) {
            add(survey, channel, reply);
        } else if (held != null && dispute == null) {
            check(channel, reply, encoded -> {
                ProvenRoutes next = held.advance(RoutesProof.decode(encoded));
                if (next.equals(held) || hasJustSurveyed() || inTouch.getAsBoolean()) {
                    publish(held, next, unheardSinceIdle.get());
                } else {
                    add(startSurvey(), channel, reply);
                }
            });
        }
    }

    private boolean hasJustSurveyed() {
        return ioThread.now() - surveyedAt < SURVEY_HOLDS_NANOS
                && TimeUnit.MILLISECONDS.toNanos(ioThread.io.wallMillis() - surveyedAtMillis) < SURVEY_HOLDS_NANOS;
    }

    private void check(NodeChannel channel, Reply reply, Consumer<byte[]> verify) {
        try {
            if (reply instanceof Reply.RoutesProof proof) {
                verify.accept(proof.proof());
            } else if (reply instanceof Reply.Failure failure) {
                setback = failure;
            }
        } catch (ProofException | MalformedException e) {
            setback = Reply.Failure.of(ErrorCode.UNAVAILABLE,
                    channel + " does not prove its routes: " + e.getMessage());
        }
    }

    /** {@code unheard} had no say in the step from {@code before}, and are given one later. */
    private void publish(ProvenRoutes before, ProvenRoutes routes, Collection<NodeChannel> unheard) {
        if (routes.head.version() > before.head.version()) {
            if (late == null && !unheard.isEmpty()) {
                late = new LateWitnesses(ioThread.io, routingTable, before, this::object);
            }
            if (late != null) {
                late.take(routes);
                late.add(unheard);
            }
        }
        routingTable.follow(shared.proven().accumulateAndGet(routes,
                (held, next) -> held == null || (held.objections.isEmpty()
                        && next.head.version() > held.head.version()) ? next : held));
    }

    /** Routes cannot be taken back, and nothing shows which side is honest, so an objection stops every I/O thread. */
    private void object(Reply.@Nullable Failure withdrawn, Reply.@Nullable Failure raised) {
        routingTable.follow(
                shared.proven().updateAndGet(held -> Objects.requireNonNull(held).replacing(withdrawn, raised)));
    }

    /** An operator's call wants a node that no certificate names yet, as when the directory has no quorum. */
    void askForAddresses() {
        if (ioThread.now() - hintsAskedAt >= WHEN_STUCK_NANOS) {
            hintsAskedAt = ioThread.now();
            for (NodeChannel seed : routingTable.seeds()) {
                ioThread.probe(seed, Request.Routes.KEYLESS, reply -> {
                    if (reply instanceof Reply.Routes hints) {
                        routingTable.addUnproven(hints.nodes());
                    }
                });
            }
        }
    }
}
