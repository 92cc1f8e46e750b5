package dev.hawser.lab.torture.rig;

import dev.hawser.cli.cluster.Ports;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** A process that carries either a {@link Network}'s peer ports or its others. It takes one order a line, and ends with its input. */
final class Proxies implements Closeable {
    /** On its line, each is followed by the arguments of the {@link Network} method that sends it. */
    enum Order {
        ADD, FORGET, DIVERT, END_DIVERSION, BLOCK_CLIENT_PORT, DELAYS, CHOKE, SPARE_NEW_CONNECTIONS, HEAL, RESET, HELD_RECORDS
    }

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
    /** In bytes a second, by sender. */
    private final Map<Integer, Long> chokes = new ConcurrentHashMap<>();
    private final int portOffset;
    private final int nodes;
    private final boolean forPeers;
    /** In nanoseconds: a row for each sender, from node 1 on. Empty if there are none. */
    private volatile long[] delays = {};
    private volatile long weatherSparesAfter = Long.MAX_VALUE;

    private Proxies(int nodes, boolean forPeers) {
        this.forPeers = forPeers;
        this.nodes = nodes;
        portOffset = nodes * Ports.PER_NODE;
    }

    /** Takes the highest node id, and whether it is for peers. Each order is answered with a number, or with why it failed. */
    public static void main(String[] args) throws IOException {
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        try (Proxies proxies = new Proxies(Integer.parseInt(args[0]), Boolean.parseBoolean(args[1]))) {
            for (String line; (line = in.readLine()) != null;) {
                String[] words = line.split(" ", -1);
                try {
                    System.out.println(proxies.obey(Order.valueOf(words[0]),
                            Arrays.stream(words).skip(1).mapToLong(Long::parseLong).toArray()));
                } catch (IOException e) {
                    System.out.println(e);
                }
            }
        }
    }

    private long obey(Order order, long[] numbers) throws IOException {
        int node = numbers.length == 0 ? 0 : (int) numbers[0];
        switch (order) {
            case ADD -> add(node, (int) numbers[1]);
            case FORGET -> forget(node);
            case DIVERT -> divert(node, (int) numbers[1], (int) numbers[2]);
            case END_DIVERSION -> diversions.keySet().removeAll(Set.of(portOf(node, CLIENT), portOf(node, HTTPS)));
            case BLOCK_CLIENT_PORT -> blockedPorts.add(portOf(node, CLIENT));
            case DELAYS -> delays = numbers;
            case CHOKE -> chokes.put(node, numbers[1]);
            case SPARE_NEW_CONNECTIONS -> weatherSparesAfter = System.nanoTime();
            case HEAL -> heal();
            case RESET -> pipes.stream().filter(pipe -> Arrays.stream(numbers).anyMatch(each -> each == pipe.from))
                    .forEach(Pipe::reset);
            case HELD_RECORDS -> {
                return pipes.stream().filter(pipe -> pipe.betweenPeers).mapToLong(pipe -> pipe.heldRecords.get()).sum();
            }
        }
        return 0;
    }

    private void add(int node, int firstPort) throws IOException {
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
        if (forPeers != (port == PEER)) {
            return;
        }
        ServerSocket socket = new ServerSocket(firstPort + port + portOffset, BACKLOG,
                InetAddress.ofLiteral(Network.addressSeenBy(caller)));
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
        pipe.run(this::delayNanos, () -> bytesPerSecond(pipe));
        pipes.remove(pipe);
    }

    private long bytesPerSecond(Pipe pipe) {
        return pipe.betweenPeers ? chokes.getOrDefault(pipe.from, 0L) : 0;
    }

    private long delayNanos(Pipe pipe) {
        if (blockedPorts.contains(pipe.port)) {
            return Network.CUT;
        } else if (bytesPerSecond(pipe) > 0) {
            return 1; // Only what is held is paced.
        }
        long[] now = delays;
        return now.length == 0 || pipe.from == 0 || pipe.to == 0 || pipe.from == pipe.to
                || pipe.openedAt > weatherSparesAfter ? 0 : now[(pipe.from - 1) * nodes + pipe.to - 1];
    }

    private void divert(int node, int clientPort, int httpsPort) {
        Map<Integer, Integer> ports = Map.of(portOf(node, CLIENT), clientPort, portOf(node, HTTPS), httpsPort);
        diversions.putAll(ports);
        pipes.stream().filter(pipe -> ports.containsKey(pipe.port)).forEach(Pipe::reset);
    }

    private int portOf(int node, int kind) {
        return Objects.requireNonNull(firstPorts.get(node)) + kind;
    }

    private void heal() {
        delays = new long[0];
        weatherSparesAfter = Long.MAX_VALUE;
        blockedPorts.clear();
        chokes.clear();
    }

    private void forget(int node) throws IOException {
        firstPorts.remove(node);
        for (Listener listener : listeners) {
            if (listener.caller() == node || listener.node() == node) {
                listener.socket().close();
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (Listener listener : listeners) {
            listener.socket().close();
        }
        pipes.forEach(Pipe::reset);
    }
}
