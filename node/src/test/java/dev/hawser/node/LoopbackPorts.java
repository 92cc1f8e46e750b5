package dev.hawser.node;

import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.node.config.SparePorts;
import java.util.List;
import java.util.stream.IntStream;

/** Loopback addresses that no other test is given, in this process or another. */
public final class LoopbackPorts {
    private LoopbackPorts() {}

    public static String next() {
        return "127.0.0.1:" + SparePorts.reserve(1).orElseThrow();
    }

    public static List<NodeSpec> specs(int nodes) {
        return IntStream.rangeClosed(1, nodes).mapToObj(id -> new NodeSpec(id, "zone-" + id, next(), next(), next()))
                .toList();
    }
}
