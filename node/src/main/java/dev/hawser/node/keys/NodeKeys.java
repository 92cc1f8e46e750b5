package dev.hawser.node.keys;

import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.transport.TlsKey;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.security.cert.CertificateParsingException;
import java.time.Instant;
import java.util.Collection;
import java.util.stream.Stream;

/**
 * A node's keys in use, with the contexts that present them. Replaced as a whole when the node changes keys.
 *
 * @param knock takes retired authorities too, so it is only for showing this node's certificate and hanging up
 */
public record NodeKeys(Signer signer, IssuedKey issued, TlsKey tls, TlsKey https, SslContext dialPeer, SslContext knock,
        SslContext acceptPeer,
        SslContext acceptClient) {
    public long rank() {
        return signer.keyCertificate().rank();
    }

    /** Whether the HTTPS certificate has this name or address. */
    public boolean names(String host) {
        try {
            return Stream.ofNullable(https.chain().getFirst().getSubjectAlternativeNames()).flatMap(Collection::stream)
                    .anyMatch(name -> canonical(String.valueOf(name.get(1))).equalsIgnoreCase(canonical(host)));
        } catch (CertificateParsingException e) {
            return false;
        }
    }

    private static String canonical(String host) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        return address == null ? host : NetUtil.bytesToIpAddress(address);
    }

    /** When HTTPS clients stop accepting the certificate. Peers and the Java client never do. */
    public Instant expiry() {
        return tls.chain().getFirst().getNotAfter().toInstant();
    }
}
