package dev.hawser.kafka;

import dev.hawser.api.ShardRange;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HistoryGuard;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives one name to the restores and recoveries that a connector's shards have been through. */
final class Histories {
    static final String ORIGINAL = "original";

    private Histories() {}

    /** @param tenant null for all */
    static CompletableFuture<List<Integer>> shards(HawserClient client, @Nullable String tenant) {
        return tenant == null
                ? client.routesAsync().thenApply(routes -> IntStream.range(0, routes.shards().size()).boxed().toList())
                : client.locateAsync(tenant).thenApply(ShardRange::shards);
    }

    /** Connectors' settings and offsets have these names, so the form can never change. */
    static String name(HistoryGuard guard) {
        SortedMap<Integer, Integer> recovered = guard.recovered();
        return recovered.isEmpty()
                ? ORIGINAL
                : HexFormat.of()
                        .toHexDigits(UUID.nameUUIDFromBytes(recovered.toString().getBytes(StandardCharsets.UTF_8))
                                .getLeastSignificantBits());
    }
}
