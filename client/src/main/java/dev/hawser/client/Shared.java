package dev.hawser.client;

import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** What all of a client's lanes have in common. */
record Shared(String cluster, List<String> seeds, Supplier<SslContext> tls, ClientOptions options, Locations locations,
        AtomicLong heldBytes) {}
