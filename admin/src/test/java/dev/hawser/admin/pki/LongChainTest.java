package dev.hawser.admin.pki;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.transport.Acceptor;
import dev.hawser.transport.Identity;
import dev.hawser.transport.Protocol;
import dev.hawser.transport.Sockets;
import dev.hawser.transport.TlsKey;
import dev.hawser.transport.Trust;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LongChainTest {
    @Test
    void whoeverTrustsAnAuthorityAcceptsKeysOfFifteenRotationsLater() throws Exception {
        Authority first = Authority.create();
        TlsKey key = Stream.iterate(first, Authority::next).skip(15).findFirst().orElseThrow().issueClient(Hash.ZERO);
        Trust trust = new Trust(Hash.ZERO.toString(), Set.of(Identity.Role.CLIENT), () -> List.of(first.ca()));
        EventLoopGroup loops = Sockets.loops("test", 1);
        CompletableFuture<Object> accepted = new CompletableFuture<>();
        try (Acceptor port = new Acceptor(loops, "clients", "127.0.0.1:0", () -> key.accepting(trust, Protocol.CLIENT),
                1, secured -> accepted.complete(secured.chain()), accepted::complete)) {
            assertEquals(key.chain(),
                    Sockets.dial(loops.next(), key.dialling(trust), "127.0.0.1:" + port.port(), 30_000,
                            Sockets.Secured::chain).get());
            assertEquals(key.chain(), accepted.get());
        } finally {
            var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }
}
