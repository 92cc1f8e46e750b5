package dev.hawser.node.config;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Reserves loopback TCP ports for local clusters and tests.
 * <p>
 * A port that is free now may be taken before a node binds it, or while the node restarts. So a process reserves each
 * port by holding the UDP port of the same number, which the kernel gives to one process at a time and frees when that
 * process ends. A reservation lasts until then, or until the process has reserved {@value #KEPT} later ports.
 */
public final class SparePorts {
    /** Below the range that systems use for outgoing connections. */
    private static final int FIRST = 10_000;
    private static final int COUNT = 6_000;
    private static final int KEPT = 1024;

    private static final Deque<DatagramSocket> HELD = new ArrayDeque<>();
    private static int next = ThreadLocalRandom.current().nextInt(COUNT);

    private SparePorts() {}

    /** Returns the first of so many consecutive free ports, or nothing if there is no such run. */
    public static synchronized OptionalInt reserve(int count) {
        while (HELD.size() > KEPT) {
            HELD.removeFirst().close();
        }
        List<DatagramSocket> run = new ArrayList<>();
        for (int tried = 0; tried < COUNT + count; tried++) {
            if (next == 0) {
                release(run);
            }
            int port = FIRST + next;
            next = (next + 1) % COUNT;
            if (!hold(port, run) || !isFree(port)) {
                release(run);
            } else if (run.size() == count) {
                HELD.addAll(run);
                return OptionalInt.of(port - count + 1);
            }
        }
        release(run);
        return OptionalInt.empty();
    }

    /** Whether a server could listen on this loopback port now. */
    public static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException busy) {
            return false;
        }
    }

    private static boolean hold(int port, List<DatagramSocket> run) {
        try {
            return run.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        } catch (SocketException reserved) {
            return false;
        }
    }

    private static void release(List<DatagramSocket> run) {
        run.forEach(DatagramSocket::close);
        run.clear();
    }
}
