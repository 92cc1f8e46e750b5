package dev.hawser.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.testkit.KnownBug;
import dev.hawser.wire.WireWriter;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A real socket, with made-up figures for its path. Reno stands in for BBR, since every kernel has it. */
@Timeout(60)
class LossWatchTest {
    private static final int BYTES = 200_000;
    private static final int WRITES = 9;

    /** What a client's connection and a peer link have in common. */
    private static final class AnyConnection extends Framed<String> {
        AnyConnection(Channel channel) {
            super(channel);
        }

        @Override
        protected void received(ByteBuffer frame) {}

        @Override
        protected void encode(String item, WireWriter out) {}

        @Override
        protected boolean sharesFrames() {
            return false;
        }

        @Override
        protected void closed(@Nullable Throwable cause) {}
    }

    @ParameterizedTest
    @CsvSource({"75000, 70000, 1, 40, reno, changed", "500, 400, 9, 40, reno, kept", "75000, 70000, 0, 40, reno, kept",
            "75000, 70000, 9, 10, reno, kept", "75000, 30000, 9, 40, reno, kept", "75000, 100, 3, 40, reno, kept",
            "75000, 100, 9, 40, reno, replaced", "75000, 70000, 9, 40, missing, kept"})
    void onlyALongPathThatLossHoldsBackIsChangedAndNoByteIsLost(long trip, long quickestTrip, long losses,
            long inFlight, String wanted, String fate) throws Exception {
        play(trip, quickestTrip, losses, inFlight, wanted, fate);
    }

    /** The node that sends a reader's pages cannot dial again, so only a change in place would help it. */
    @Test
    void anyConnectionWhosePathHasBecomeLongAndLossyIsChanged() {
        KnownBug.shows("the algorithm", () -> play(75_000, 100, 9, 40, "reno", "changed"));
    }

    private static void play(long trip, long quickestTrip, long losses, long inFlight, String wanted, String fate)
            throws Exception {
        AtomicLong looks = new AtomicLong();
        EventLoopGroup loops = Sockets.loops("test", 1);
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Channel channel = Sockets.bootstrap(loops.next(), 10_000)
                    .handler(new LossWatch(wanted,
                            socket -> new LossWatch.Path(trip, quickestTrip, Math.min(losses, looks.incrementAndGet()),
                                    inFlight, 40),
                            () -> TimeUnit.MINUTES.toNanos(looks.get())))
                    .connect(server.getLocalSocketAddress()).sync().channel();
            String usual = algorithm(channel);
            LossWatch.Path real = LossWatch.Path.of(channel);
            assertTrue(real.window() > 0 && real.inFlight() == 0 && real.quickestTrip() > 0
                    && real.quickestTrip() <= real.roundTrip(), real::toString);
            for (int i = 0; i < WRITES; i++) {
                channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[BYTES]));
            }
            try (Socket accepted = server.accept()) {
                assertEquals(WRITES * BYTES, accepted.getInputStream().readNBytes(WRITES * BYTES).length);
                assertEquals(fate.equals("changed") ? wanted : usual, algorithm(channel), "the algorithm");
                assertEquals(fate.equals("replaced"), new AnyConnection(channel).needsReplacing());
            }
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    private static String algorithm(Channel channel) {
        return StandardCharsets.US_ASCII.decode(channel.config().getOption(LossWatch.TCP_CONGESTION)).toString().trim();
    }
}
