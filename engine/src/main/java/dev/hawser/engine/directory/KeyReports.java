package dev.hawser.engine.directory;

import dev.hawser.engine.loop.Loop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Holds nodes' reports of new keys at the directory's leader, so that a rotation retires its old keys together. Each
 * retirement costs every shard of those nodes a configuration, and every replica an audit, however many keys it names.
 */
final class KeyReports {
    private final Loop loop;
    private final Map<Integer, byte[]> byNode = new TreeMap<>();
    private long newestAt;

    KeyReports(Loop loop) {
        this.loop = loop;
    }

    /** A node repeats its report each second, which prolongs nothing. */
    void add(int node, byte[] report) {
        if (byNode.put(node, report) == null) {
            newestAt = loop.now();
        }
    }

    /** Empty until every node that was issued a key has reported, or no other has for a while. */
    List<byte[]> takeDue(int most) {
        if (byNode.isEmpty() || (byNode.size() < most && loop.now() - newestAt < loop.timeouts.stragglers()
                && loop.directory.topology().members().stream()
                        .anyMatch(node -> node.newestRank() > node.keyFloor() && !byNode.containsKey(node.id())))) {
            return List.of();
        }
        return byNode.keySet().stream().limit(most).toList().stream().map(byNode::remove).toList();
    }
}
