package dev.hawser.node.peers;

import dev.hawser.node.LoopbackPorts;
import dev.hawser.transport.Addresses;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Passes connections on, and can make one of them half-open: its bytes vanish, and neither end sees a close. */
public final class SwallowingProxy implements AutoCloseable {
    final String address;

    private final ServerSocket server = new ServerSocket();
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final Set<Integer> swallowed = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService delivery = Executors.newSingleThreadScheduledExecutor();
    private volatile boolean swallowsAll;

    SwallowingProxy(String target, long lateMillis) throws IOException {
        this(LoopbackPorts.next(), target, lateMillis);
    }

    /** The target hears everything {@code lateMillis} late. */
    public SwallowingProxy(String address, String target, long lateMillis) throws IOException {
        this.address = address;
        server.bind(Addresses.resolve(address));
        run(() -> {
            for (int number = 0; !server.isClosed(); number++) {
                Socket near = server.accept();
                Socket far = new Socket();
                sockets.addAll(List.of(near, far));
                far.connect(Addresses.resolve(target));
                pipe(number, near, far, lateMillis);
                pipe(number, far, near, 0);
            }
        });
    }

    /** Connections count from 0, in the order made. */
    void swallow(int connection) {
        swallowed.add(connection);
    }

    public void swallowAll() {
        swallowsAll = true;
    }

    private void pipe(int number, Socket from, Socket to, long lateMillis) {
        run(() -> {
            byte[] buffer = new byte[8192];
            for (int read; (read = from.getInputStream().read(buffer)) > 0;) {
                if (!swallowsAll && !swallowed.contains(number)) {
                    byte[] bytes = Arrays.copyOf(buffer, read);
                    after(lateMillis, () -> to.getOutputStream().write(bytes));
                }
            }
            if (!swallowed.contains(number)) {
                after(lateMillis, to::close);
            }
        });
    }

    private interface Task {
        void run() throws IOException;
    }

    private void after(long millis, Task task) {
        delivery.schedule(() -> untilClosed(task), millis, TimeUnit.MILLISECONDS);
    }

    private static void run(Task task) {
        Thread.startVirtualThread(() -> untilClosed(task));
    }

    private static void untilClosed(Task task) {
        try {
            task.run();
        } catch (IOException | RejectedExecutionException closed) {
            // That is how each task ends.
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
        delivery.shutdownNow();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
