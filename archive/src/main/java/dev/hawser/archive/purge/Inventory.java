package dev.hawser.archive.purge;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All that the store keeps of a shard, by name. */
record Inventory(NavigableMap<String, List<Shredder.Copy>> byName) {
    /** Throws {@link StoreException} if the listing of versions lacks an object that is there. */
    static Inventory take(ShardObjects objects, Shredder shredder) {
        NavigableMap<String, List<Shredder.Copy>> byName = new TreeMap<>();
        for (String folder : List.of(objects.folder(), ShardObjects.purgedFolder(objects.shard()))) {
            List<ObjectStore.Item> plain = objects.store().listAll(folder, "");
            byName.putAll(shredder.copies(folder).stream().collect(Collectors.groupingBy(Shredder.Copy::name)));
            for (ObjectStore.Item item : plain) {
                if (!byName.containsKey(item.name()) && item.size() > 0 && gives(objects, item.name())) {
                    throw new StoreException(StoreException.Kind.UNAVAILABLE,
                            "the store's listing of versions lacks " + item.name() + ", so it cannot be purged");
                }
            }
        }
        return new Inventory(byName);
    }

    static boolean gives(ShardObjects objects, String name) {
        try {
            objects.store().get(name, 0, 1);
            return true;
        } catch (StoreException failure) {
            if (failure.kind() != StoreException.Kind.MISSING) {
                throw failure;
            }
            return false;
        }
    }

    boolean has(String name) {
        return byName.containsKey(name);
    }

    List<Shredder.Copy> of(String name) {
        return byName.getOrDefault(name, List.of());
    }

    Stream<Shredder.Copy> under(String folder) {
        return byName.subMap(folder, folder + Character.MAX_VALUE).values().stream().flatMap(List::stream);
    }

    Stream<Shredder.Copy> all() {
        return under("");
    }
}
