package dev.hawser.client;

import dev.hawser.api.ShardRange;
import dev.hawser.wire.Memo;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where tenants live. An entry belongs to the credential that was told it, so that how a request fares never
 * shows one credential what another has seen.
 */
final class Locations {
    record Name(String key, String tenant) {}

    private final Memo<Name, ShardRange> known = new Memo<>();

    @Nullable
    ShardRange get(Name name) {
        return known.get(name);
    }

    void put(Name name, ShardRange shards) {
        known.put(name, shards);
    }
}
