package dev.hawser.cli;

import dev.hawser.client.Passes;
import dev.hawser.protocol.crypto.SigningKey;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.SslProvider;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.util.List;

/** Starts, on other threads, the slow initialisations that a short command would otherwise meet one after another. */
final class HeadStart {
    private static final List<String> CONNECTING = List.of("append", "read", "receipt", "export", "status", "tenant",
            "credential", "keys", "shards", "audit");
    private static final List<String> SIGNING = List.of("receipt", "export", "verify", "tenant", "credential", "keys",
            "shards");

    private HeadStart() {}

    static void of(String command) {
        if (CONNECTING.contains(command)) {
            start(() -> SslProvider.isTlsv13Supported(SslProvider.OPENSSL));
            start(Epoll::isAvailable);
            start(HeadStart::tabulateP256);
            // The same for the curve that signs a pass.
            start(() -> Passes.newKey(new SecureRandom()));
        }
        if (SIGNING.contains(command)) {
            start(() -> SigningKey.generate(new SecureRandom()));
        }
    }

    /** The JDK computes its tables for the curve on first use, which would be in the handshake. */
    private static void tabulateP256() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void start(Runnable task) {
        Thread.ofPlatform().daemon().start(task);
    }
}
