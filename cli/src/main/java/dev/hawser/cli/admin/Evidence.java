package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Answers;
import dev.hawser.admin.DirectoryMark;
import dev.hawser.admin.DirectoryPoll;
import dev.hawser.admin.DirectoryView;
import dev.hawser.admin.Names;
import dev.hawser.api.ErrorCode;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Profile;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's session believes about the directory: only what two nodes say, so that no one node can steer an
 * order or report one that did not happen. A node's own word does only if no other node can be reached.
 */
final class Evidence {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Profile profile;
    private final AdminClient calls;
    private @Nullable DirectoryView known;
    private boolean knownIsConfirmed;
    /** Seeds that answer. A false directory may name no honest node, so these are asked as well. */
    private Set<Integer> seeds = Set.of();
    /** No directory older than this session's last order will do. */
    private long lastOrder;

    Evidence(Profile profile, AdminClient calls) {
        this.profile = profile;
        this.calls = calls;
    }

    DirectoryView directory() {
        Deadline deadline = new Deadline(PATIENCE);
        DirectoryPoll.Result poll;
        do {
            poll = poll();
            if (knownIsConfirmed && poll.view().version() >= lastOrder) {
                return poll.view();
            }
        } while (pause(deadline));
        throw CliException.of(ErrorCode.UNAVAILABLE, "no two nodes give the same, current directory (answers came from "
                + Names.nodes(poll.answering()) + "); one is cut off or compromised, so start more of the others");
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
        DirectoryPoll.Result poll = Admin.await(new DirectoryPoll(calls).take(known, seeds));
        if (!poll.confirmed() && profile.seeds().size() > 1) {
            seeds = answeringSeeds();
            if (!poll.answering().containsAll(seeds)) {
                poll = Admin.await(new DirectoryPoll(calls).take(poll.view(), seeds));
            }
        }
        boolean fromOnlyMember = knownIsConfirmed && poll.agreeing().contains(onlyMember());
        known = poll.view();
        knownIsConfirmed = poll.confirmed() || fromOnlyMember
                || Stream.concat(poll.answering().stream(), seeds.stream()).distinct().count() <= 1;
        return poll;
    }

    /** The node that holds the directory by itself, and so is its majority, or 0. */
    private int onlyMember() {
        List<Integer> hosts = lastSeen().placement(Shards.DIRECTORY).hosts();
        return hosts.size() == 1 ? hosts.getFirst() : 0;
    }

    /** Each seed gets a client of its own, since the session's may have its routes from the node in doubt. */
    private Set<Integer> answeringSeeds() {
        List<HawserClient> clients = profile.seeds().stream()
                .map(seed -> HawserClient.connect(profile.withSeeds(List.of(seed)))).toList();
        try {
            return Admin
                    .await(Answers.of(IntStream.range(0, clients.size()).boxed().toList(),
                            at -> new AdminClient(clients.get(at)).mark(0)))
                    .given().values().stream().map(DirectoryMark::node).collect(Collectors.toSet());
        } finally {
            clients.forEach(HawserClient::close);
        }
    }

    List<Integer> witnesses() {
        return Stream.concat(DirectoryPoll.witnesses(lastSeen()).stream(), seeds.stream()).distinct().toList();
    }

    /** What two nodes say became of an order, or the directory's only member. Empty if they do not know of it yet. */
    Optional<Outcome> outcome(Id128 order) {
        int onlyMember = onlyMember();
        Function<Map<Integer, Outcome>, Optional<Outcome>> believed = given -> Answers.repeated(given.values())
                .or(() -> Optional.ofNullable(given.get(onlyMember)));
        Optional<Outcome> outcome = believed.apply(Admin.await(Answers.until(witnesses(),
                node -> calls.outcome(node, order), given -> believed.apply(given).isPresent(), Duration.ZERO))
                .given());
        outcome.ifPresent(known -> lastOrder = Math.max(lastOrder, known.index()));
        return outcome;
    }

    /** The first list that two nodes give. Failing that it runs {@code inDoubt}, and returns the first of all. */
    <T> List<T> list(BiFunction<AdminClient, Integer, List<T>> listing, Runnable inDoubt) {
        DirectoryPoll.Result poll = poll();
        List<List<T>> lists = new ArrayList<>();
        CliException trouble = CliException.of(ErrorCode.UNAVAILABLE, "no node answers");
        for (int node : Stream.concat(poll.agreeing().stream(), poll.answering().stream()).distinct().toList()) {
            try {
                List<T> list = listing.apply(calls, node);
                if (lists.contains(list)) {
                    return list;
                }
                lists.add(list);
            } catch (HawserException failure) {
                trouble = Admin.failedRead(failure);
            }
        }
        if (lists.isEmpty()) {
            throw trouble;
        }
        if (poll.answering().size() > 1 || !knownIsConfirmed) {
            inDoubt.run();
        }
        return lists.getFirst();
    }
}
