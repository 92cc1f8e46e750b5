package dev.hawser.node.links;

import dev.hawser.node.LoopbackPorts;
import dev.hawser.transport.Addresses;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Passes connections on, and can make one of them half-open: its bytes vanish, and neither end sees a close. */
final class SwallowingProxy implements AutoCloseable {
    final String address = LoopbackPorts.next();

    private final ServerSocket server = new ServerSocket();
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final Set<Integer> swallowed = ConcurrentHashMap.newKeySet();

    SwallowingProxy(String target) throws IOException {
        server.bind(Addresses.resolve(address));
        run(() -> {
            for (int number = 0; !server.isClosed(); number++) {
                Socket near = server.accept();
                Socket far = new Socket();
                sockets.addAll(List.of(near, far));
                far.connect(Addresses.resolve(target));
                pipe(number, near, far);
                pipe(number, far, near);
            }
        });
    }

    /** Connections count from 0, in the order made. */
    void swallow(int connection) {
        swallowed.add(connection);
    }

    private void pipe(int number, Socket from, Socket to) {
        run(() -> {
            byte[] buffer = new byte[8192];
            for (int read; (read = from.getInputStream().read(buffer)) > 0;) {
                if (!swallowed.contains(number)) {
                    to.getOutputStream().write(buffer, 0, read);
                }
            }
            if (!swallowed.contains(number)) {
                to.close();
            }
        });
    }

    private interface Task {
        void run() throws IOException;
    }

    private static void run(Task task) {
        Thread.startVirtualThread(() -> {
            try {
                task.run();
            } catch (IOException socketClosed) {
                // That is how each task ends.
            }
        });
    }

    @Override
    public void close() throws IOException {
        server.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
