package dev.hawser.archive.catalog;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.wire.MalformedException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells an object that is damaged from a store that stumbled, since to pass one over can cost events. */
public final class Fetch {
    private static final int TRIES = 3;

    private Fetch() {}

    public static <T extends @Nullable Object> T patiently(Supplier<T> read) {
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
    public static <T> @Nullable T unlessDamaged(Supplier<@Nullable T> read, Consumer<String> damage) {
        try {
            return read.get();
        } catch (StoreException failure) {
            if (!failure.isDamage()) {
                throw failure;
            }
            damage.accept(String.valueOf(failure.getMessage()));
            return null;
        }
    }

    /** {@code check} decodes the object, and throws {@link MalformedException} unless it holds. */
    public static <T extends @Nullable Object> T checked(Catalog catalog, ObjectStore.Item item,
            Function<byte[], T> check) {
        return patiently(() -> {
            try {
                return check.apply(catalog.read(item));
            } catch (MalformedException e) {
                throw StoreException.wrong(item.name(), String.valueOf(e.getMessage()));
            }
        });
    }
}
