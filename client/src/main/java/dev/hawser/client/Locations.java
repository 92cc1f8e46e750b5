package dev.hawser.client;

import dev.hawser.api.ShardRange;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where tenants live. An entry belongs to the credential that was told it, so that how a request fares never
 * shows one credential what another has seen.
 */
final class Locations {
    record Name(String key, String tenant) {}

    private static final int CAPACITY = 250_000;

    private final Map<Name, ShardRange> known = new ConcurrentHashMap<>();

    @Nullable
    ShardRange get(Name name) {
        return known.get(name);
    }

    void put(Name name, ShardRange shards) {
        if (known.size() >= CAPACITY) {
            // A miss costs one round trip, which is less than tracking use would cost every hit.
            known.keySet().removeIf(old -> ThreadLocalRandom.current().nextInt(8) == 0);
        }
        known.put(name, shards);
    }
}
