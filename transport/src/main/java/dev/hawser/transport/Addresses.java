package dev.hawser.transport;

import java.net.InetSocketAddress;

/** Addresses written as {@code host:port}, with an IPv6 host in brackets. */
public final class Addresses {
    private Addresses() {}

    /** Parses without a name lookup; throws {@link IllegalArgumentException} with the cause. */
    public static InetSocketAddress parse(String address) {
        int colon = address.lastIndexOf(':');
        String host = address.substring(0, Math.max(colon, 0));
        String port = address.substring(colon + 1);
        boolean bracketed = host.startsWith("[") && host.endsWith("]");
        String name = bracketed ? host.substring(1, host.length() - 1) : host;
        if (!name.matches(bracketed ? "[0-9A-Fa-f:.]+" : "[A-Za-z0-9._-]+") || !port.matches("[0-9]{1,5}")
                || Integer.parseInt(port) > 65535) {
            throw new IllegalArgumentException("\"" + address + "\" is not host:port");
        }
        return InetSocketAddress.createUnresolved(name, Integer.parseInt(port));
    }

    /** Looks the host up, which may block. */
    public static InetSocketAddress resolve(String address) {
        InetSocketAddress parsed = parse(address);
        return new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    }
}
