package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.ids.Id128;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A volume as a later base's index has it, for when its own base cannot be proved. Every call may throw as the reader's source does. */
public record IndexedVolume(long attempt, long first, long last) {
    /** Those through the end of one, the oldest first. */
    public static List<IndexedVolume> through(Base later, PageReader pages, long end) {
        List<IndexedVolume> volumes = new ArrayList<>();
        new IndexTables(later.index(), pages).pagesBetween(1, end).forEach(row -> {
            long attempt = row.page().object().attempt();
            IndexedVolume before = volumes.isEmpty() ? null : volumes.getLast();
            long first = before == null ? 1 : before.attempt == attempt ? volumes.removeLast().first : before.last + 1;
            volumes.add(new IndexedVolume(attempt, first, Keys.lastIndexOf(row.key())));
        });
        return volumes;
    }

    /** Its objects of bodies, each with whether it may have events of these tenants. */
    public Map<ObjectId, Boolean> bodies(Base later, PageReader pages, Set<Id128> tenants) {
        if (last <= later.logOrderThrough()) {
            return Map.of(new ObjectId(attempt, 0), !tenants.isEmpty());
        }
        Set<Long> owners = tenants.stream().map(Id128::high).collect(Collectors.toSet());
        return new IndexTables(later.index(), pages).pagesOfVolume(last).collect(Collectors.toMap(
                row -> row.page().object(), row -> owners.contains(row.owner()), Boolean::logicalOr,
                LinkedHashMap::new));
    }
}
