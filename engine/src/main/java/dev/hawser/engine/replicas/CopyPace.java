package dev.hawser.engine.replicas;

import dev.hawser.consensus.Backlog;
import dev.hawser.engine.loop.Budget;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Urgency;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Holds a node's copies to learners below what its {@link Budget} would allow, while it is short of room. They then go
 * only as fast as it takes to end in good time, since each share of a core that they take shows in its callers' tails.
 * A history too long for that still gets all of the budget. journal/pacing-to-a-deadline.md has the measurements.
 */
final class CopyPace {
    private static final long SECOND_NANOS = 1_000_000_000;
    /** Short beside the time for which a silent node is waited for before it is replaced. */
    private static final long REPLACEMENT_NANOS = 85 * SECOND_NANOS;
    /** A leader moves one shard at a time, and its learners' links cost something for as long as they last. */
    private static final long MOVE_NANOS = 20 * SECOND_NANOS;
    /** A copy that is late is given this long, so that it does not take the whole budget at once. */
    private static final long LAST_NANOS = 2 * SECOND_NANOS;
    /** What the copies may take however little is left, so that a short one is not drawn out. */
    private static final double LEAST_SHARE = 0.025;
    /** A quarter of the room beyond this is used to end sooner. */
    private static final double KEPT_ROOM = 0.2;
    /** With less, the least share may do no more than keep pace with all the shards that wait. */
    private static final double SCANT_ROOM = 0.1;
    /** Longer than a turn of the loop, or time would be lost at each. */
    private static final long SAVED_NANOS = 100_000_000;
    /** For each core. Code that runs for the first time costs many slices, which is no reason to rest for long. */
    private static final long MOST_DEBT_NANOS = 20_000_000;

    private static final class Account {
        double share;
        double nanos;
        long filledAt;
        long opensAt;

        Account(long now) {
            filledAt = now;
            opensAt = now;
        }
    }

    private final Loop loop;
    private final IdentityHashMap<Backlog, Long> deadlines = new IdentityHashMap<>();
    /** When this node first saw each shard have a learner, whoever led it then. */
    private Map<Integer, Long> learningSince = Map.of();
    private final Account replacements;
    private final Account moves;
    /** The replacements that go first. It is empty while all go together. */
    private List<Backlog> foremost = List.of();
    private double nanosPerEntry;

    CopyPace(Loop loop) {
        this.loop = loop;
        replacements = new Account(loop.now());
        moves = new Account(loop.now());
    }

    private Account account(Urgency urgency) {
        return urgency == Urgency.MOVE ? moves : replacements;
    }

    private boolean holds(Backlog backlog, Urgency urgency) {
        return urgency != Urgency.BLOCKING && !loop.budget.isUnlimited() && backlog.isLearner();
    }

    /** A leader that takes a copy over has only the time that is left of it. */
    void begin(Backlog backlog) {
        if (backlog.isLearner() && !deadlines.containsKey(backlog)) {
            if (deadlines.isEmpty() && backlog.from() == 1) {
                // A removal's elections, handshakes and configurations fill a small node for a second or two.
                replacements.opensAt = loop.now() + loop.timeouts.request();
            }
            long whole = backlog.urgency() == Urgency.MOVE ? MOVE_NANOS : REPLACEMENT_NANOS;
            deadlines.put(backlog, learningSince.getOrDefault(backlog.shard(), loop.now()) + whole);
        }
    }

    private static long left(Backlog backlog) {
        return backlog.last() - backlog.from() + 1;
    }

    /**
     * @param room see {@link dev.hawser.engine.liveness.Condition#room}
     * @param waiting the backlogs that wait for a slice, or are being read
     * @param learning the shards of this node that have a learner
     */
    void eachSecond(double room, List<Backlog> waiting, IntStream learning) {
        learningSince = learning.boxed()
                .collect(Collectors.toMap(shard -> shard, shard -> learningSince.getOrDefault(shard, loop.now())));
        deadlines.keySet().removeIf(backlog -> !backlog.isWanted() || !backlog.isLearner() || left(backlog) == 0);
        foremost = room < SCANT_ROOM ? foremostOf(waiting) : List.of();
        double least = loop.budget.cores() * Math.max(LEAST_SHARE, (room - KEPT_ROOM) / 4);
        replacements.share = Math.max(least, neededShare(replacements));
        moves.share = Math.max(least, neededShare(moves));
    }

    /**
     * Only a finished copy lets a new member take load off this node, so the shortest goes first. The shortest for another
     * node goes with it, so that no one receiver holds up the rest.
     */
    private List<Backlog> foremostOf(List<Backlog> waiting) {
        List<Backlog> shortestFirst = waiting.stream().filter(this::isReplacement)
                .sorted(Comparator.comparingLong(CopyPace::left).thenComparingInt(Backlog::shard)
                        .thenComparingInt(Backlog::node))
                .toList();
        List<Backlog> chosen = new ArrayList<>();
        for (Backlog backlog : shortestFirst) {
            if (chosen.isEmpty() || (chosen.size() == 1 && chosen.getFirst().node() != backlog.node())) {
                chosen.add(backlog);
            }
        }
        return chosen;
    }

    private boolean isReplacement(Backlog backlog) {
        return backlog.urgency() == Urgency.REDUNDANCY && holds(backlog, Urgency.REDUNDANCY);
    }

    boolean waitsItsTurn(Backlog backlog) {
        return !foremost.isEmpty() && !foremost.contains(backlog) && backlog.isWanted() && isReplacement(backlog);
    }

    private double neededShare(Account account) {
        long entriesPerSecond = deadlines.entrySet().stream()
                .filter(each -> account(each.getKey().urgency()).equals(account))
                .mapToLong(
                        each -> left(each.getKey()) * SECOND_NANOS / Math.max(LAST_NANOS, each.getValue() - loop.now()))
                .sum();
        return entriesPerSecond * nanosPerEntry / SECOND_NANOS;
    }

    boolean allows(Backlog backlog, Urgency urgency) {
        Account account = account(urgency);
        account.nanos = Math.min(account.nanos + (loop.now() - account.filledAt) * account.share,
                SAVED_NANOS * account.share);
        account.filledAt = loop.now();
        return (account.nanos >= 0 && loop.now() - account.opensAt >= 0) || !holds(backlog, urgency);
    }

    /** For the part of a slice that gained on its shards. */
    void spent(Backlog backlog, Urgency urgency, long nanos, long entries) {
        if (entries > 0 && holds(backlog, urgency)) {
            Account account = account(urgency);
            account.nanos = Math.max(account.nanos - nanos, -MOST_DEBT_NANOS * loop.budget.cores());
            nanosPerEntry += ((double) nanos / entries - nanosPerEntry) / 16;
        }
    }
}
