package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Sparing;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An order that follows from a look at the cluster, and holds only if no other has changed the nodes, keys or shards
 * since. If one has, it looks and decides again.
 *
 * @param status the look that counted
 * @param index of the order, or 0 if that look called for none
 */
record Judgement<C extends Change>(ClusterStatus status, List<C> changes, long index) {
    private static final int MOST_LOOKS = 8;

    interface Decider<C> {
        List<C> changes(ClusterStatus status) throws InterruptedException;
    }
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    static <C extends Change> Judgement<C> order(Admin admin, Decider<C> decide)
            throws InterruptedException {
        return order(admin, admin::status, decide);
    }

    /** A look that gives members which are about to count a few seconds to do so. */
    static ClusterStatus patientLook(Admin admin, Function<ClusterStatus, Sparing> sparing)
            throws InterruptedException {
        return lookWhile(admin, status -> sparing.apply(status).mayPass());
    }

    /** The same for any obstacle that may pass. */
    static ClusterStatus lookWhile(Admin admin, Predicate<ClusterStatus> mayPass) throws InterruptedException {
        return lookWhile(admin::status, mayPass);
    }

    /** For a check that refuses at once, unless a member trails, as any does now and then under load. */
    static ClusterStatus lookPastLag(Waiting.Look<ClusterStatus> look, Function<ClusterStatus, Sparing> sparing)
            throws InterruptedException {
        return lookWhile(look, status -> !status.trailingNodes().isEmpty() && sparing.apply(status).mayPass());
    }

    private static ClusterStatus lookWhile(Waiting.Look<ClusterStatus> look, Predicate<ClusterStatus> mayPass)
            throws InterruptedException {
        Deadline deadline = new Deadline(PATIENCE);
        ClusterStatus status = look.get();
        while (mayPass.test(status) && deadline.pause()) {
            status = look.get().after(status);
        }
        return status;
    }

    /** {@code decide} refuses by throwing. */
    static <C extends Change> Judgement<C> order(Admin admin, Waiting.Look<ClusterStatus> look,
            Decider<C> decide) throws InterruptedException {
        for (int looks = 1;; looks++) {
            ClusterStatus status = look.get();
            List<C> changes = decide.changes(status);
            if (changes.isEmpty()) {
                return new Judgement<>(status, changes, 0);
            }
            Change premise = new Change.Premise(status.topology().asOrdered());
            // Below the third level the directory checks no premise, so it is checked here, as late as can be.
            boolean named = status.level() >= Build.THIRD_LEVEL;
            String refusal = "other orders keep changing the nodes, keys or shards; run the command again";
            if (named || holds(admin, premise)) {
                Outcome outcome = admin.submit(Admin.draft(
                        named ? Stream.<Change>concat(Stream.of(premise), changes.stream()).toList() : changes));
                if (outcome.refusal() == null) {
                    return new Judgement<>(status, changes, outcome.index());
                }
                refusal = outcome.refusal();
            }
            if (looks == MOST_LOOKS || holds(admin, premise)) {
                throw CliException.failed(refusal);
            }
        }
    }

    private static boolean holds(Admin admin, Change premise) {
        return premise.equals(new Change.Premise(admin.directory().topology().asOrdered()));
    }
}
