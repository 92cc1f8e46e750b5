package dev.hawser.transport;

import io.netty.handler.ssl.ResumableX509ExtendedTrustManager;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Accepts the certificates of some roles in one cluster. Dates are not checked, so neither a wrong clock nor expiry can
 * stop traffic: keys end by being retired.
 */
public final class Trust extends X509ExtendedTrustManager implements ResumableX509ExtendedTrustManager {
    /** A chain grows by one cross-certificate with each rotation of the authority. */
    public static final int MAX_CHAIN = 16;

    private final String cluster;
    private final Set<Identity.Role> roles;
    private final Supplier<List<X509Certificate>> roots;

    /** {@code roots} is asked at every handshake, so authorities can come and go without a restart. */
    public Trust(String cluster, Set<Identity.Role> roles, Supplier<List<X509Certificate>> roots) {
        this.cluster = cluster;
        this.roles = roles;
        this.roots = roots;
    }

    /** Checks a chain, leaf first. */
    public Identity check(List<X509Certificate> chain) throws PeerRefusedException {
        Identity identity = Identity.of(chain.get(0));
        if (!identity.cluster().equals(cluster)) {
            throw new PeerRefusedException(Refusal.WRONG_CLUSTER,
                    "the certificate is from cluster " + identity.cluster() + ", not " + cluster);
        }
        if (!roles.contains(identity.role())) {
            throw new PeerRefusedException(Refusal.WRONG_ROLE,
                    "the certificate is for a " + identity.role().name().toLowerCase(Locale.ROOT));
        }
        if (chain.size() > MAX_CHAIN || !reachesRoot(chain)) {
            throw new PeerRefusedException(Refusal.UNTRUSTED, "no trusted authority signed the certificate");
        }
        return identity;
    }

    private boolean reachesRoot(List<X509Certificate> chain) {
        // From the root down, so that an invented chain costs one signature check however long it is.
        for (X509Certificate root : roots.get()) {
            for (int top = 0; top < chain.size(); top++) {
                if (chain.get(top).getIssuerX500Principal().equals(root.getSubjectX500Principal())) {
                    X509Certificate issuer = root;
                    int next = top;
                    while (next >= 0 && issued(issuer, chain.get(next))) {
                        issuer = chain.get(next--);
                    }
                    if (next < 0) {
                        return true;
                    }
                    break;
                }
            }
        }
        return false;
    }

    private static boolean issued(X509Certificate issuer, X509Certificate certificate) {
        try {
            certificate.verify(issuer.getPublicKey());
            return issuer.getBasicConstraints() >= 0;
        } catch (GeneralSecurityException forged) {
            return false;
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        check(List.of(chain));
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        check(List.of(chain));
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        check(List.of(chain));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        check(List.of(chain));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        check(List.of(chain));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        check(List.of(chain));
    }

    @Override
    public void resumeClientTrusted(X509Certificate[] chain, SSLEngine engine) throws CertificateException {
        check(List.of(chain));
    }

    @Override
    public void resumeServerTrusted(X509Certificate[] chain, SSLEngine engine) throws CertificateException {
        check(List.of(chain));
    }

    /** None, so that the other end offers its one certificate whoever signed it, and the refusal has a reason. */
    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
