package dev.hawser.stores;

import java.io.InterruptedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The thread that makes one other thread's calls to stores. That thread starts it, and so gives it its own priority. */
public final class StandIn {
    private static final int IDLE_SECONDS = 10;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadFactory FACTORY = Thread.ofPlatform().name("hawser-archive-call").daemon().factory();
    private static final ThreadLocal<StandIn> OF_THREAD = ThreadLocal.withInitial(StandIn::new);
    /** On a stand-in's own thread, the call that it makes. */
    private static final ScopedValue<Future<?>> CALL = ScopedValue.newInstance();

    private final AtomicLong cpuNanos = new AtomicLong();
    private ExecutorService thread = newThread();

    private StandIn() {}

    static StandIn ofThisThread() {
        return OF_THREAD.get();
    }

    /** The CPU time that the calling thread has had, with that of its calls to stores. */
    public static long cpuNanosWithCalls() {
        return THREADS.getCurrentThreadCpuTime() + ofThisThread().cpuNanos.get();
    }

    private static ExecutorService newThread() {
        return new ThreadPoolExecutor(0, 1, IDLE_SECONDS, TimeUnit.SECONDS, new LinkedBlockingQueue<>(),
                FACTORY);
    }

    <T> Callable<T> timed(Callable<T> work) {
        return () -> {
            long began = THREADS.getCurrentThreadCpuTime();
            try {
                return work.call();
            } finally {
                cpuNanos.addAndGet(THREADS.getCurrentThreadCpuTime() - began);
            }
        };
    }

    /** @param beside whether another call of the same caller is under way, so that this one needs a thread of its own */
    void start(FutureTask<?> call, boolean beside, Runnable afterwards) {
        Runnable task = () -> {
            ScopedValue.where(CALL, call).run(call);
            afterwards.run();
        };
        if (beside) {
            FACTORY.newThread(task).start();
        } else {
            thread.execute(task);
        }
    }

    /** For a store, between the steps of a call: throws if nobody waits for that any more. */
    static void requireAwaited() throws InterruptedIOException {
        if (CALL.isBound() && CALL.get().isCancelled()) {
            throw new InterruptedIOException("the call was given up");
        }
    }

    /** Later calls get a new thread. */
    void leaveBehind() {
        thread.shutdown();
        thread = newThread();
    }
}
