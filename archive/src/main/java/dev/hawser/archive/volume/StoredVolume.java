package dev.hawser.archive.volume;

import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.TenantLayout;
import dev.hawser.protocol.ids.Id128;
import java.util.List;

/**
 * Where a volume is said to lie.
 *
 * @param objects its chain and then its bodies; none if it is one object in log order
 * @param owners as in a {@link TenantLayout}
 */
public record StoredVolume(long attempt, int bytes, List<PageRef> objects, List<Id128> owners) {
    public static StoredVolume of(Base base) {
        TenantLayout layout = base.layout();
        return layout == null
                ? inLogOrder(base.attempt(), base.volumeBytes())
                : byTenant(base.attempt(), layout.objects().subList(0, 1 + layout.owners().size()), layout.owners());
    }

    public static StoredVolume inLogOrder(long attempt, int bytes) {
        return new StoredVolume(attempt, bytes, List.of(), List.of());
    }

    static StoredVolume byTenant(long attempt, List<PageRef> objects, List<Id128> owners) {
        long bytes = objects.stream().mapToLong(PageRef::length).sum();
        return new StoredVolume(attempt, (int) Math.min(bytes, Integer.MAX_VALUE), List.copyOf(objects),
                List.copyOf(owners));
    }

    public boolean isByTenant() {
        return !objects.isEmpty();
    }

    /** The first object, by which messages name the volume. */
    public ObjectId id() {
        return new ObjectId(attempt, 0);
    }
}
