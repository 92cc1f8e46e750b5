package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.transport.LoopShare;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What is read from a caller that is far behind waits for its turn. */
class WakingConnectionsTest {
    private static final int CONNECTIONS = 40;

    private final CompletableFuture<Void> allRead = new CompletableFuture<>();
    private int reads;

    @Test
    void aTenantsIdleConnectionsThatWakeTogetherAreServedInItsTurns() throws Exception {
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
        try {
            List<Channel> idle = Stream
                    .generate(() -> loop.register(new LocalChannel()).syncUninterruptibly().channel())
                    .limit(CONNECTIONS).toList();
            loop.submit(() -> idle.forEach(this::serve)).sync();
            int inOneRound = loop.submit(() -> {
                idle.stream().filter(each -> each.config().isAutoRead())
                        .forEach(each -> each.pipeline().fireChannelRead(Unpooled.wrappedBuffer(new byte[9])));
                return reads;
            }).get();
            assertTrue(inOneRound < CONNECTIONS / 4, inOneRound + " reads in one round");
            allRead.get(1, TimeUnit.MINUTES);
        } finally {
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void whatWaitsIsServedBeforeLaterBytesAndBeforeTheEnd() throws Exception {
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
        List<Object> seen = new ArrayList<>();
        try {
            Channel busy = loop.register(new LocalChannel()).syncUninterruptibly().channel();
            Channel waking = loop.register(new LocalChannel()).syncUninterruptibly().channel();
            loop.submit(() -> {
                serve(busy);
                IntStream.range(0, 4).forEach(_ -> busy.pipeline().fireChannelRead("long"));
                LoopShare.join(waking, "hog");
                waking.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object bytes) {
                        seen.add(((ByteBuf) bytes).readableBytes());
                    }

                    @Override
                    public void userEventTriggered(ChannelHandlerContext context, Object event) {
                        seen.add(event);
                    }
                });
                IntStream.rangeClosed(1, 3)
                        .forEach(size -> waking.pipeline().fireChannelRead(Unpooled.wrappedBuffer(new byte[size])));
                waking.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
                assertEquals(List.of(1, 2, 3, ChannelInputShutdownEvent.INSTANCE), seen);
            }).get();
        } finally {
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    /** Each read takes longer than a caller's slice. */
    private void serve(Channel channel) {
        LoopShare.join(channel, "hog");
        channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) throws InterruptedException {
                if (++reads == CONNECTIONS) {
                    allRead.complete(null);
                }
                Thread.sleep(10);
            }
        });
    }
}
