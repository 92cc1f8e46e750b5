package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.wire.MalformedException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells an object that is damaged from a store that stumbled, since damage can cost a restore events. */
final class Fetch {
    private static final int TRIES = 3;

    private Fetch() {}

    /** Whether the store answered, and the object is the trouble. */
    private static boolean isDamage(StoreException failure) {
        return failure.kind() == StoreException.Kind.MISSING || failure.kind() == StoreException.Kind.WRONG;
    }

    static <T extends @Nullable Object> T patiently(Supplier<T> read) {
        for (int tries = 1;; tries++) {
            try {
                return read.get();
            } catch (StoreException failure) {
                if (tries == TRIES) {
                    throw failure;
                }
            }
        }
    }

    /** Null if what it reads is damaged, of which {@code damage} then hears. */
    static <T> @Nullable T unlessDamaged(Supplier<@Nullable T> read, Consumer<String> damage) {
        try {
            return read.get();
        } catch (StoreException failure) {
            if (!isDamage(failure)) {
                throw failure;
            }
            damage.accept(String.valueOf(failure.getMessage()));
            return null;
        }
    }

    /** {@code check} decodes the object, and throws {@link MalformedException} unless it holds. */
    static <T extends @Nullable Object> T checked(Catalog catalog, ObjectStore.Item item, Function<byte[], T> check) {
        return patiently(() -> {
            try {
                return check.apply(catalog.read(item));
            } catch (MalformedException e) {
                throw StoreException.wrong(item.name(), String.valueOf(e.getMessage()));
            }
        });
    }
}
