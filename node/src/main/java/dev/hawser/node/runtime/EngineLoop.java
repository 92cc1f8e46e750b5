package dev.hawser.node.runtime;

import dev.hawser.transport.WakeBatch;
import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Calls an engine's step on one event loop: when woken, when its next timer is due, and never otherwise. */
public final class EngineLoop {
    private final EventLoop loop;
    private final Consumer<Throwable> crashed;
    /** Set until {@link #start}, so that early wake-ups wait for it. */
    private final AtomicBoolean woken = new AtomicBoolean(true);
    // Made once: with a node's compiler flags, each new lambda is a native call.
    private final Runnable onWake = this::onWake;
    private final Runnable run = this::run;
    private final Runnable oneStep = this::step;
    private @Nullable LongSupplier step;
    private @Nullable Future<?> timer;

    public EngineLoop(EventLoop loop, Consumer<Throwable> crashed) {
        this.loop = loop;
        this.crashed = crashed;
    }

    /** {@code step} returns the nanoseconds until it next needs a call. */
    public void start(LongSupplier engineStep) {
        loop.execute(() -> {
            step = engineStep;
            onWake();
        });
    }

    public void wake() {
        if (!woken.get() && woken.compareAndSet(false, true) && !loop.isShuttingDown()) {
            loop.execute(onWake);
        }
    }

    /** Returns once no step is running and none will. */
    public void stop() {
        loop.submit(() -> {
            step = null;
        }).awaitUninterruptibly();
    }

    private void onWake() {
        woken.set(false);
        run();
    }

    private void run() {
        WakeBatch.of(oneStep);
    }

    private void step() {
        if (step == null) {
            return;
        }
        if (timer != null) {
            timer.cancel(false);
        }
        try {
            long nanos = step.getAsLong();
            // Even a step that is due now goes through the timer, which lets the sockets of a shared loop go first.
            if (!woken.get()) {
                timer = loop.schedule(run, nanos, TimeUnit.NANOSECONDS);
            }
        } catch (RuntimeException | Error bug) {
            // The engine's state can no longer be trusted; a restart rebuilds it from the log.
            step = null;
            crashed.accept(bug);
        }
    }
}
