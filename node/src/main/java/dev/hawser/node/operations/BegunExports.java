package dev.hawser.node.operations;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Rulings;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Remembers what had expired when recent exports began. A shard's {@link Rulings} have only the newest step of each expiry. */
final class BegunExports {
    private static final int SHARDS = 8192;
    private static final int EXPORTS_OF_A_SHARD = 8;

    private record Place(Id128 tenant, int shard) {}

    /** @param challenge its hash, which is enough to tell one tenant's exports apart */
    private record Begun(int challenge, List<Rulings.Standing> standings) {}

    private final LinkedHashMap<Place, ArrayDeque<Begun>> byPlace = new LinkedHashMap<>(16, 0.75f, true);

    synchronized void note(Id128 tenant, int shard, String challenge, Rulings rulings) {
        ArrayDeque<Begun> known = byPlace.computeIfAbsent(new Place(tenant, shard), _ -> new ArrayDeque<>(1));
        Begun begun = new Begun(challenge.hashCode(), rulings.of(tenant));
        known.remove(begun);
        known.addFirst(begun);
        if (known.size() > EXPORTS_OF_A_SHARD) {
            known.removeLast();
        }
        if (byPlace.size() > SHARDS) {
            byPlace.pollFirstEntry();
        }
    }

    /**
     * The tenant's rulings when the export that ends at this index began, or null if they are not known.
     *
     * @param challenge null from a command of an earlier release
     */
    synchronized @Nullable List<Rulings.Standing> before(Id128 tenant, int shard, @Nullable String challenge,
            long end) {
        return byPlace.getOrDefault(new Place(tenant, shard), new ArrayDeque<>(0)).stream()
                .filter(begun -> challenge == null || begun.challenge == challenge.hashCode()).map(Begun::standings)
                .filter(standings -> standings.stream().allMatch(standing -> standing.index() <= end)).findFirst()
                .orElse(null);
    }
}
