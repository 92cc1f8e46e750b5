package dev.hawser.client;

import dev.hawser.api.Anchor;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The entries at which a client's last pages by index ended, so that the next page can show which history its index is of. */
final class PageEnds {
    private static final int MOST = 16_384;

    /** An index in one shard's feed. */
    record End(@Nullable String tenant, @Nullable String stream, int shard, long index) {}

    private final Map<End, Anchor> known = new LinkedHashMap<>(16, 0.75f, true);

    /** An index that no page has given stays bare. */
    synchronized Anchor at(End end) {
        return known.getOrDefault(end, new Anchor(end.index, Anchor.UNKNOWN));
    }

    /** If two histories have given an index, the first stays: the reader of the lost one must be refused. */
    synchronized void note(End end, Anchor entry) {
        known.putIfAbsent(end, entry);
        if (known.size() > MOST) {
            known.remove(known.keySet().iterator().next());
        }
    }
}
