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
    private final FailureDetector failureDetector;
    private Signers covered;
    private @Nullable LogPosition next;

    Pinner(Loop loop, FailureDetector failureDetector) {
        this.loop = loop;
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

    boolean isStored(long index) {
        List<Integer> holders = failureDetector
                .peers(heartbeat -> heartbeat.directoryVersion() >= index
                        && failureDetector.holdsDirectoryOf(heartbeat));
        return failureDetector.hasSyncedDirectory(loop.self(), index)
                && 2 * holders.size() > failureDetector.peers(_ -> true).size();
    }
}
