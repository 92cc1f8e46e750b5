package dev.hawser.pools;

import java.util.Arrays;
import java.util.function.ToLongFunction;

/** A node's one account of all that its callers use. Whatever works for a caller does so under a {@link Reservation}. */
public final class Pools {
    private static final long MIB = 1 << 20;

    private final Pool[] pools;

    public Pools(ToLongFunction<Resource> capacities) {
        pools = Arrays.stream(Resource.values()).map(each -> new Pool(each, capacities.applyAsLong(each)))
                .toArray(Pool[]::new);
    }

    /** For a node whose {@code memory} setting is this many bytes. */
    public static Pools forMemory(long memory) {
        return forNode(memory, Long.MAX_VALUE);
    }

    /** The same, where open files allow only so many connections. */
    public static Pools forNode(long memory, long connections) {
        return new Pools(resource -> switch (resource) {
            case BYTES -> Math.max(memory / 2, 16 * MIB);
            case BUFFERS -> Math.max(memory / 8, 16 * MIB);
            case APPENDS -> Math.min(Math.max(memory / 8, 6 * MIB), 256 * MIB);
            case READS -> 32_768;
            case BULK_READS, CALLS -> 1024;
            case PROOFS -> 128;
            case STREAMS -> Math.min(Math.max(memory / MIB, 64), 1024);
            case CONNECTIONS -> Math.min(Math.min(Math.max(memory >> 16, 1024), 16_384), connections);
        });
    }

    public Pool get(Resource resource) {
        return pools[resource.ordinal()];
    }

    /** A reservation that holds nothing yet. */
    public Reservation open(Payer payer) {
        return new Reservation(this, payer);
    }
}
