package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.Spread;
import dev.hawser.api.Lease;
import dev.hawser.directory.topology.StaleMajorities;
import dev.hawser.directory.topology.Topology;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Waits until nobody can believe keys that the directory has retired: first until they can be part of no
 * majority, and then until the leases that were given before have run out.
 */
final class Retirement {
    private final Admin admin;
    private final Set<Integer> retired;
    private final Spread spread;
    private final StaleMajorities majorities;
    /** Unheard members of shards whose logs still honour the keys. One could be elected with entries that those sealed. */
    private Set<Integer> electable = Set.of();
    private @Nullable Deadline leases;

    /** For the retirement that the directory holds at {@code index}. {@code cutOff} are the nodes that it leaves no key. */
    Retirement(Admin admin, Topology topology, long index, Set<Integer> retired, Set<Integer> cutOff) {
        this.admin = admin;
        this.retired = retired;
        spread = new Spread(admin.evidence(),
                StaleMajorities.audience(topology).stream().filter(node -> !cutOff.contains(node)).toList(), index);
        majorities = StaleMajorities.believingKeys(topology, retired);
    }

    /** The first wait. The second starts to run when this succeeds, so call it before other waits. */
    void confirm() throws InterruptedException {
        Deadline deadline = new Deadline(Spread.PATIENCE);
        if (leases == null && spread.await(unheard -> majorities.among(unheard).isEmpty(), deadline)
                && awaitLogs(deadline)) {
            leases = Spread.expiryOf(Lease.OUTLAST_MILLIS);
        }
    }

    private boolean awaitLogs(Deadline deadline) throws InterruptedException {
        if (spread.unheard().isEmpty()) {
            electable = Set.of();
            return true;
        }
        do {
            ClusterStatus status = admin.status();
            Set<Integer> members = status.shardsHonouringOldKeys(retired::contains).stream()
                    .flatMap(shard -> status.shard(shard).members().stream()).collect(Collectors.toSet());
            if (!Collections.disjoint(spread.unheard(), members)) {
                // The first wait did not stay for nodes that were only slower than the rest.
                spread.await(unheard -> Collections.disjoint(unheard, members), new Deadline(Duration.ZERO));
            }
            electable = spread.unheard().stream().filter(members::contains)
                    .collect(Collectors.toCollection(TreeSet::new));
        } while (!electable.isEmpty() && deadline.pause());
        return electable.isEmpty();
    }

    /** Does what is left of the second wait, and returns whether the retirement is complete. */
    boolean complete() throws InterruptedException {
        if (leases != null) {
            leases.sleepOut();
        }
        return leases != null;
    }

    /** The nodes that keep it from being confirmed. */
    Set<Integer> awaited() {
        Set<Integer> awaited = majorities.among(spread.unheard());
        return awaited.isEmpty() ? electable : awaited;
    }

    static String whyIncomplete(Set<Integer> awaited, String command) {
        return "Not complete: a retired key may still be believed, because " + Names.nodes(awaited)
                + " did not confirm the retirement. Start, reconnect, enrol or remove them, then run `" + command
                + "`.";
    }
}
