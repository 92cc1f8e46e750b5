package dev.hawser.client.feed;

import static dev.hawser.sim.world.Scheduler.MILLI;

import dev.hawser.client.Scheduler;
import dev.hawser.sim.world.World;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;

/** Feeds on the simulator's thread and clock. It is in their package for the constructors that take those. */
public record SimulatedFeeds(World world, Executor executor) implements Scheduler {
    /** A call that blocks needs an executor that runs each task at once, and a sender that has its reply when it returns. */
    public Feeds over(Feeds.Sender sender, String key) {
        return new Feeds(sender, key, world.cluster().toString(), this);
    }

    /** As {@link Feeds#resume}. */
    public Worker resume(Feeds feeds, Group group, String ticket) {
        Worker worker = feeds.worker(group, world::trueMillis);
        return ticket == null ? worker : worker.resume(ticket);
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(task);
    }

    @Override
    public Future<?> schedule(Runnable task, long millis) {
        CompletableFuture<Boolean> due = new CompletableFuture<>();
        world.scheduler.after(millis * MILLI, () -> {
            if (due.complete(true)) {
                task.run();
            }
        });
        return due;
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
}
