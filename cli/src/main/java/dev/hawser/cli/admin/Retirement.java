package dev.hawser.cli.admin;

import dev.hawser.admin.Names;
import dev.hawser.api.Lease;
import dev.hawser.directory.topology.StaleMajorities;
import dev.hawser.directory.topology.Topology;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Waits until nobody can believe keys that the directory has retired: first until they can be part of no
 * majority, and then until the leases that were given before have run out.
 */
final class Retirement {
    private final Spread spread;
    private final StaleMajorities majorities;
    private @Nullable Deadline leases;

    /** For the retirement that the directory holds at {@code index}. {@code cutOff} are the nodes that it leaves no key. */
    Retirement(Admin admin, Topology topology, long index, Set<Integer> retired, Set<Integer> cutOff) {
        spread = new Spread(admin, topology, index, cutOff);
        majorities = StaleMajorities.believingKeys(topology, retired);
    }

    /** The first wait. The second starts to run when this succeeds, so call it before other waits. */
    void confirm() throws InterruptedException {
        if (leases == null
                && spread.await(unheard -> majorities.among(unheard).isEmpty(), new Deadline(Spread.PATIENCE))) {
            leases = Spread.expiryOf(Lease.OUTLAST_MILLIS);
        }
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
        return majorities.among(spread.unheard());
    }

    static String whyIncomplete(Set<Integer> awaited, String command) {
        return "Not complete: a retired key may still be believed, because " + Names.nodes(awaited)
                + " did not confirm the retirement. Start, reconnect, enrol or remove them, then run `" + command
                + "`.";
    }
}
