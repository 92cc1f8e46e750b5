package dev.hawser.engine.directory;

import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the directory's {@linkplain Directory#pin pin} past each change of who may sign for it. The pin outlives the data
 * folder, so it goes only where peers could lead an emptied node: to a position that most of them have stored.
 */
final class Pinner {
    private record Signers(List<NodeEntry> nodes, int generation) {
        static Signers of(Topology topology) {
            return new Signers(topology.nodes(), topology.placement(Shards.DIRECTORY).settled());
        }
    }

    private final Loop loop;
    private final String unreached;
    private final FailureDetector failureDetector;
    private Signers covered;
    private @Nullable LogPosition next;
    private long nearest;
    private long nearedAt;
    private boolean alarmed;

    Pinner(Loop loop, FailureDetector failureDetector) {
        this.loop = loop;
        nearedAt = loop.now();
        unreached = "this node's bundle knows more of the directory than its peers have. If you have put back every data folder,"
                + " run `hawser node vouch --accept-loss --put-back`. If only this node missed a recovery, run that with "
                + loop.self() + " in place of `--put-back`";
        this.failureDetector = failureDetector;
        covered = Signers.of(loop.directory.genesis().topology());
    }

    void tick() {
        Directory directory = loop.directory;
        // A node whose straight upgrade is refused must go back, and a release of the first level refuses a pin.
        if (next == null && directory.level() >= Build.SECOND_LEVEL && directory.hasReachedPin()) {
            Signers now = Signers.of(directory.topology());
            next = now.equals(covered) ? null : directory.position();
            covered = now;
        }
        if (next != null && isStored(next.index())) {
            directory.pin(next);
            next = null;
            loop.platform.directoryChanged();
        }
    }

    /** Call it at each tick, with how far the way to the pin is known. */
    void watch(long reached) {
        boolean waits = !loop.directory.hasReachedPin() && reached <= nearest
                && !failureDetector.peers(_ -> true).isEmpty();
        nearest = Math.max(nearest, reached);
        nearedAt = waits ? nearedAt : loop.now();
        boolean stuck = loop.now() - nearedAt > 2 * loop.timeouts.stragglers();
        if (stuck && !alarmed) {
            loop.alarm(unreached);
        } else if (alarmed && !stuck) {
            loop.mended(unreached);
        }
        alarmed = stuck;
    }

    boolean isStored(long index) {
        List<Integer> holders = failureDetector
                .peers(heartbeat -> heartbeat.directoryVersion() >= index
                        && failureDetector.holdsDirectoryOf(heartbeat));
        return failureDetector.hasSyncedDirectory(loop.self(), index)
                && 2 * holders.size() > failureDetector.peers(_ -> true).size();
    }
}
