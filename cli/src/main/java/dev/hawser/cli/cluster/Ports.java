package dev.hawser.cli.cluster;

import dev.hawser.cli.support.CliException;
import dev.hawser.directory.topology.NodeSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** A node's three ports are consecutive: peer, client, HTTPS. */
public final class Ports {
    public static final int PER_NODE = 3;
    public static final int USUAL_BASE = 7400;
    static final int LAST = 65535;
    /** Below the range that systems use for outgoing connections. */
    private static final int FIRST_SPARE = 10_000;
    private static final int LAST_SPARE = 20_000;

    private Ports() {}

    public static NodeSpec node(int id, String zone, String host, int firstPort) {
        return new NodeSpec(id, zone, host + ":" + firstPort, host + ":" + (firstPort + 1),
                host + ":" + (firstPort + 2));
    }

    /** The start of enough free loopback ports for so many nodes. */
    public static int freeBase(int nodes) {
        return ThreadLocalRandom.current().ints(100, FIRST_SPARE, LAST_SPARE)
                .filter(base -> firstBusy(base, nodes).isEmpty()).findFirst()
                .orElseThrow(() -> CliException.failed("found no " + nodes * PER_NODE + " free ports in a row"));
    }

    public static OptionalInt firstBusy(int base, int nodes) {
        return IntStream.range(base, base + nodes * PER_NODE).filter(port -> !isFree(port)).findFirst();
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException busy) {
            return false;
        }
    }
}
