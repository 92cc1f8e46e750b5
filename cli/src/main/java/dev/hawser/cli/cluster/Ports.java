package dev.hawser.cli.cluster;

import dev.hawser.cli.support.CliException;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.node.config.SparePorts;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** A node's three ports are consecutive: peer, client, HTTPS. */
public final class Ports {
    public static final int PER_NODE = 3;
    public static final int USUAL_BASE = 7400;
    static final int LAST = 65535;

    private Ports() {}

    public static NodeSpec node(int id, String zone, String host, int firstPort) {
        return new NodeSpec(id, zone, host + ":" + firstPort, host + ":" + (firstPort + 1),
                host + ":" + (firstPort + 2));
    }

    /** Reserves enough consecutive loopback ports for so many nodes, and returns the first. */
    public static int freeBase(int nodes) {
        return SparePorts.reserve(nodes * PER_NODE)
                .orElseThrow(() -> CliException.failed("found no " + nodes * PER_NODE + " free ports in a row"));
    }

    public static OptionalInt firstBusy(int base, int nodes) {
        return IntStream.range(base, base + nodes * PER_NODE).filter(port -> !SparePorts.isFree(port)).findFirst();
    }
}
