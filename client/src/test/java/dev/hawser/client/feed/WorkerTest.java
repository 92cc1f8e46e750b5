package dev.hawser.client.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Groups over in-memory shards, by a clock that the test moves. */
@Timeout(60)
class WorkerTest {
    private static final Group GROUP = Group.of("acme", "mailer");
    private static final int WIDTH = 6;

    private final FakeShards shards = new FakeShards(WIDTH);
    private final List<Event> saves = new ArrayList<>();
    /** Saves whose outcome was unknown, and which may yet be written. */
    private final List<Request.Append> late = new ArrayList<>();
    private final Feeds feeds = new Feeds(this::send, "key", "cluster", ForkJoinPool.commonPool());
    private final Set<StoredEvent> appended = new HashSet<>();
    private final List<StoredEvent> handled = new ArrayList<>();
    private long now = 1_000_000;
    private boolean losesSaves;

    @Test
    void workersDivideTheShardsAndRepeatNothing() {
        List<Worker> workers = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            workers.add(join());
            appendEverywhere();
            run(3, workers);
        }
        workers.forEach(worker -> assertEquals(2, worker.shards().size()));
        appendEverywhere();
        run(1, workers);
        workers.remove(0).close();
        appendEverywhere();
        run(3, workers);
        workers.forEach(worker -> assertEquals(3, worker.shards().size()));
        assertEquals(appended, Set.copyOf(handled));
        assertEquals(appended.size(), handled.size());
    }

    @Test
    void aGroupCanStartAtTheEndAndLimitItsBatches() {
        appendEverywhere();
        appended.clear();
        Worker worker = feeds.worker(GROUP.startingAtEnd().withLimit(2), () -> now).start();
        appendEverywhere();
        handled.addAll(worker.next(Duration.ZERO).events());
        assertEquals(2, handled.size());
        run(5, List.of(worker));
        assertEquals(appended, Set.copyOf(handled));
    }

    @Test
    void anIdleGroupWritesNothingEvenWithSpareAndDeadWorkers() {
        List<Worker> workers = IntStream.range(0, WIDTH + 2).mapToObj(i -> join()).toList();
        appendEverywhere();
        run(5, workers);
        int written = saves.size();
        run(60, workers.subList(1, workers.size()));
        assertEquals(written, saves.size());
        assertEquals(appended, Set.copyOf(handled));
    }

    @Test
    void anIdleWorkerAsksItsShardsOnceInAShortWait() {
        Worker worker = join();
        IntStream.range(0, 10).forEach(call -> worker.next(Duration.ofMillis(100)));
        int before = shards.asked.get();
        worker.next(Duration.ofMillis(100));
        assertEquals(WIDTH, shards.asked.get() - before);
        appendEverywhere();
        assertFalse(worker.next(Duration.ofMillis(100)).events().isEmpty());
    }

    @Test
    void aPausedWorkerIsReplacedAndItsLateSaveIsRefused() {
        Worker paused = join();
        Worker other = join();
        run(2, List.of(paused, other));
        appendEverywhere();
        assertFalse(paused.next(Duration.ZERO).events().isEmpty());
        run(3, List.of(other));
        assertEquals(WIDTH / 2, other.shards().size());
        run(4, List.of(other));
        assertEquals(appended, Set.copyOf(handled));

        appendEverywhere();
        String before = feeds.positions("acme").load("mailer").cursor();
        assertFalse(paused.save());
        assertEquals(before, feeds.positions("acme").load("mailer").cursor());
        run(2, List.of(paused, other));
        assertEquals(WIDTH / 2, paused.shards().size());
    }

    @Test
    void aResetFencesTheWorkersAndADeletionStopsThem() {
        Worker worker = join();
        appendEverywhere();
        assertFalse(worker.next(Duration.ZERO).events().isEmpty());
        feeds.positions("acme").reset("mailer", false);
        assertFalse(worker.save());
        run(3, List.of(worker));
        assertEquals(appended, Set.copyOf(handled));
        assertTrue(feeds.positions("acme").delete("mailer"));
        assertEquals(ErrorCode.VERSION_CONFLICT, assertThrows(HawserException.class, worker::save).code());
    }

    @Test
    void workersOfOtherTypesAreRefused() {
        join();
        assertEquals(ErrorCode.BAD_REQUEST, assertThrows(HawserException.class,
                () -> feeds.join(GROUP.withScope(GROUP.scope().withTypes("Paid")))).code());
    }

    @Test
    void workersWhoseHandlersAreSlowStillGetOn() {
        List<Worker> workers = List.of(join(), join());
        run(2, workers);
        appended.addAll(shards.append("acme", "s", 60));
        long[] busyUntil = new long[2];
        for (int tick = 0; tick < 1200; tick++, now += 100) {
            for (int i = 0; i < 2; i++) {
                if (now >= busyUntil[i]) {
                    busyUntil[i] = now + 1000L * workers.get(i).next(Duration.ZERO).events().size();
                }
            }
        }
        assertEquals(0, feeds.lag(GROUP.scope(), feeds.positions("acme").load("mailer").cursor()).events());
    }

    @Test
    void noEventIsSkippedWhateverWorkersClocksAndSavesDo() {
        SplittableRandom random = new SplittableRandom(7);
        List<Worker> workers = new ArrayList<>(List.of(join(), join(), join(), join()));
        for (int step = 0; step < 5000; step++) {
            now += random.nextInt(50) == 0 ? random.nextInt(-20_000, 20_000) : random.nextInt(400);
            losesSaves = random.nextInt(8) == 0;
            int chosen = random.nextInt(workers.size());
            Worker worker = workers.get(chosen);
            switch (random.nextInt(12)) {
                case 0, 1, 2 -> appended.addAll(shards.append("acme", "s" + random.nextInt(30), random.nextInt(1, 4)));
                case 3 -> {
                    if (!late.isEmpty()) {
                        write(late.remove(late.size() - 1));
                    }
                }
                case 4 -> workers.set(chosen, feeds.worker(GROUP, () -> now).resume(worker.ticket()));
                case 5 -> {
                    if (random.nextInt(5) == 0) {
                        // It dies with a batch in hand.
                        worker.next(Duration.ZERO);
                        workers.set(chosen, feeds.worker(GROUP, () -> now));
                    }
                }
                default -> handled.addAll(worker.next(Duration.ZERO).events());
            }
        }
        losesSaves = false;
        run(30, workers);
        assertEquals(appended, Set.copyOf(handled));
    }

    private Worker join() {
        return feeds.worker(GROUP, () -> now).start();
    }

    private void appendEverywhere() {
        shards.range.shards().forEach(shard -> appended.addAll(shards.append("acme", shards.streamOn(shard), 3)));
    }

    private void run(int seconds, List<Worker> workers) {
        for (int tick = 0; tick < 4 * seconds; tick++) {
            now += 250;
            workers.forEach(worker -> handled.addAll(worker.next(Duration.ZERO).events()));
        }
    }

    private CompletableFuture<Reply> send(Request request) {
        if (request instanceof Request.Append append) {
            if (losesSaves) {
                late.add(append);
            }
            return CompletableFuture
                    .completedFuture(losesSaves ? Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "lost") : write(append));
        }
        if (request instanceof Request.Read read) {
            return CompletableFuture.completedFuture(new Reply.Page(saves.isEmpty()
                    ? List.of()
                    : List.of(new StoredEvent("acme", read.stream(), saves.size(), 0, 0, saves.get(saves.size() - 1))),
                    0, saves.size(), "", 1));
        }
        return shards.send(request);
    }

    private Reply write(Request.Append append) {
        if (append.expectedVersion() != saves.size()) {
            return new Reply.Failure(ErrorCode.VERSION_CONFLICT, "another version", 0, saves.size());
        }
        saves.add(append.events().get(0));
        shards.append("acme", append.stream(), 1);
        return new Reply.Appended(saves.size(), "", 1);
    }
}
