package dev.hawser.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SocketsTest {
    /** What reaches the end of a pipeline is logged, which takes a file just when there is none. */
    @Test
    void aFailedAcceptIsNotLoggedAndOnlyPausesThePort() throws Exception {
        EventLoopGroup loops = Sockets.loops("test", 1);
        try {
            Channel port = Sockets.listen(loops, "tests", "127.0.0.1:0", new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel accepted) {
                    accepted.writeAndFlush(accepted.alloc().buffer().writeByte(7));
                }
            });
            AtomicBoolean logged = new AtomicBoolean();
            port.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                @Override
                public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                    logged.set(true);
                }
            });
            boolean goesOn = port.eventLoop().submit(() -> {
                port.pipeline().fireExceptionCaught(new IOException("Too many open files"));
                return port.config().isAutoRead();
            }).get();
            assertFalse(goesOn || logged.get());
            try (Socket caller = new Socket(InetAddress.getLoopbackAddress(),
                    ((InetSocketAddress) port.localAddress()).getPort())) {
                caller.setSoTimeout(30_000);
                assertEquals(7, caller.getInputStream().read());
            }
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }
}
