package dev.hawser.pools;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;

/** A node's one account of all that its callers use. Whatever works for a caller does so under a {@link Reservation}. */
public final class Pools {
    private static final long MIB = 1 << 20;

    /** Only payers that hold something, so the capacities bound this too. */
    private final Map<Payer, Holdings> holders = new ConcurrentHashMap<>();
    private final Pool[] pools;

    public Pools(ToLongFunction<Resource> capacities) {
        pools = Arrays.stream(Resource.values()).map(each -> new Pool(each, capacities.applyAsLong(each), holders))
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

    /** For a reservation that is about to hold something, until it {@linkplain #leave leaves}. */
    Holdings join(Payer payer) {
        while (true) {
            Holdings known = holders.get(payer);
            if (known == null) {
                Holdings first = new Holdings(payer);
                if (holders.putIfAbsent(payer, first) == null) {
                    return first;
                }
            } else if (known.join()) {
                return known;
            } else {
                holders.remove(payer, known);
            }
        }
    }

    void leave(Holdings holdings) {
        if (holdings.leave()) {
            holders.remove(holdings.payer, holdings);
        }
    }
}
