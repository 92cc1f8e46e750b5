package dev.hawser.cli.support;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Does something for several items at once, on threads that end with the call. */
public final class Parallel {
    public interface Action<T> {
        void apply(T item) throws IOException, InterruptedException;
    }

    private Parallel() {}

    /** Finishes the action for every item before it reports the first failure. */
    public static <T> void forEach(int atOnce, Collection<T> items, Action<T> action)
            throws IOException, InterruptedException {
        try (ExecutorService pool = Executors.newFixedThreadPool(atOnce)) {
            for (Future<T> done : pool.invokeAll(items.stream().<Callable<T>>map(item -> () -> {
                action.apply(item);
                return item;
            }).toList())) {
                done.get();
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException unchecked) {
                throw unchecked;
            }
            throw e.getCause() instanceof IOException problem ? problem : new IOException(e.getCause());
        }
    }
}
