package dev.hawser.transport;

import java.security.cert.CertificateException;

/** The other end of a connection is not acceptable. */
public final class PeerRefusedException extends CertificateException {
    private final Refusal refusal;

    public PeerRefusedException(Refusal refusal, String message) {
        super(message);
        this.refusal = refusal;
    }

    public Refusal refusal() {
        return refusal;
    }

    /** The refusal that the TLS library wrapped in {@code failure}, or else the failure itself. */
    static Throwable unwrap(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof PeerRefusedException) {
                return cause;
            }
        }
        return failure;
    }
}
