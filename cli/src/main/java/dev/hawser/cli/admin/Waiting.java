package dev.hawser.cli.admin;

import dev.hawser.admin.Deadline;
import dev.hawser.admin.DirectoryView;
import dev.hawser.admin.Names;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.HawserException;
import dev.hawser.directory.topology.Placement;
import dev.hawser.protocol.Shards;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of a command whose order goes on in the cluster, whether or not the command waits for it. */
final class Waiting {
    @Option(names = "--no-wait", description = "Return once the order is committed.")
    boolean noWait;

    @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "600", description = "Stop waiting after this long (default: ${DEFAULT-VALUE}). The work goes on.")
    int seconds;

    interface Look<T> {
        T get() throws InterruptedException;
    }

    Deadline deadline() {
        return new Deadline(Duration.ofSeconds(noWait ? 0 : seconds));
    }

    /** Looks at the cluster for a loop that waits, which an outage shorter than the wait must not end. */
    static <T> T outlast(Deadline deadline, Look<T> look) throws InterruptedException {
        while (true) {
            try {
                return look.get();
            } catch (CliException failure) {
                if (!failure.isPassing() || !deadline.pause()) {
                    throw failure;
                }
            } catch (HawserException failure) {
                if (!failure.code().isPassing() || !deadline.pause()) {
                    throw failure;
                }
            }
        }
    }

    /** Waits until the generations that were ordered at {@code index} or before have taken over these shards. */
    void forMoves(Admin admin, long index, Collection<Integer> shards, Terminal terminal) throws InterruptedException {
        Deadline deadline = deadline();
        while (!noWait) {
            DirectoryView view = outlast(deadline, admin::directory);
            List<Integer> left = shards.stream()
                    .filter(shard -> view.version() < index || awaits(view.topology().placement(shard), index))
                    .toList();
            if (left.isEmpty() && shards.contains(Shards.DIRECTORY)
                    && !outlast(deadline, admin::status).backfilling().isEmpty()) {
                // Its history moves too, or those who left could not be removed.
                left = List.of(Shards.DIRECTORY);
            }
            if (left.isEmpty()) {
                if (shards.contains(Shards.DIRECTORY)) {
                    ProfileFile.refreshRetirements(admin.secrets().profile(), admin, terminal);
                }
                return;
            }
            terminal.progress("moved " + (shards.size() - left.size()) + " of " + Names.count(shards.size(), "shard"));
            if (!deadline.pause()) {
                throw CliException.failed("still moving " + Names.shards(left) + " after " + seconds
                        + " s; the move goes on, and `hawser status` says what it waits for");
            }
        }
    }

    private static boolean awaits(Placement placement, long index) {
        return placement.moving() && placement.generations().get(placement.settled() + 1).orderedAt() <= index;
    }
}
