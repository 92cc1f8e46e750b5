package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.NodeChains;
import dev.hawser.admin.pki.SecretKeys;
import dev.hawser.node.config.HttpsSettings;
import dev.hawser.node.runtime.Alarms;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.transport.Der;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnCertificateTest {
    @Test
    void aRenewalThatEndsBeforeItsIntermediateIsNotShown(@TempDir Path folder) throws IOException {
        Authority intermediate = Authority.create().next();
        Path file = folder.resolve("both.pem");
        write(file, intermediate, 2);
        Alarms alarms = new Alarms(1);
        OwnCertificate own = new OwnCertificate(new HttpsSettings.Own(file, file), alarms);
        SslContext whole = own.tls();

        write(file, intermediate, 1);
        own.review();
        own.review();
        assertSame(whole, own.tls());
        assertTrue(alarms.recent().toString().contains("cut short"));

        write(file, intermediate, 2);
        own.review();
        own.review();
        assertNotSame(whole, own.tls());
        assertEquals(List.of(), alarms.recent());
    }

    private static void write(Path file, Authority issuer, int certificates) throws IOException {
        SecretKeys secrets = SecretKeys.generate();
        Files.writeString(file, Der.pem("PRIVATE KEY", secrets.tls().getPrivate().getEncoded()) + Der.pem(NodeChains
                .of(issuer.issue(Hash.ZERO, 1, 1, secrets.publicKeys(), List.of("127.0.0.1"))).https()
                .subList(0, certificates)));
    }
}
