package dev.hawser.cli.cluster;

import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.node.config.SparePorts;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

    /** For a new local cluster. {@code asked} is its {@code --base-port}, if that was given. */
    static int chooseBase(@Nullable Integer asked, int nodes) {
        if (asked == null) {
            return firstBusy(USUAL_BASE, nodes).isEmpty() ? USUAL_BASE : freeBase(nodes);
        }
        int base = HawserCommand.requireRange("--base-port", asked, 1, LAST + 1 - nodes * PER_NODE);
        firstBusy(base, nodes).ifPresent(port -> {
            throw CliException.failed("port " + port + " is in use, and the cluster needs " + base + " to "
                    + (base + nodes * PER_NODE - 1) + "; choose another --base-port");
        });
        return base;
    }

    public static OptionalInt firstBusy(int base, int nodes) {
        return IntStream.range(base, base + nodes * PER_NODE).filter(port -> !SparePorts.isFree(port)).findFirst();
    }
}
