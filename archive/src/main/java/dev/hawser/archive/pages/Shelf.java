package dev.hawser.archive.pages;

import dev.hawser.protocol.archive.PageRef;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A cache behind the one in memory, and far larger. It gives only bytes that have the page's hash. */
public record Shelf(Function<PageRef, byte @Nullable []> get, BiConsumer<PageRef, byte[]> put) {
    public static final Shelf NONE = new Shelf(_ -> null, (_, _) -> {});
}
