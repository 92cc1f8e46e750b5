package dev.hawser.client;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A client's threads for feeds: one for their work and timers, and one for each callback that is running. None starts
 * until it is needed. Once closed, it runs tasks on the thread that gives them, so that every future still completes.
 */
final class ClientThreads implements Scheduler {
    /** Longer only if a callback does not return, and that is the application's to end. */
    private static final long CLOSE_WAIT_SECONDS = 1;

    private static final class OwnThread extends Thread {
        OwnThread(Runnable task, String name) {
            super(task, name);
            setDaemon(true);
        }
    }

    private final BooleanSupplier onIoThread;
    private final BooleanSupplier linkBusy;
    private final LinkWindow link = new LinkWindow();
    private final ScheduledThreadPoolExecutor worker = new ScheduledThreadPoolExecutor(1,
            task -> new OwnThread(task, "hawser-client-feeds"));
    private final ExecutorService callbacks = Executors
            .newCachedThreadPool(task -> new OwnThread(task, "hawser-client-callback"));
    private final Set<Runnable> timers = ConcurrentHashMap.newKeySet();

    ClientThreads(BooleanSupplier onIoThread, BooleanSupplier linkBusy) {
        this.linkBusy = linkBusy;
        this.onIoThread = onIoThread;
        worker.setRemoveOnCancelPolicy(true);
    }

    @Override
    public void execute(Runnable task) {
        run(worker, task);
    }

    @Override
    public Future<?> schedule(Runnable task, long millis) {
        CompletableFuture<Void> due = new CompletableFuture<>();
        CompletableFuture<Void> unused = due.thenRun(task);
        Runnable fire = () -> due.complete(null);
        timers.add(fire);
        try {
            Future<?> timer = worker.schedule(fire, millis, TimeUnit.MILLISECONDS);
            unused = due.whenComplete((done, cancelled) -> {
                timers.remove(fire);
                timer.cancel(false);
            });
        } catch (RejectedExecutionException closed) {
            timers.remove(fire);
            fire.run();
        }
        return due;
    }

    @Override
    public Executor callbacks() {
        return task -> run(callbacks, task);
    }

    @Override
    public void requireMayBlock() {
        if (onIoThread.getAsBoolean()) {
            throw new IllegalStateException("a blocking call on the client's own thread would never be answered;"
                    + " use the Async form, or move the callback to an executor");
        }
    }

    @Override
    public boolean isClosed() {
        return worker.isShutdown();
    }

    @Override
    public LinkWindow link() {
        return link;
    }

    @Override
    public boolean isLinkBusy() {
        return linkBusy.getAsBoolean();
    }

    void close() {
        worker.shutdown();
        timers.forEach(Runnable::run);
        callbacks.shutdown();
        if (onIoThread.getAsBoolean() || Thread.currentThread() instanceof OwnThread) {
            return;
        }
        try {
            worker.awaitTermination(CLOSE_WAIT_SECONDS, TimeUnit.SECONDS);
            callbacks.awaitTermination(CLOSE_WAIT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static void run(Executor pool, Runnable task) {
        try {
            pool.execute(task);
        } catch (RejectedExecutionException closed) {
            task.run();
        }
    }
}
