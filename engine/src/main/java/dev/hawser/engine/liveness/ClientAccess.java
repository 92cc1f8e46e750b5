package dev.hawser.engine.liveness;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Whether clients can reach this node. Each node probes its own client port and those of its shard peers, and tells
 * each peer what it found. Clients' own word counts for nothing, and so does any single witness's, unless it is the
 * only shard peer in reach. That one could stop the shards anyway, and this node's own probe may have met a twin.
 */
public final class ClientAccess {
    private static final int LEAST_WITNESSES = 2;

    private final int self;
    private final Map<Integer, ProbeResult> found = new ConcurrentHashMap<>();
    private final Set<Integer> twins = ConcurrentHashMap.newKeySet();
    private boolean unreachable;

    ClientAccess(int self) {
        this.self = self;
    }

    /** From any thread. */
    public void probed(int node, ProbeResult result) {
        found.put(node, result);
    }

    /** From any thread. */
    public void sawTwin(int node) {
        twins.add(node);
    }

    /** Whether the node has had a twin since the last call. From any thread. */
    public boolean takeTwin(int node) {
        return twins.remove(node);
    }

    ProbeResult foundAt(int node) {
        return found.getOrDefault(node, ProbeResult.NONE);
    }

    /** Takes the peers' recent heartbeats. Each shard peer that is reached is a witness, even before it has found anything. */
    void review(List<Heartbeat> heartbeats, long shardPeers) {
        List<ProbeResult> witnesses = Stream
                .concat(Stream.of(foundAt(self)), heartbeats.stream().map(Heartbeat::yourClientPort))
                .filter(result -> result != ProbeResult.NONE).toList();
        long silent = witnesses.stream().filter(result -> result == ProbeResult.SILENT).count();
        unreachable = shardPeers == 1
                ? heartbeats.stream().anyMatch(peer -> peer.yourClientPort() == ProbeResult.SILENT)
                : silent >= LEAST_WITNESSES && 2 * silent > Math.max(witnesses.size(), shardPeers + 1);
    }

    /** Whether most witnesses get no answer from this node's client port. */
    public boolean isUnreachable() {
        return unreachable;
    }
}
