package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Answers;
import dev.hawser.admin.DirectoryPoll;
import dev.hawser.admin.DirectoryQuorum;
import dev.hawser.admin.DirectoryView;
import dev.hawser.admin.Names;
import dev.hawser.api.ErrorCode;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserException;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.Position;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's session believes about the directory: only what a majority of its members say, so that no fewer
 * can steer an order, report one that did not happen, or pass off an old copy.
 */
final class Evidence {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final AdminClient calls;
    private @Nullable DirectoryView known;
    private boolean knownIsConfirmed;
    /** No directory older than this session's last order will do. */
    private long lastOrder;

    Evidence(AdminClient calls) {
        this.calls = calls;
    }

    DirectoryView directory() {
        Deadline deadline = new Deadline(PATIENCE);
        DirectoryPoll.Result poll;
        do {
            poll = poll();
            if (poll.confirmed() && poll.view().version() >= lastOrder) {
                return poll.view();
            }
            calls.refreshQuorum();
        } while (pause(deadline));
        throw CliException.of(ErrorCode.UNAVAILABLE, (lastOrder == 0 ? "" : "the order stands, but ") +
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
    DirectoryView bestDirectory() {
        return poll().view();
    }

    /** For an order whose changes do not depend on the latest directory. */
    void requireConfirmed() {
        if (!knownIsConfirmed) {
            directory();
        }
    }

    /** Whether the directory last seen was confirmed. */
    boolean isConfirmed() {
        return knownIsConfirmed;
    }

    Topology lastSeen() {
        return (known == null ? bestDirectory() : known).topology();
    }

    private DirectoryPoll.Result poll() {
        DirectoryPoll.Result poll = Admin.await(new DirectoryPoll(calls).take(known));
        known = poll.view();
        knownIsConfirmed = poll.confirmed();
        return poll;
    }

    /** A committed position, as a majority gives it. Empty below the second level, where bundles pin none. */
    Optional<Position> position(long index) {
        Deadline deadline = new Deadline(PATIENCE);
        do {
            DirectoryQuorum quorum = calls.quorum();
            Optional<Optional<Position>> agreed = quorum.agreed(Admin.await(Answers.until(quorum.members(),
                    node -> calls.position(node, index), given -> quorum.agreed(given).isPresent(), Duration.ZERO))
                    .given());
            if (agreed.isPresent()) {
                return agreed.get();
            }
            calls.refreshQuorum();
        } while (pause(deadline));
        throw CliException.of(ErrorCode.UNAVAILABLE,
                "no majority of the directory's members agrees on its log; `hawser status` says why");
    }

    /** What a majority says became of an order. Empty if it does not know of it yet. */
    Optional<Outcome> outcome(Id128 order) {
        DirectoryQuorum quorum = calls.quorum();
        Optional<Outcome> outcome = quorum.agreed(Admin.await(Answers.until(quorum.members(),
                node -> calls.outcome(node, order), given -> quorum.agreed(given).isPresent(), Duration.ZERO))
                .given());
        outcome.ifPresent(known -> lastOrder = Math.max(lastOrder, known.index()));
        return outcome;
    }

    /** The list that a majority gives. Failing that it runs {@code inDoubt}, and returns one that two nodes or one gave. */
    <T> List<T> list(BiFunction<AdminClient, Integer, List<T>> listing, Runnable inDoubt) {
        DirectoryPoll.Result poll = poll();
        DirectoryQuorum quorum = calls.quorum();
        Map<Integer, List<T>> lists = new LinkedHashMap<>();
        CliException trouble = CliException.of(ErrorCode.UNAVAILABLE, "no node answers");
        for (int node : Stream.concat(poll.agreeing().stream(), poll.answering().stream()).distinct()
                .sorted(Comparator.comparing(each -> !quorum.members().contains(each))).toList()) {
            try {
                lists.put(node, listing.apply(calls, node));
            } catch (HawserException failure) {
                trouble = Admin.failedRead(failure);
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
