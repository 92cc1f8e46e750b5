package dev.hawser.archive.pages;

import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.wire.MalformedException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Follows pages of bodies to where a purge has put them. It asks the store for an {@link Edition} only once it has missed an object. */
public record Editions(PageReader pages) {
    private static final int MOST_TRIES = 4;

    private record Known(int shard, ObjectId original) {}

    /** Where a page was last found. */
    public PageRef place(PageRef original) {
        return pages.cache().get(new Known(pages.shard(), original.object())) instanceof Edition edition
                ? edition.pages().getOrDefault(original.offset(), original)
                : original;
    }

    /** Gives the reader the places of these pages, in their order. It must prove what it takes from one that has another hash. */
    public <T> T read(List<PageRef> originals, Function<List<PageRef>, T> reader) {
        List<PageRef> places = originals.stream().map(this::place).toList();
        StoreException failure;
        try {
            return readAt(originals, places, reader);
        } catch (StoreException first) {
            failure = first;
        }
        boolean mayHaveMoved = failure.kind() == StoreException.Kind.MISSING || !places.equals(originals);
        // The newest edition may be an upload that was spoilt, and a purge may replace any while it is being read.
        for (int tries = 0; mayHaveMoved && failure.isDamage() && tries < MOST_TRIES; tries++) {
            Map<ObjectId, List<ObjectId>> listed = list(originals);
            mayHaveMoved = !listed.isEmpty() || !places.equals(originals);
            try {
                if (mayHaveMoved) {
                    places = find(originals, listed, tries);
                    return readAt(originals, places, reader);
                }
            } catch (StoreException again) {
                failure = again;
            }
        }
        throw failure;
    }

    /** For a page of an edition that has failed its proof. The next reader looks for another. */
    public StoreException refuted(ObjectId edition, MalformedException why) {
        pages.cache().remove(new Known(pages.shard(), edition.original()));
        return StoreException.wrong(ShardObjects.name(pages.shard(), edition),
                Objects.requireNonNull(why.getMessage()));
    }

    private <T> T readAt(List<PageRef> originals, List<PageRef> places, Function<List<PageRef>, T> reader) {
        try {
            return reader.apply(places);
        } catch (MalformedException e) {
            throw places.equals(originals)
                    ? e
                    : StoreException.wrong(ShardObjects.purgedFolder(pages.shard()),
                            Objects.requireNonNull(e.getMessage()));
        }
    }

    /** Of the objects that have any. */
    private Map<ObjectId, List<ObjectId>> list(List<PageRef> originals) {
        List<ObjectId> objects = originals.stream().map(PageRef::object).distinct().toList();
        objects.forEach(object -> pages.cache().remove(new Known(pages.shard(), object)));
        return pages.source().editions(objects).stream()
                .collect(Collectors.groupingBy(ObjectId::original, LinkedHashMap::new, Collectors.toList()));
    }

    private List<PageRef> find(List<PageRef> originals, Map<ObjectId, List<ObjectId>> listed, int tries) {
        Map<ObjectId, Edition> found = new HashMap<>();
        for (Edition edition : Edition.read(pages.shard(), pages.source(),
                listed.values().stream().map(ids -> ids.get(tries % ids.size())).toList())) {
            pages.cache().put(new Known(pages.shard(), edition.id().original()), edition, edition.heapBytes());
            found.put(edition.id().original(), edition);
        }
        return originals.stream()
                .map(page -> found.containsKey(page.object())
                        ? found.get(page.object()).standingFor(pages.shard(), page)
                        : page)
                .toList();
    }
}
