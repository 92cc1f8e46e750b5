import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/** Sends noise to a local cluster's ports, a connection at a time: {@code Garbage RATE SECONDS 127.0.0.1:PORT...} */
final class Garbage {
    private static final int SENDERS = 32;
    private static final int NOISE_BYTES = 2048;
    private static final int TIMEOUT_MILLIS = 200;
    /** The header of a TLS handshake record that the rest of the noise fills. */
    private static final byte[] TLS_HEADER = {22, 3, 1, (NOISE_BYTES - 5) >> 8, (byte) (NOISE_BYTES - 5)};

    public static void main(String[] args) {
        long gapNanos = SENDERS * 1_000_000_000L / Long.parseLong(args[0]);
        long seconds = Long.parseLong(args[1]);
        List<InetSocketAddress> ports = Arrays.stream(args).skip(2)
                .map(address -> new InetSocketAddress("127.0.0.1", Integer.parseInt(address.split(":")[1]))).toList();
        long start = System.nanoTime();
        long end = start + seconds * 1_000_000_000L;
        LongAdder sent = new LongAdder();
        try (var senders = Executors.newFixedThreadPool(SENDERS)) {
            for (int i = 0; i < SENDERS; i++) {
                senders.execute(() -> {
                    for (long due = start; System.nanoTime() < end; due += gapNanos) {
                        LockSupport.parkNanos(due - System.nanoTime());
                        sent.add(send(ports.get(ThreadLocalRandom.current().nextInt(ports.size()))) ? 1 : 0);
                    }
                });
            }
        }
        System.out.println(sent.sum() / seconds + "/s");
    }

    private static boolean send(InetSocketAddress port) {
        byte[] noise = new byte[NOISE_BYTES];
        ThreadLocalRandom.current().nextBytes(noise);
        if (ThreadLocalRandom.current().nextBoolean()) {
            System.arraycopy(TLS_HEADER, 0, noise, 0, TLS_HEADER.length);
        }
        boolean written = false;
        try (Socket socket = new Socket()) {
            // A reset leaves no socket in TIME_WAIT, which would use up the machine's ports.
            socket.setSoLinger(true, 0);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.connect(port, TIMEOUT_MILLIS);
            socket.getOutputStream().write(noise);
            written = true;
            socket.getInputStream().read();
        } catch (IOException hungUp) {
            // As it should.
        }
        return written;
    }
}
