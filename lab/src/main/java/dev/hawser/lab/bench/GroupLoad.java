package dev.hawser.lab.bench;

import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import dev.hawser.client.feed.Worker;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Workers of one group that follows all tenants during a run. They time each event's delivery, and check it. */
final class GroupLoad {
    /** The parts of a run share the group, so each then sees only some shards. */
    record Plan(int workers, Supplier<Worker> join) {}

    private static final Duration WAIT = Duration.ofMillis(100);

    private final Streams streams;
    private final Recorder recorder;
    private final boolean seesAll;
    /** For each stream, the newest version that has come. */
    private final AtomicIntegerArray delivered;
    private final List<Worker> workers;
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean ended;

    /** Returns once the group has a position, so that it misses none of the run's events. */
    GroupLoad(Plan plan, Streams streams, Recorder recorder, boolean seesAll) {
        this.streams = streams;
        this.recorder = recorder;
        this.seesAll = seesAll;
        delivered = new AtomicIntegerArray(streams.count());
        workers = Stream.generate(plan.join).limit(plan.workers).toList();
        while (workers.getFirst().shards().isEmpty() && seesAll) {
            workers.getFirst().next(WAIT);
        }
    }

    void start(LongSupplier clock) {
        workers.forEach(worker -> threads
                .add(Thread.ofPlatform().daemon().name("bench-group").start(() -> work(worker, clock))));
    }

    private void work(Worker worker, LongSupplier clock) {
        try (worker) {
            while (!ended) {
                List<StoredEvent> events = worker.next(WAIT).events();
                long now = clock.getAsLong();
                long wallMillis = System.currentTimeMillis();
                for (StoredEvent stored : events) {
                    recorder.delivered(now, TimeUnit.MILLISECONDS.toNanos(wallMillis - stored.timeMillis()));
                    check(stored);
                }
            }
        } catch (HawserException failure) {
            recorder.wrong("the group stopped: " + failure.getMessage());
        }
    }

    /** A group may repeat an event, and never skips one. */
    private void check(StoredEvent stored) {
        int stream = streams.numberOf(stored);
        if (stream >= 0) {
            int before = delivered.getAndAccumulate(stream, (int) stored.version(), Math::max);
            if ((seesAll && stored.version() > before + 1L)
                    || streams.payloads().sequenceOf(stream, stored.event()) == 0) {
                recorder.wrong(streams.describe(stream) + ": group: version " + stored.version()
                        + " follows a gap, or is not an event that was written");
            }
        }
    }

    /** Waits for the acknowledged events. One that has not come in time counts as a miss. */
    void finish(Ledger ledger, Duration timeout) throws InterruptedException {
        Instant deadline = Instant.now().plus(timeout);
        for (int stream = 0; seesAll && stream < ledger.streamCount(); stream++) {
            while (delivered.get(stream) < ledger.newest(stream) && Instant.now().isBefore(deadline)) {
                Thread.sleep(WAIT);
            }
            for (int version = delivered.get(stream); version < ledger.newest(stream); version++) {
                recorder.undelivered();
            }
        }
        ended = true;
        for (Thread thread : threads) {
            thread.join();
        }
    }
}
