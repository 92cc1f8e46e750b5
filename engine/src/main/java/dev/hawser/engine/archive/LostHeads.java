package dev.hawser.engine.archive;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.TenantLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leaves of a purged shard's heads that the store has spoilt and no node has written again. The leader's next volume replaces them. */
final class LostHeads {
    static final String ALARM = "the archive had lost heads of streams, which this node has made again from the events;"
            + " run `archive verify`";
    /** Time for {@link LostObjects} to mend it. */
    private static final int TRIES = 3;

    private volatile List<ObjectId> lost = List.of();
    private int failures;

    /** Fetches all of a base's heads. Throws {@link StoreException} unless each is sound, or is to be replaced. One call at a time. */
    void check(ShardObjects objects, Base base, boolean mayReplace) {
        List<ObjectId> found = new ArrayList<>();
        for (PageRef object : base.kept()) {
            try {
                objects.page(object);
            } catch (StoreException failure) {
                if (!mayReplace || !failure.isDamage() || base.sweptThrough() == 0
                        || leaves(base).noneMatch(object.object()::equals)
                        || found.size() == TenantLayout.MOST_LOST_HEADS || ++failures < TRIES) {
                    throw failure;
                }
                found.add(object.object());
            }
        }
        failures = found.isEmpty() ? 0 : failures;
        lost = List.copyOf(found);
    }

    /** Those that this base still names. */
    List<ObjectId> in(@Nullable Base base) {
        return base == null ? List.of() : leaves(base).filter(lost::contains).toList();
    }

    private static Stream<ObjectId> leaves(Base base) {
        return base.heads().stream().flatMap(table -> table.leaves().stream()).map(PageRef::object);
    }
}
