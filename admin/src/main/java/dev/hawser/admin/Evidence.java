package dev.hawser.admin;

import dev.hawser.api.ErrorCode;
import dev.hawser.client.HawserException;
import dev.hawser.directory.LatestOrders;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's session believes about the directory: only what a majority of its members say, so that no fewer
 * can steer an order, report one that did not happen, or pass off an old copy.
 */
public final class Evidence {
    public interface Attempt {
        /** Returns what a majority says became of the order, or nothing to give it up. */
        Optional<Outcome> send(SignedCommand command) throws InterruptedException;
    }

    private static final Duration ORDER_PATIENCE = Duration.ofSeconds(20);
    /** A repeated signup may get an outcome of long ago, and so need a third. */
    private static final int MOST_DATES = 3;
    /** Of the orders about one tenant's rules that are given at once, one gets through in each round. */
    private static final int MOST_ROUNDS = 64;
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    final AdminClient calls;
    private @Nullable DirectoryView known;
    private List<Integer> holdersOfKnown = List.of();
    private boolean knownIsConfirmed;
    private boolean pastFirstLevel;
    /** No directory older than this session's last order will do. */
    private long lastOrder;

    public Evidence(AdminClient calls) {
        this.calls = calls;
    }

    public DirectoryView directory() {
        Deadline deadline = new Deadline(PATIENCE);
        DirectoryPoll.Result poll;
        do {
            poll = poll();
            if (poll.confirmed() && poll.view().version() >= lastOrder) {
                return poll.view();
            }
            calls.refreshQuorum();
        } while (pause(deadline));
        throw Calls.failure(ErrorCode.UNAVAILABLE, (lastOrder == 0 ? "" : "the order stands, but ") +
                "no majority of the directory's members " + calls.quorum().members()
                + " gives the same, current directory (answers came from " + Names.nodes(poll.answering())
                + "); `hawser status` says why");
    }

    private static boolean pause(Deadline deadline) {
        try {
            return deadline.pause();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** The directory, confirmed if that can be had at once. */
    public DirectoryView bestDirectory() {
        return poll().view();
    }

    /** For an order whose changes do not depend on the latest directory. */
    public void requireConfirmed() {
        if (!knownIsConfirmed) {
            directory();
        }
    }

    /** Whether the directory last seen was confirmed. */
    public boolean isConfirmed() {
        return knownIsConfirmed;
    }

    public Topology lastSeen() {
        return (known == null ? bestDirectory() : known).topology();
    }

    /** The nodes that gave the topology last seen, the most advanced first. Others may be in another history. */
    public List<Integer> holdersOfLastSeen() {
        return holdersOfKnown;
    }

    private DirectoryPoll.Result poll() {
        DirectoryPoll.Result poll = Calls.await(new DirectoryPoll(calls).take(known));
        known = poll.view();
        holdersOfKnown = poll.agreeing();
        knownIsConfirmed = poll.confirmed();
        return poll;
    }

    /** A committed position, as a majority gives it. Empty below the second level, where bundles pin none. */
    public Optional<LogPosition> position(long index) {
        return position(index, PATIENCE);
    }

    /** Whether a majority says that the cluster has left the first level. */
    public boolean isPastFirstLevel(Duration patience) {
        pastFirstLevel = pastFirstLevel || position(0, patience).isPresent();
        return pastFirstLevel;
    }

    private Optional<LogPosition> position(long index, Duration patience) {
        return fromMajority(patience, "no majority of the directory's members agrees on its log", () -> {
            DirectoryQuorum quorum = calls.quorum();
            return quorum.agreed(Calls.await(Answers.until(quorum.members(),
                    node -> calls.position(node, index), given -> quorum.agreed(given).isPresent(), Duration.ZERO))
                    .given());
        });
    }

    /** By the clocks of the directory's members, so that this machine's decides nothing alone. */
    public Instant now() {
        long aheadMillis = present().aheadMillis();
        return Instant.now().plusMillis(aheadMillis);
    }

    /** Whether an order voids the earlier ones about the same thing, as from the fifth level. */
    public boolean voidsLateOrders() {
        return present().newest() != null;
    }

    private Present present() {
        return fromMajority(PATIENCE, "the directory took no order, since no majority of its members answers",
                () -> Present.ask(calls));
    }

    private <T> T fromMajority(Duration patience, String otherwise, Supplier<Optional<T>> ask) {
        Deadline deadline = new Deadline(patience);
        do {
            Optional<T> agreed = ask.get();
            if (agreed.isPresent()) {
                return agreed.get();
            }
            calls.refreshQuorum();
        } while (pause(deadline));
        throw Calls.failure(ErrorCode.UNAVAILABLE, otherwise + "; `hawser status` says why");
    }

    /**
     * Sends an order until a majority says what became of it. Throws if it is certainly not in the directory. It is dated by the
     * cluster's time, and names the directory's newest entry, so that a later order voids it if it is held up.
     */
    public Outcome submit(SignedCommand draft, Function<SignedCommand, byte[]> sign) throws InterruptedException {
        Present present = present();
        SignedCommand order = draft.datedAt(draft.timeMillis() + present.aheadMillis());
        LogPosition seen = LatestOrders.canBeOvertaken(order) ? present.newest() : null;
        Attempt sender = command -> Optional.of(submit(command.id(), sign.apply(command)));
        // The nodes already have an undated one, under its own id.
        Attempt inTurn = draft.timeMillis() == 0 ? sender : OrderTurns.around(order, sender);
        for (int rounds = 1;; rounds++) {
            Outcome outcome = (seen == null
                    ? untilInTime(order, inTurn)
                    : untilInTime(order.asOf(seen), sender)).orElseThrow();
            if (!Outcome.OUTDATED.equals(outcome.refusal()) || rounds == MOST_ROUNDS) {
                return outcome;
            }
            // Up to there, nothing has overtaken it.
            seen = position(outcome.index() - 1).orElseThrow();
            order = new SignedCommand(outcome.order(), order.actor(), 0, order.changes())
                    .renewedAt(outcome.timeMillis());
        }
    }

    /** One that has expired while its signer still waits is dated again by the directory's clock, so a wrong clock stops no order. */
    public static Optional<Outcome> untilInTime(SignedCommand first, Attempt attempt) throws InterruptedException {
        SignedCommand command = first;
        for (int dates = 1;; dates++) {
            Optional<Outcome> outcome = attempt.send(command);
            if (outcome.isEmpty() || !Outcome.EXPIRED.equals(outcome.get().refusal()) || dates == MOST_DATES) {
                return outcome;
            }
            command = command.renewedAt(outcome.get().timeMillis());
        }
    }

    private Outcome submit(Id128 id, byte[] record) throws InterruptedException {
        Deadline deadline = new Deadline(ORDER_PATIENCE);
        try {
            calls.order(record);
        } catch (HawserException failure) {
            // A refusal is one node's word, and that node now holds a signed order.
            if (failure.code() != ErrorCode.OUTCOME_UNKNOWN
                    && !Calls.await(calls.offer(calls.quorum().members(), record))) {
                throw Calls.failure(failure.code(), failure.code() == ErrorCode.FORBIDDEN
                        ? failure.failure().message()
                        : "the directory took no order, and `hawser status` says why: " + failure.getMessage());
            }
        }
        do {
            Optional<Outcome> outcome = outcome(id);
            if (outcome.isPresent()) {
                return outcome.get();
            }
            // The node that took the order may have died, or dropped it.
            Calls.await(calls.offer(calls.quorum().members(), record));
        } while (deadline.pause());
        throw Calls.failure(ErrorCode.OUTCOME_UNKNOWN,
                "the order may or may not have been committed; `hawser audit` will show which, once the directory has a leader");
    }

    /** Whether an order of this session is known to have committed. */
    public boolean hasOrdered() {
        return lastOrder > 0;
    }

    /** What a majority says became of an order. Empty if it does not know of it yet. */
    public Optional<Outcome> outcome(Id128 order) {
        DirectoryQuorum quorum = calls.quorum();
        Optional<Outcome> outcome = quorum.agreed(Calls.await(Answers.until(quorum.members(),
                node -> calls.outcome(node, order), given -> quorum.agreed(given).isPresent(), Duration.ZERO))
                .given());
        outcome.ifPresent(known -> lastOrder = Math.max(lastOrder, known.index()));
        return outcome;
    }

    /** The list that a majority gives. Failing that it runs {@code inDoubt}, and returns one that two nodes or one gave. */
    public <T> List<T> list(BiFunction<AdminClient, Integer, List<T>> listing, Runnable inDoubt) {
        DirectoryPoll.Result poll = poll();
        DirectoryQuorum quorum = calls.quorum();
        Map<Integer, List<T>> lists = new LinkedHashMap<>();
        HawserException trouble = Calls.failure(ErrorCode.UNAVAILABLE, "no node answers");
        for (int node : Stream.concat(poll.agreeing().stream(), poll.answering().stream()).distinct()
                .sorted(Comparator.comparing(each -> !quorum.members().contains(each))).toList()) {
            try {
                lists.put(node, listing.apply(calls, node));
            } catch (HawserException failure) {
                trouble = Calls.failedRead(failure);
            }
            Optional<List<T>> agreed = quorum.agreed(lists);
            if (agreed.isPresent()) {
                return agreed.get();
            }
        }
        if (lists.isEmpty()) {
            throw trouble;
        }
        inDoubt.run();
        return Answers.repeated(lists.values()).orElse(lists.values().iterator().next());
    }
}
