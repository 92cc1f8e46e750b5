package dev.hawser.client;

import dev.hawser.api.ShardRange;
import dev.hawser.wire.Memo;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where tenants live. An entry belongs to the credential that was told it, so that how a request fares never
 * shows one credential what another has seen.
 */
final class Locations {
    record Name(String key, String tenant) {}

    private final Memo<Name, ShardRange> known = new Memo<>();
    private final BiFunction<String, String, @Nullable ShardRange> local;

    /** {@code local} is asked first, by key and tenant. */
    Locations(BiFunction<String, String, @Nullable ShardRange> local) {
        this.local = local;
    }

    @Nullable
    ShardRange get(Name name) {
        ShardRange shards = local.apply(name.key(), name.tenant());
        return shards != null ? shards : known.get(name);
    }

    void put(Name name, ShardRange shards) {
        known.put(name, shards);
    }
}
