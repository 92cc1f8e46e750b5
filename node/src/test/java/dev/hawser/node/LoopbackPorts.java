package dev.hawser.node;

import dev.hawser.directory.topology.NodeSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Free loopback addresses, from below the range that the kernel gives to outgoing connections. */
public final class LoopbackPorts {
    private static final int FIRST = 21_000;
    private static final int COUNT = 1000;
    /** Test runs on one machine start at different places. */
    private static final AtomicInteger NEXT = new AtomicInteger(ThreadLocalRandom.current().nextInt(COUNT));

    private LoopbackPorts() {}

    public static String next() {
        for (int tried = 0; tried < COUNT; tried++) {
            int port = FIRST + NEXT.getAndIncrement() % COUNT;
            if (isFree(port)) {
                return "127.0.0.1:" + port;
            }
        }
        throw new IllegalStateException("no free port from " + FIRST);
    }

    public static List<NodeSpec> specs(int nodes) {
        return IntStream.rangeClosed(1, nodes).mapToObj(id -> new NodeSpec(id, "zone-" + id, next(), next(), next()))
                .toList();
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (BindException busy) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
