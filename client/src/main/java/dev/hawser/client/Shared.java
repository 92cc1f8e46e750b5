package dev.hawser.client;

import dev.hawser.api.Retirements;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What all of a client's I/O threads have in common.
 *
 * @param retirements those that the profile knows of
 * @param proven the latest routes that any I/O thread has had proved to it; empty before the first
 */
record Shared(String cluster, List<String> seeds, Retirements retirements, ClientOptions options,
        AtomicReference<@Nullable ProvenRoutes> proven, Locations locations, Passes passes, AtomicLong heldBytes) {
    Shared(String cluster, List<String> seeds, Retirements retirements, ClientOptions options, Locations locations) {
        this(cluster, seeds, retirements, options, new AtomicReference<>(), locations, new Passes(),
                new AtomicLong());
    }
}
