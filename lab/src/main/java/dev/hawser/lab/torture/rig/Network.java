package dev.hawser.lab.torture.rig;

import dev.hawser.cli.cluster.Ports;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * TCP proxies in front of every port of every node.
 *
 * <p>A node has one address for all its peers, yet a partition must know who is calling. So nodes advertise
 * {@code localhost}, and each node's JVM has a hosts file that maps that name to a loopback address of its own. The
 * address that a connection arrives at tells who made it. Clients arrive at 127.0.0.1, as node 0.
 */
public final class Network implements Closeable {
    /** How long bytes are held on their way from one node to another. */
    public interface Weather {
        long delayNanos(int from, int to);
    }

    public static final long CUT = Long.MAX_VALUE;
    static final String HOST = "localhost";
    private static final int BACKLOG = 512;
    /** A node's ports, counted from its first. */
    private static final int PEER = 0;
    private static final int CLIENT = 1;
    private static final int HTTPS = 2;

    private record Listener(int caller, int node, ServerSocket socket) {}

    private final Set<Pipe> pipes = ConcurrentHashMap.newKeySet();
    private final List<Listener> listeners = new ArrayList<>();
    private final Map<Integer, Integer> firstPorts = new TreeMap<>();
    /** Where connections to a node's port go instead, by that port. */
    private final Map<Integer, Integer> diversions = new ConcurrentHashMap<>();
    private final Set<Integer> blockedPorts = ConcurrentHashMap.newKeySet();
    private final int portOffset;
    private volatile Weather weather = (_, _) -> 0;
    private volatile long weatherSparesAfter = Long.MAX_VALUE;

    /** Each proxy listens {@code portOffset} above the port that it stands for. */
    Network(int portOffset) {
        this.portOffset = portOffset;
    }

    static String addressSeenBy(int caller) {
        return caller == 0 ? "127.0.0.1" : "127.0.1." + caller;
    }

    int advertised(int port) {
        return port + portOffset;
    }

    synchronized void add(int node, int firstPort) throws IOException {
        for (int port = 0; port < Ports.PER_NODE; port++) {
            listen(0, node, firstPort, port);
        }
        firstPorts.put(node, firstPort);
        for (Map.Entry<Integer, Integer> other : firstPorts.entrySet()) {
            // Nodes use each other's peer and client ports.
            for (int port = 0; port <= CLIENT; port++) {
                listen(node, other.getKey(), other.getValue(), port);
                if (other.getKey() != node) {
                    listen(other.getKey(), node, firstPort, port);
                }
            }
        }
    }

    private void listen(int caller, int node, int firstPort, int port) throws IOException {
        ServerSocket socket = new ServerSocket(advertised(firstPort + port), BACKLOG,
                InetAddress.ofLiteral(addressSeenBy(caller)));
        listeners.add(new Listener(caller, node, socket));
        Pipe.start(port == PEER, () -> {
            try {
                while (true) {
                    Socket accepted = socket.accept();
                    Pipe.start(port == PEER, () -> relay(accepted, caller, node, firstPort, port));
                }
            } catch (IOException closed) {
                // The node is gone for good, or the run is over.
            }
        });
    }

    private void relay(Socket accepted, int caller, int node, int firstPort, int kind) {
        int port = firstPort + kind;
        try (accepted;
                Socket dialled = new Socket(InetAddress.getLoopbackAddress(), diversions.getOrDefault(port, port))) {
            accepted.setTcpNoDelay(true);
            dialled.setTcpNoDelay(true);
            Thread back = Pipe.start(kind == PEER,
                    () -> run(new Pipe(node, caller, port, kind == PEER, dialled, accepted)));
            run(new Pipe(caller, node, port, kind == PEER, accepted, dialled));
            back.join();
        } catch (IOException | InterruptedException nodeIsDown) {
            // Closing tells the caller so.
        }
    }

    private void run(Pipe pipe) {
        pipes.add(pipe);
        pipe.run(this::delayNanos);
        pipes.remove(pipe);
    }

    private long delayNanos(Pipe pipe) {
        if (blockedPorts.contains(pipe.port)) {
            return CUT;
        }
        return pipe.from == 0 || pipe.to == 0 || pipe.from == pipe.to || pipe.openedAt > weatherSparesAfter
                ? 0
                : weather.delayNanos(pipe.from, pipe.to);
    }

    /** Sends whoever calls the node's client or HTTPS port to these ports instead, and breaks their connections. */
    public synchronized void divert(int node, int clientPort, int httpsPort) {
        Map<Integer, Integer> ports = Map.of(portOf(node, CLIENT), clientPort, portOf(node, HTTPS), httpsPort);
        diversions.putAll(ports);
        pipes.stream().filter(pipe -> ports.containsKey(pipe.port)).forEach(Pipe::reset);
    }

    synchronized void endDiversion(int node) {
        diversions.remove(portOf(node, CLIENT));
        diversions.remove(portOf(node, HTTPS));
    }

    /** Until the network is healed, nothing passes to or from the node's client port. Its other ports are open. */
    public synchronized void blockClientPort(int node) {
        blockedPorts.add(portOf(node, CLIENT));
    }

    private int portOf(int node, int kind) {
        return Objects.requireNonNull(firstPorts.get(node)) + kind;
    }

    /** Applies between nodes. Clients reach every node, as one on each side of a partition would. */
    public void set(Weather next) {
        weather = next;
    }

    /** Until the network is healed, connections that open from now on pass freely. */
    public void spareNewConnections() {
        weatherSparesAfter = System.nanoTime();
    }

    public void heal() {
        weather = (_, _) -> 0;
        weatherSparesAfter = Long.MAX_VALUE;
        blockedPorts.clear();
    }

    /** Breaks the open connections that these nodes are an end of. */
    public void reset(Set<Integer> nodes) {
        pipes.stream().filter(pipe -> nodes.contains(pipe.from)).forEach(Pipe::reset);
    }

    /** The TLS records that peers have sent each other and that the proxies have yet to deliver. */
    public long heldRecords() {
        return pipes.stream().filter(pipe -> pipe.betweenPeers).mapToLong(pipe -> pipe.heldRecords.get()).sum();
    }

    synchronized void forget(int node) throws IOException {
        firstPorts.remove(node);
        for (Listener listener : listeners) {
            if (listener.caller() == node || listener.node() == node) {
                listener.socket().close();
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        for (Listener listener : listeners) {
            listener.socket().close();
        }
        pipes.forEach(Pipe::reset);
    }
}
