package dev.hawser.lab.attack;

import dev.hawser.transport.Addresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sends 2 KB of noise on each of many connections, without waiting for an answer: {@code Garbage noise|handshakes
 * VOLLEYS...} A handshake's noise starts as TLS does.
 */
final class Garbage implements Volleys.Sender {
    private static final int NOISE_BYTES = 2048;
    /** A connection stays open until so many more have been made, which gives the node time to read it. */
    private static final int OPEN_CONNECTIONS = 1000;
    /** The header of a TLS handshake record that the rest of the noise fills. */
    private static final byte[] TLS_HEADER = {22, 3, 1, (NOISE_BYTES - 5) >> 8, (byte) (NOISE_BYTES - 5)};

    private final InetSocketAddress address;
    private final Queue<SocketChannel> open = new ArrayDeque<>();
    private final byte[] noise = new byte[NOISE_BYTES];
    private final boolean handshakes;

    private Garbage(String target, boolean handshakes) {
        this.handshakes = handshakes;
        address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), Addresses.parse(target).getPort());
    }

    public static void main(String[] args) throws InterruptedException {
        Volleys volleys = Volleys.parse(List.of(args).subList(1, args.length));
        System.out.println(volleys.fire(target -> new Garbage(target, args[0].equals("handshakes"))));
    }

    @Override
    public boolean send() {
        ThreadLocalRandom.current().nextBytes(noise);
        if (handshakes) {
            System.arraycopy(TLS_HEADER, 0, noise, 0, TLS_HEADER.length);
        } else {
            noise[0] = 0;
        }
        keepOpen(OPEN_CONNECTIONS);
        try {
            SocketChannel socket = SocketChannel.open(StandardProtocolFamily.INET);
            open.add(socket);
            // A reset leaves no socket in TIME_WAIT, which would use up the machine's ports.
            socket.setOption(StandardSocketOptions.SO_LINGER, 0).configureBlocking(false);
            // On loopback a connection is made at once, unless the port's queue is full.
            return (socket.connect(address) || socket.finishConnect()) && socket.write(ByteBuffer.wrap(noise)) > 0;
        } catch (IOException hungUpFirst) {
            return true;
        }
    }

    @Override
    public void close() {
        keepOpen(0);
    }

    private void keepOpen(int connections) {
        try {
            while (open.size() > connections) {
                open.remove().close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
