package dev.hawser.transport;

import dev.hawser.wire.MalformedException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.util.Locale;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Why a connection was refused or cut off. */
public enum Refusal {
    /** The first bytes do not start a TLS handshake. */
    NOT_TLS,
    /** TLS failed: no certificate, a bad record, or the other end gave up. */
    BAD_HANDSHAKE,
    /** The handshake did not finish in time. */
    HANDSHAKE_TIMEOUT,
    /** Too many recent connections have failed their handshake, or sent noise instead. */
    HANDSHAKE_RATE,
    /** The port has too many connections, or too many that are not yet authenticated. */
    TOO_MANY_CONNECTIONS,
    /** No authority in force signed the certificate. */
    UNTRUSTED,
    /** The certificate is another cluster's. */
    WRONG_CLUSTER,
    /** A client's certificate where a node's is needed, or the reverse. */
    WRONG_ROLE,
    /** Another node answers at the address, or a peer claims this node's own id. */
    WRONG_NODE,
    /** The key is retired, or its node was removed. */
    RETIRED_KEY,
    /** The two ends have no version of the port's protocol in common. */
    WRONG_VERSION,
    /** A second live process claims a node's id. */
    TWIN,
    /** A frame is longer than the port allows. */
    OVERSIZED,
    /** A client sat on half a frame, or on unread replies, while the port needed the memory. */
    STALLED,
    /** A frame does not decode. */
    MALFORMED;

    public String code() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** The refusal that a connection's failure stands for, or null for an ordinary network error. */
    public static @Nullable Refusal of(Throwable failure) {
        Refusal found = null;
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof PeerRefusedException refused) {
                return refused.refusal();
            } else if (cause instanceof TooLongFrameException) {
                return OVERSIZED;
            } else if (cause instanceof MalformedException) {
                return MALFORMED;
            } else if (cause instanceof SslHandshakeTimeoutException) {
                return HANDSHAKE_TIMEOUT;
            } else if (cause instanceof SSLException) {
                found = BAD_HANDSHAKE;
            }
        }
        return found;
    }
}
