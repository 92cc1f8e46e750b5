package dev.hawser.lab.torture.rig;

import dev.hawser.cli.cluster.Ports;
import dev.hawser.lab.torture.rig.Proxies.Order;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * TCP proxies in front of every port of every node. They run apart from the load ({@link Proxies}), because each pause of
 * its collector would cut every link: a fault that no history records. For the same reason those of the peer ports, which
 * make almost no garbage, run apart from those that clients' connections churn.
 *
 * <p>A node has one address for all its peers, yet a partition must know who is calling. So nodes advertise
 * {@code localhost}, and each node's JVM has a hosts file that maps that name to a loopback address of its own. The
 * address that a connection arrives at tells who made it. Clients arrive at 127.0.0.1, as node 0.
 */
public final class Network implements Closeable {
    /** How long bytes are held on their way from one node to another. It is asked once for each pair. */
    public interface Weather {
        long delayNanos(int from, int to);
    }

    public static final long CUT = Long.MAX_VALUE;
    static final String HOST = "localhost";

    private final int nodes;
    private final List<Process> proxies;

    /** For node ids up to {@code nodes}. The proxies listen just above those nodes' own ports. */
    Network(int nodes) throws IOException {
        this.nodes = nodes;
        proxies = List.of(start(true), start(false));
    }

    private Process start(boolean forPeers) throws IOException {
        return new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC", "-Xmn128m", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Xlog:disable", "-cp",
                System.getProperty("java.class.path"), Proxies.class.getName(), String.valueOf(nodes),
                String.valueOf(forPeers)).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    }

    static String addressSeenBy(int caller) {
        return caller == 0 ? "127.0.0.1" : "127.0.1." + caller;
    }

    int advertised(int port) {
        return port + nodes * Ports.PER_NODE;
    }

    void add(int node, int firstPort) throws IOException {
        ask(Order.ADD, node, firstPort);
    }

    void forget(int node) throws IOException {
        ask(Order.FORGET, node);
    }

    /** Sends whoever calls the node's client or HTTPS port to these ports instead, and breaks their connections. */
    public void divert(int node, int clientPort, int httpsPort) {
        tell(Order.DIVERT, node, clientPort, httpsPort);
    }

    void endDiversion(int node) {
        tell(Order.END_DIVERSION, node);
    }

    /** Until the network is healed, nothing passes to or from the node's client port. Its other ports are open. */
    public void blockClientPort(int node) {
        tell(Order.BLOCK_CLIENT_PORT, node);
    }

    /** Applies between nodes. Clients reach every node, as one on each side of a partition would. */
    public void set(Weather next) {
        tell(Order.DELAYS, IntStream.range(0, nodes * nodes)
                .mapToLong(pair -> next.delayNanos(pair / nodes + 1, pair % nodes + 1)).toArray());
    }

    /** Until the network is healed, each of the node's connections to its peers carries no more than this from it. */
    public void choke(int node, long bytesPerSecond) {
        tell(Order.CHOKE, node, bytesPerSecond);
    }

    /** Until the network is healed, connections that open from now on pass freely. */
    public void spareNewConnections() {
        tell(Order.SPARE_NEW_CONNECTIONS);
    }

    public void heal() {
        tell(Order.HEAL);
    }

    /** Breaks the open connections that these nodes are an end of. */
    public void reset(Set<Integer> ends) {
        tell(Order.RESET, ends.stream().mapToLong(node -> node).toArray());
    }

    /** The TLS records that peers have sent each other and that the proxies have yet to deliver. */
    public long heldRecords() {
        return tell(Order.HELD_RECORDS);
    }

    private long tell(Order order, long... numbers) {
        try {
            return ask(order, numbers);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the sum of the answers. */
    private synchronized long ask(Order order, long... numbers) throws IOException {
        String line = Arrays.stream(numbers).mapToObj(number -> " " + number)
                .collect(Collectors.joining("", order.name(), "\n"));
        long sum = 0;
        for (Process process : proxies) {
            process.outputWriter(StandardCharsets.UTF_8).append(line).flush();
            String answer = process.inputReader(StandardCharsets.UTF_8).readLine();
            if (answer == null || !answer.matches("[0-9]+")) {
                throw new IOException(answer == null ? "the proxies have stopped" : "the proxies failed: " + answer);
            }
            sum += Long.parseLong(answer);
        }
        return sum;
    }

    /** Returns once the ports are free. */
    @Override
    public void close() {
        proxies.forEach(process -> process.destroyForcibly().onExit().join());
    }
}
