package dev.hawser.directory.accounts;

import java.util.AbstractList;
import java.util.Objects;
import java.util.function.IntFunction;

/** A list whose items are fetched when they are asked for, so that any part of it costs only itself. */
final class ListView<T> extends AbstractList<T> {
    private final int size;
    private final IntFunction<T> item;

    ListView(int size, IntFunction<T> item) {
        this.size = size;
        this.item = item;
    }

    @Override
    public T get(int place) {
        return item.apply(Objects.checkIndex(place, size));
    }

    @Override
    public int size() {
        return size;
    }
}
