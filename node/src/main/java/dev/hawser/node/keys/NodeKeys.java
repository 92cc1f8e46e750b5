package dev.hawser.node.keys;

import dev.hawser.protocol.crypto.Signer;
import dev.hawser.transport.TlsKey;
import io.netty.handler.ssl.SslContext;
import java.time.Instant;

/** A node's keys in use, with the contexts that present them. Replaced as a whole when the node changes keys. */
public record NodeKeys(Signer signer, TlsKey tls, TlsKey https, SslContext dialPeer, SslContext acceptPeer,
        SslContext acceptClient) {
    public long rank() {
        return signer.keyCertificate().rank();
    }

    /** When HTTPS clients stop accepting the certificate. Peers and the Java client never do. */
    public Instant expiry() {
        return tls.chain().getFirst().getNotAfter().toInstant();
    }
}
