package dev.hawser.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.pools.Payer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class LoopShareTest {
    private static final int HOG_CONNECTIONS = 40;
    private static final int NEIGHBOUR = HOG_CONNECTIONS;

    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Integer> hogReadsWaitedFor = new CompletableFuture<>();
    private final int[] readsOf = new int[HOG_CONNECTIONS];
    private final List<Channel> joined = new ArrayList<>();
    private int sinceNeighbourAsked = -1;

    @Test
    void aCallerWithManyBusyConnectionsTakesOneTurnInEachRound() throws Exception {
        EventLoopGroup loop = Sockets.loops("test", 1);
        try {
            startHog(loop);
            int waitedFor = hogReadsWaitedFor.get(60, TimeUnit.SECONDS);
            assertTrue(waitedFor < HOG_CONNECTIONS / 4, "the neighbour waited for " + waitedFor + " reads");
        } finally {
            stop(loop);
        }
    }

    @Test
    void aCallerIsNotStarvedByTheThreadsOtherWork() throws Exception {
        EventLoopGroup loop = Sockets.loops("test", 1);
        CompletableFuture<Void> severalReadsInARound = new CompletableFuture<>();
        AtomicInteger readsBefore = new AtomicInteger();
        try {
            startHog(loop);
            // By now every connection is waiting for its turn.
            hogReadsWaitedFor.get(60, TimeUnit.SECONDS);
            loop.scheduleWithFixedDelay(() -> {
                int reads = Arrays.stream(readsOf).sum();
                int before = readsBefore.getAndSet(reads);
                if (before > 0 && reads - before >= 3) {
                    severalReadsInARound.complete(null);
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
            }, 0, 1, TimeUnit.NANOSECONDS);
            severalReadsInARound.get(60, TimeUnit.SECONDS);
        } finally {
            stop(loop);
        }
    }

    @Test
    void allWaitingConnectionsAreAcceptedInOneRound() throws Exception {
        EventLoopGroup loop = Sockets.loops("test", 1);
        AtomicInteger accepted = new AtomicInteger();
        CompletableFuture<Integer> inFirstRound = new CompletableFuture<>();
        CompletableFuture<Void> dialled = new CompletableFuture<>();
        try {
            InetSocketAddress address = (InetSocketAddress) Sockets.listen(loop, "a test", "127.0.0.1:0", channel -> {
                if (accepted.getAndIncrement() == 0) {
                    dialled.join();
                    loop.execute(() -> inFirstRound.complete(accepted.get()));
                }
                return false;
            }, new ChannelInboundHandlerAdapter()).localAddress();
            for (int i = 0; i < HOG_CONNECTIONS; i++) {
                sockets.add(new Socket(address.getAddress(), address.getPort()));
            }
            dialled.complete(null);
            assertTrue(inFirstRound.get(60, TimeUnit.SECONDS) > HOG_CONNECTIONS / 2, "accepted " + inFirstRound.get());
        } finally {
            dialled.complete(null);
            stop(loop);
        }
    }

    @Test
    void aCallerThatIsBehindGetsNoReadOutOfTurnByConnectingAgain() throws Exception {
        EventLoopGroup loop = Sockets.loops("test", 1);
        CompletableFuture<List<Boolean>> reading = new CompletableFuture<>();
        try {
            InetSocketAddress address = (InetSocketAddress) Sockets
                    .listen(loop, "a test", "127.0.0.1:0", new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            joined.add(channel);
                            if (joined.size() == 3) {
                                reading.complete(joinAfterASlowRead());
                            }
                        }
                    }).localAddress();
            for (int i = 0; i < 3; i++) {
                sockets.add(new Socket(address.getAddress(), address.getPort()));
            }
            assertEquals(List.of(false, false, true), reading.get(60, TimeUnit.SECONDS));
            CompletableFuture<Void> resumed = new CompletableFuture<>();
            loop.scheduleWithFixedDelay(() -> {
                if (joined.stream().allMatch(channel -> channel.config().isAutoRead())) {
                    resumed.complete(null);
                }
            }, 0, 1, TimeUnit.MILLISECONDS);
            resumed.get(60, TimeUnit.SECONDS);
        } finally {
            stop(loop);
        }
    }

    /** In one round: the hog overruns its slice, and then it and the neighbour connect. Returns which are read. */
    private List<Boolean> joinAfterASlowRead() {
        Channel busy = joined.get(0);
        LoopShare.join(busy, "hog");
        busy.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) throws InterruptedException {
                Thread.sleep(10);
            }
        }).fireChannelRead("bytes");
        LoopShare.join(joined.get(1), "hog");
        LoopShare.join(joined.get(2), "neighbour");
        return joined.stream().map(channel -> channel.config().isAutoRead()).toList();
    }

    @Test
    void payersTakeTurnsToWrite() {
        EmbeddedChannel channel = new EmbeddedChannel();
        LoopShare.Valve valve = LoopShare.join(channel, "any");
        List<String> written = new ArrayList<>();
        for (String tenant : List.of("hog", "hog", "hog", "neighbour")) {
            valve.writeInTurn(Payer.tenant(tenant), () -> written.add(tenant));
        }
        channel.runPendingTasks();
        assertEquals(List.of("hog", "neighbour", "hog", "hog"), written);
    }

    private void startHog(EventLoopGroup loop) throws IOException {
        InetSocketAddress address = (InetSocketAddress) Sockets
                .listen(loop, "a test", "127.0.0.1:0", new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new Served(LoopShare.join(channel, "unknown")));
                    }
                }).localAddress();
        for (int i = 0; i <= NEIGHBOUR; i++) {
            sockets.add(new Socket(address.getAddress(), address.getPort()));
            sockets.get(i).setTcpNoDelay(true);
        }
        for (int i = 0; i < HOG_CONNECTIONS; i++) {
            ask(i);
        }
    }

    private void stop(EventLoopGroup loop) throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    private void ask(int connection) throws IOException {
        sockets.get(connection).getOutputStream().write(connection);
    }

    /** Each of the hog's reads is slow, and has another behind it. The neighbour asks once all are well under way. */
    private final class Served extends SimpleChannelInboundHandler<ByteBuf> {
        private final LoopShare.Valve valve;

        Served(LoopShare.Valve valve) {
            this.valve = valve;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) throws Exception {
            int connection = bytes.readByte();
            valve.chargeTo(connection == NEIGHBOUR ? "neighbour" : "hog");
            if (connection == NEIGHBOUR) {
                hogReadsWaitedFor.complete(sinceNeighbourAsked);
                return;
            }
            Thread.sleep(2);
            ask(connection);
            readsOf[connection]++;
            if (sinceNeighbourAsked >= 0) {
                sinceNeighbourAsked++;
            } else if (Arrays.stream(readsOf).allMatch(reads -> reads >= 2) && readsOf[connection] > 2) {
                sinceNeighbourAsked = 0;
                ask(NEIGHBOUR);
            }
        }
    }
}
