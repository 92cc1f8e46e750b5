package dev.hawser.engine.liveness;

import dev.hawser.engine.loop.Loop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Whether clients can reach this node and be served. Each node probes its own client port and those of its shard peers,
 * and tells each peer what it found. Clients' own word counts for nothing, and so does any single witness's.
 */
public final class ClientAccess {
    private static final int LEAST_WITNESSES = 2;

    private final Loop loop;
    private final Backoff backoff;
    private final Map<Integer, ProbeResult> found = new ConcurrentHashMap<>();
    private boolean unreachable;
    private volatile boolean standsAside;
    private long giveWayAt;

    ClientAccess(Loop loop) {
        this.loop = loop;
        backoff = new Backoff(loop.settings, loop.now());
    }

    /** From any thread. */
    public void probed(int node, ProbeResult result) {
        found.put(node, result);
    }

    public ProbeResult foundAt(int node) {
        return found.getOrDefault(node, ProbeResult.NONE);
    }

    /**
     * Takes the peers' recent heartbeats, and returns whether this node should give up its shards. If clients cannot
     * reach it, it first waits until the others would have said the same of themselves.
     */
    boolean review(@Nullable Heartbeat[] heartbeats) {
        int witnesses = 0;
        int silent = 0;
        for (int node = 0; node < heartbeats.length; node++) {
            Heartbeat heartbeat = heartbeats[node];
            ProbeResult result = node == loop.self()
                    ? foundAt(node)
                    : heartbeat == null ? ProbeResult.NONE : heartbeat.yourClientPort();
            witnesses += result == ProbeResult.NONE ? 0 : 1;
            silent += result == ProbeResult.SILENT ? 1 : 0;
        }
        unreachable = silent >= LEAST_WITNESSES && 2 * silent > witnesses;
        boolean failed = loop.takeFailedRequest();
        if (failed || !standsAside) {
            giveWayAt = loop.now() + (failed ? 0 : 3 * loop.settings.heartbeatMillis() * 1_000_000);
        }
        if (failed || unreachable) {
            backoff.startOrExtend(loop.now());
        }
        standsAside = backoff.isActive(loop.now());
        return standsAside && loop.now() - giveWayAt >= 0;
    }

    /** Whether peers should give this node no shards. From any thread. */
    boolean standsAside() {
        return standsAside;
    }

    /** Whether most witnesses get no answer from this node's client port. */
    public boolean isUnreachable() {
        return unreachable;
    }
}
