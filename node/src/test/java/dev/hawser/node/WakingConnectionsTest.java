package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.testkit.KnownBug;
import dev.hawser.transport.LoopShare;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A connection waits for its caller's turn only once it has been read. */
class WakingConnectionsTest {
    private static final int CONNECTIONS = 40;

    private int reads;

    @Test
    void k16ATenantsIdleConnectionsThatWakeTogetherAreAllReadInOneRound() throws Exception {
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
        try {
            List<Channel> idle = Stream
                    .generate(() -> loop.register(new LocalChannel()).syncUninterruptibly().channel())
                    .limit(CONNECTIONS).toList();
            loop.submit(() -> idle.forEach(this::serve)).sync();
            int inOneRound = loop.submit(() -> {
                idle.stream().filter(each -> each.config().isAutoRead())
                        .forEach(each -> each.pipeline().fireChannelRead("a request"));
                return reads;
            }).get();
            KnownBug.shows("reads in one round",
                    () -> assertTrue(inOneRound < CONNECTIONS / 4, inOneRound + " reads in one round"));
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
                reads++;
                Thread.sleep(10);
            }
        });
    }
}
