package dev.hawser.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;

/** Addresses written as {@code host:port}, with an IPv6 host in brackets. */
public final class Addresses {
    private static final ThreadFactory LOOKUP_THREADS = new DefaultThreadFactory("hawser-lookup", true);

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

    /** Every address of the host, in the system's order. A lookup blocks, so it gets a thread of its own. */
    static CompletableFuture<List<InetSocketAddress>> resolveAll(String address) {
        InetSocketAddress parsed = parse(address);
        Executor resolver = NetUtil.createByteArrayFromIpAddressString(parsed.getHostString()) != null
                ? Runnable::run
                : lookup -> LOOKUP_THREADS.newThread(lookup).start();
        return CompletableFuture.supplyAsync(() -> {
            try {
                return Stream.of(InetAddress.getAllByName(parsed.getHostString()))
                        .map(host -> new InetSocketAddress(host, parsed.getPort())).toList();
            } catch (UnknownHostException e) {
                throw new CompletionException(e);
            }
        }, resolver);
    }
}
