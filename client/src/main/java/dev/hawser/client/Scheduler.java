package dev.hawser.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The threads on which a feed does its work between requests. Tasks are short, and are never the application's. */
public interface Scheduler extends Executor {
    /** Runs a task later, unless the result is cancelled first. Closing runs it at once. */
    Future<?> schedule(Runnable task, long millis);

    /** Where the futures that the application holds complete, so that a slow callback holds up nothing else. */
    Executor callbacks();

    /** Throws {@link IllegalStateException} on a thread that an answer would need. */
    void requireMayBlock();

    /** A future that {@link #requireMayBlock} guards against being waited for. */
    default <T> CompletableFuture<T> newFuture() {
        return new GuardedFuture<>(this::requireMayBlock);
    }

    boolean isClosed();

    /** Whether the client has just been receiving without a break, so that a late answer may only be queueing. */
    default boolean isLinkBusy() {
        return false;
    }

    /** How many shards' pages the client's link carries at once. Null for a server, whose nodes are near. */
    default @Nullable LinkWindow link() {
        return null;
    }

    /** For a server, whose callbacks are its own and never block. */
    static Scheduler over(Executor executor) {
        return new Scheduler() {
            @Override
            public void execute(Runnable task) {
                executor.execute(task);
            }

            @Override
            public Future<?> schedule(Runnable task, long millis) {
                CompletableFuture<Boolean> due = new CompletableFuture<>();
                CompletableFuture<Void> unused = due.thenRunAsync(task, executor);
                return due.completeOnTimeout(true, millis, TimeUnit.MILLISECONDS);
            }

            @Override
            public Executor callbacks() {
                return Runnable::run;
            }

            @Override
            public void requireMayBlock() {}

            @Override
            public boolean isClosed() {
                return false;
            }
        };
    }
}
