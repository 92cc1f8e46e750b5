package dev.hawser.client;

import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * What all of a client's lanes have in common.
 *
 * @param wary whether no key is shown until two nodes have given the same routes, since a seed may have been retired
 */
record Shared(String cluster, List<String> seeds, boolean wary, Supplier<SslContext> tls, ClientOptions options,
        Locations locations, Passes passes, AtomicLong heldBytes) {}
