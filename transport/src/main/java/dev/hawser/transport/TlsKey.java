package dev.hawser.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.internal.tcnative.SSL;
import java.io.UncheckedIOException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** A P-256 private key with its certificate chain, leaf first. Makes the TLS 1.3 contexts that present it. */
public record TlsKey(PrivateKey key, List<X509Certificate> chain) {
    /** For dialling: the other end is named by {@code trust}, not by its host name. */
    public SslContext dialling(Trust trust) {
        return verifying(SslContextBuilder.forClient().keyManager(key, chain).trustManager(trust)
                .endpointIdentificationAlgorithm(null).applicationProtocolConfig(Protocol.offer(Protocol.values())));
    }

    /** For a port that demands a certificate. */
    public SslContext accepting(Trust trust, Protocol protocol) {
        return verifying(SslContextBuilder.forServer(key, chain).trustManager(trust).clientAuth(ClientAuth.REQUIRE)
                .applicationProtocolConfig(Protocol.offer(protocol)));
    }

    /**
     * For a port that asks for no certificate, such as HTTPS. It issues no session tickets: a caller that resumes checks
     * no certificate, and so would go on trusting this key once it is retired.
     */
    public SslContext serving() {
        // Nothing is checked against it. Left unset, it would be the JDK's roots, which take a busy core a second to read.
        return new DelegatingSslContext(build(SslContextBuilder.forServer(key, chain).trustManager(chain))) {
            @Override
            protected void initEngine(SSLEngine engine) {
                // Netty turns tickets on for each engine, whatever its context says.
                SSL.setOptions(((ReferenceCountedOpenSslEngine) engine).sslPointer(), SSL.SSL_OP_NO_TICKET);
            }
        };
    }

    private static SslContext verifying(SslContextBuilder builder) {
        return new DelegatingSslContext(build(builder)) {
            @Override
            protected void initEngine(SSLEngine engine) {
                // Netty would cut the chain to ten certificates.
                ((ReferenceCountedOpenSslEngine) engine).setVerify(SSL.SSL_CVERIFY_REQUIRED, Trust.MAX_CHAIN);
            }
        };
    }

    private static SslContext build(SslContextBuilder builder) {
        try {
            // The key passes through a store in memory, and the default type spends 10,000 hash rounds on that.
            return builder.sslProvider(SslProvider.OPENSSL).protocols("TLSv1.3").keyStoreType("JKS").build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String toString() {
        return "TlsKey[" + chain.get(0).getSubjectX500Principal() + "]";
    }
}
