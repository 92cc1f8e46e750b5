package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Remains;

/** The removals that a certified base proves. A question may need its heads, and so throw as their source does. */
public record ArchivedRemovals(Base base, PageReader heads) implements Coverage {
    @Override
    public Remains leaves(Id128 tenantId, String stream, long index) {
        return Coverage
                .of(base.rulings(),
                        key -> {
                            StreamHead head = StreamHead.newest(heads, base, key);
                            return head != null && head.isErased();
                        })
                .leaves(tenantId, stream, index);
    }
}
