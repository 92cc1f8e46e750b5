package dev.hawser.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The protocols of a node's two ports. A version is agreed by ALPN, within the TLS handshake, so it costs no round trip.
 * Release 0.1.0 spoke version 1 of each, and offered no name.
 */
public enum Protocol {
    CLIENT("hawser-client/2"), PEER("hawser-peer/3");

    /** The newest first. A release that adds one keeps the one before, so that upgrades can roll. */
    @SuppressWarnings("ImmutableEnumChecker") // from List.of
    private final List<String> versions;

    Protocol(String... versions) {
        this.versions = List.of(versions);
    }

    /** Whether the handshake on this connection agreed on a version of this protocol. */
    public boolean isAgreedOn(Channel channel) {
        return versions.contains(agreedOn(channel));
    }

    private static String agreedOn(Channel channel) {
        String agreed = null;
        // In a tunnel, the innermost handshake is the one with the far end.
        for (Map.Entry<String, ChannelHandler> each : channel.pipeline()) {
            agreed = each.getValue() instanceof SslHandler tls ? tls.applicationProtocol() : agreed;
        }
        return agreed == null ? "" : agreed;
    }

    /** Follows the name of the other end, when {@link #isAgreedOn} is false. */
    public String mismatch() {
        return "does not speak " + String.join(" or ", versions) + ", so it runs Hawser 0.1.0"
                + (this == PEER ? ", 48d06e0" : "") + " or a much later release";
    }

    /** A handshake with no version in common still succeeds, so that each end can say what is wrong. */
    static ApplicationProtocolConfig offer(Protocol... protocols) {
        return new ApplicationProtocolConfig(ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                Stream.of(protocols).flatMap(protocol -> protocol.versions.stream()).toList());
    }
}
