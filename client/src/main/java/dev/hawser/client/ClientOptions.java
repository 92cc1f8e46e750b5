package dev.hawser.client;

import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a client runs. Start from {@link #defaults()}.
 *
 * @param timeout the deadline of each call, retries included
 * @param threads how many I/O threads share the work; each has connections of its own
 * @param memoryBytes how much unanswered requests may hold; beyond it, calls fail at once as {@code OVERLOADED}
 * @param routes routes that the application has, or null. They serve as seeds and can retire keys, and the cluster
 *     must still prove its own. It is called often, on the I/O threads.
 * @param nearNode the node to use whenever it can serve a request, or 0 to spread requests over all that can
 * @param retiredKeysAccepted whether to talk to a node whose key is retired, as only re-enrolling that node needs to
 * @param detours for the command that moves nodes, before the routes have their new addresses
 */
public record ClientOptions(Duration timeout, int threads, long memoryBytes, @Nullable Supplier<Reply.Routes> routes,
        int nearNode, boolean retiredKeysAccepted, List<Detour> detours) {
    /**
     * Where to dial a node in place of its address in the routes. Its certificate and its lease are checked as ever.
     *
     * @param from the address in the routes for which this holds, or null for any
     */
    public record Detour(int node, @Nullable String from, String to) {}

    private static final Duration LONGEST_TIMEOUT = Duration.ofDays(365);

    public ClientOptions {
        checkTimeout(timeout);
        detours = List.copyOf(detours);
        if (threads < 1) {
            throw new IllegalArgumentException("a client needs at least one thread, not " + threads);
        }
        if (memoryBytes < 2L * Limits.APPEND_BYTES) {
            throw new IllegalArgumentException(
                    "a client needs at least 2 MiB of memory, not " + memoryBytes + " bytes");
        }
    }

    /** Ten seconds, one thread and 64 MiB. */
    public static ClientOptions defaults() {
        return new ClientOptions(Duration.ofSeconds(10), 1, 64L << 20, null, 0, false, List.of());
    }

    public ClientOptions withTimeout(Duration limit) {
        return new ClientOptions(limit, threads, memoryBytes, routes, nearNode, retiredKeysAccepted, detours);
    }

    public ClientOptions withThreads(int count) {
        return new ClientOptions(timeout, count, memoryBytes, routes, nearNode, retiredKeysAccepted, detours);
    }

    public ClientOptions withMemoryBytes(long bytes) {
        return new ClientOptions(timeout, threads, bytes, routes, nearNode, retiredKeysAccepted, detours);
    }

    public ClientOptions withRoutes(Supplier<Reply.Routes> source) {
        return new ClientOptions(timeout, threads, memoryBytes, source, nearNode, retiredKeysAccepted, detours);
    }

    public ClientOptions withNearNode(int node) {
        return new ClientOptions(timeout, threads, memoryBytes, routes, node, retiredKeysAccepted, detours);
    }

    /**
     * Lets {@code keys enrol} reach a node that has only a retired key. It is off because the client then dials whoever
     * stole such a key too. Never turn it on for a client that appends or reads: journal/procedures.md.
     */
    public ClientOptions withRetiredKeysAccepted() {
        return new ClientOptions(timeout, threads, memoryBytes, routes, nearNode, true, detours);
    }

    public ClientOptions withDetours(List<Detour> moved) {
        return new ClientOptions(timeout, threads, memoryBytes, routes, nearNode, retiredKeysAccepted,
                moved);
    }

    String addressToDial(int node, String address) {
        return detours.stream().filter(each -> each.node == node && (each.from == null || each.from.equals(address)))
                .map(Detour::to).findFirst().orElse(address);
    }

    static Duration checkTimeout(Duration timeout) {
        if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(LONGEST_TIMEOUT) > 0) {
            throw new IllegalArgumentException("a timeout must be positive and at most a year, not " + timeout);
        }
        return timeout;
    }
}
