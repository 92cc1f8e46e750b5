package dev.hawser.engine.replicas;

import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.liveness.Heartbeat;
import dev.hawser.engine.loop.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Whether this node's directory follows its peers'. While orders keep coming some peer is always ahead, so it is enough to
 * have reached what each had a moment ago. Only heartbeats from after the first {@link #review} count for that.
 */
final class DirectoryChase {
    private record Seen(Heartbeat heartbeat, long at) {}

    private final Loop loop;
    private final FailureDetector failureDetector;
    /** By peer: the heartbeat whose directory is to be reached next, and the last that was. */
    private final Map<Integer, Seen> sought = new HashMap<>();
    private final Map<Integer, Seen> reached = new HashMap<>();

    DirectoryChase(Loop loop, FailureDetector failureDetector) {
        this.loop = loop;
        this.failureDetector = failureDetector;
    }

    void review() {
        List<Integer> peers = failureDetector.peers(_ -> true);
        for (int node : peers) {
            Seen now = new Seen(Objects.requireNonNull(failureDetector.of(node)), loop.now());
            Seen goal = sought.get(node);
            if (goal == null || goal.heartbeat.boot() != now.heartbeat.boot()) {
                sought.put(node, now);
            } else if (failureDetector.holdsDirectoryOf(goal.heartbeat)) {
                reached.put(node, goal);
                sought.put(node, now);
            }
        }
    }

    boolean followsAll() {
        return failureDetector.peers(heartbeat -> !failureDetector.holdsDirectoryOf(heartbeat)).stream()
                .allMatch(this::isJustAhead);
    }

    private boolean isJustAhead(int node) {
        Heartbeat heartbeat = Objects.requireNonNull(failureDetector.of(node));
        Seen last = reached.get(node);
        return last != null && last.heartbeat.boot() == heartbeat.boot()
                && heartbeat.directoryVersion() > loop.directory.version()
                && loop.now() - last.at < loop.timeouts.request();
    }
}
