package dev.hawser.client.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import dev.hawser.protocol.group.Roster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerTest extends GroupFixture {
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
    void aDeletionStopsAWorkerThatHasYetToRejoinAfterAReset() {
        Worker worker = join();
        feeds.positions("acme").reset("mailer", false);
        losesSaves = true;
        run(1, List.of(worker));
        losesSaves = false;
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

    @ParameterizedTest
    @CsvSource({"2, false, true", "2, true, true", "3, false, false", "3, true, false"})
    void anEventThatTakesLongerThanThePatienceIsGotPast(int count, boolean byTicket, boolean oneShard) {
        Group group = oneShard ? GROUP.withScope(FeedScope.ofStream("acme", "s")) : GROUP;
        List<Worker> workers = IntStream.range(0, count).mapToObj(i -> feeds.worker(group, () -> now).start()).toList();
        StoredEvent slow = shards.append("acme", "s", 1).get(0);
        String[] tickets = workers.stream().map(Worker::ticket).toArray(String[]::new);
        long[] busyUntil = new long[count];
        int tries = 0;
        for (int tick = 0; tick < 480; tick++, now += 250) {
            shards.append("acme", "quick" + tick % 20, 1);
            for (int i = 0; i < count; i++) {
                if (now >= busyUntil[i]) {
                    Worker worker = byTicket ? feeds.worker(group, () -> now).resume(tickets[i]) : workers.get(i);
                    if (worker.next(Duration.ZERO).events().contains(slow)) {
                        // Each try takes a little longer, or it could end at the very moment of the next takeover.
                        busyUntil[i] = now + 15_000 + 1000L * tries++;
                    }
                    tickets[i] = worker.ticket();
                }
            }
        }
        assertFalse(unsaved(group).contains(slow));
        assertTrue(tries <= count + 1, tries + " tries");
        assertEquals(Set.of(4000), patiences());
    }

    @Test
    void aPauseDoesNotSlowTheNextTakeover() {
        Worker paused = join();
        appendEverywhere();
        assertFalse(paused.next(Duration.ZERO).events().isEmpty());
        run(20, List.of(join()));
        assertFalse(paused.save());
        assertEquals(Set.of(4000), patiences());
    }

    private Set<Integer> patiences() {
        return Set.copyOf(feeds.positions("acme").read("mailer").join().roster().members().stream()
                .map(Roster.Member::patienceMillis).toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"Viewed", "Paid"})
    void aBatchIsNotCalledFencedForWhatWasLostBeforeIt(String type) {
        Worker worker = feeds.worker(PAID, () -> now).start();
        int down = worker.shards().get(0);
        shards.append("acme", shards.streamOn(down), 1, type);
        List<StoredEvent> lost = worker.next(Duration.ZERO).events();
        shards.deadShard = down;
        now += 2000;
        assertEquals(shards.append("acme", shards.streamOn(worker.shards().get(1)), 1, "Paid"),
                worker.next(Duration.ZERO).events());
        assertTrue(worker.save());
        shards.deadShard = -1;
        assertEquals(lost, unsaved(PAID));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void workersThatRollBackKeepEveryEventOnce(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Worker> workers = IntStream.range(0, 3).mapToObj(i -> feeds.worker(PAID, () -> now).start()).toList();
        Map<Worker, List<StoredEvent>> inHand = new HashMap<>();
        for (int turn = 0; turn < 3020 || !unsaved(PAID).isEmpty(); turn++) {
            disturb(random, turn < 3000);
            Worker worker = workers.get(turn < 3000 ? random.nextInt(3) : turn % 3);
            try {
                if (inHand.getOrDefault(worker, List.of()).isEmpty()) {
                    inHand.put(worker, worker.next(Duration.ZERO).events());
                } else {
                    handled.addAll(worker.save() ? inHand.get(worker) : List.of());
                    inHand.remove(worker);
                }
            } catch (HawserException noVerdict) {
                assertEquals(ErrorCode.OUTCOME_UNKNOWN, noVerdict.code());
            }
        }
        assertEquals(appended, Set.copyOf(handled));
        assertEquals(appended.size(), handled.size());
    }

    @Test
    void aSaveThatLandsLateDoesNotPassForThatOfALaterBatch() {
        Worker worker = join();
        shards.append("acme", "s", 1);
        worker.next(Duration.ZERO);
        losesSaves = true;
        assertThrows(HawserException.class, worker::save);
        losesSaves = false;
        assertEquals(shards.append("acme", "s", 1), worker.next(Duration.ZERO).events());
        write(late.get(0));
        assertTrue(worker.save());
        assertEquals(List.of(), unsaved(GROUP));
    }

    /** As when a shutdown hook closes a worker that is still asking for its verdict. */
    @Test
    void aBatchThatClosingSavedIsNotCalledFenced() {
        Worker worker = join();
        shards.append("acme", "s", 1);
        worker.next(Duration.ZERO);
        losesSaves = true;
        assertThrows(HawserException.class, worker::save);
        assertThrows(HawserException.class, worker::close);
        write(late.get(1));
        assertTrue(worker.save());
    }

    @Test
    void anInterruptedWorkerSavesAndLeaves() {
        Worker worker = join();
        shards.append("acme", "s", 1);
        worker.next(Duration.ZERO);
        worker.handled(0);
        delayMillis = 20;
        Thread.currentThread().interrupt();
        worker.close();
        assertTrue(Thread.interrupted());
        assertEquals(List.of(), unsaved(GROUP));
        assertEquals(WIDTH, join().shards().size());
    }

    @Test
    void workersThatEachReadALittleAndLeaveTakeTheShardsInTurn() {
        shards.range.shards().forEach(shard -> shards.append("acme", shards.streamOn(shard), 100));
        for (int run = 0; run < WIDTH; run++) {
            try (Worker worker = join()) {
                handled.add(worker.next(Duration.ZERO).events().get(0));
                worker.handled(0);
            }
        }
        assertEquals(WIDTH, handled.stream().map(StoredEvent::stream).distinct().count());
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

    @Test
    void typesThatOnlyHashAlikeAreOtherTypes() {
        for (List<FeedScope> pair : List.of(List.of(GROUP.scope(), GROUP.scope().withTypes("")),
                List.of(GROUP.scope().withTypes("Aa"), GROUP.scope().withTypes("BB")))) {
            Worker first = feeds.join(GROUP.withScope(pair.get(0)));
            assertEquals(ErrorCode.BAD_REQUEST,
                    assertThrows(HawserException.class, () -> feeds.join(GROUP.withScope(pair.get(1)))).code());
            first.close();
        }
    }

    @Test
    void aWorkerThatMayNotReadTheFeedWritesNothing() {
        shards.revoked = true;
        assertEquals(ErrorCode.UNAUTHENTICATED, assertThrows(HawserException.class, this::join).code());
        assertEquals(List.of(), saves);
    }

    @Test
    void batchesGrowAgainForAHandlerWhoseCostIsFixed() {
        for (int millis : List.of(450, 1200)) {
            Worker worker = join();
            shards.append("acme", "s", 1);
            assertEquals(1, worker.next(Duration.ZERO).events().size());
            shards.append("acme", "s", 300);
            int batches = 0;
            do {
                now += millis;
                batches++;
            } while (!worker.next(Duration.ZERO).events().isEmpty());
            assertTrue(batches < 30, batches + " batches");
            worker.close();
        }
    }

    @Test
    void aRosterFitsInAnEventsMetadataAndAWiderFeedIsRefused() {
        long late = 1L << 60;
        for (int width : List.of(4096, 8000, 12_000)) {
            Roster full = new Roster(late, -1, late, List.of(), Collections.nCopies(width, Roster.NOBODY));
            for (long id = 1; full.hasRoom(); id++) {
                full = full.with(new Roster.Member(id, late, (int) Group.MOST_PATIENCE.toMillis()));
            }
            assertTrue(full.members().size() > 1 && full.encode().length <= Limits.METADATA_BYTES, width + " shards");
        }
        assertEquals(ErrorCode.TOO_LARGE, assertThrows(HawserException.class,
                () -> new FakeShards(12_001).feeds("c").resume(GROUP.withScope(FeedScope.ofAllTenants()), null))
                .code());
    }

    @Test
    void aSavesIdIsAboveEveryRandomUuid() {
        join();
        assertTrue(saves.get(0).id().length() > UUID.randomUUID().toString().length());
    }

    @Test
    void aDeadWorkersShardsAreTakenOverAndReadBesideOnesThatAreDown() {
        Worker dead = join();
        Worker live = join();
        run(2, List.of(dead, live));
        shards.silent.addAll(List.of(dead.shards().get(0), live.shards().get(0)));
        appended.addAll(shards.append("acme", shards.streamOn(dead.shards().get(1)), 1));
        while (!handled.containsAll(appended)) {
            // It waits for the silent shards a while longer if it finds nothing.
            shards.append("acme", shards.streamOn(live.shards().stream().filter(shard -> !shards.silent.contains(shard))
                    .findFirst().orElseThrow()), 1);
            now += 1000;
            handled.addAll(live.next(Duration.ZERO).events());
        }
        assertEquals(WIDTH, live.shards().size());
        assertEquals(ErrorCode.UNAVAILABLE, live.trouble().code());
    }

    @Test
    void aPageThatIsGivenUpLeavesItsRoomToTheNext() {
        AtomicInteger room = new AtomicInteger(3);
        Feeds.Sender tight = new Feeds.Sender() {
            @Override
            public CompletableFuture<Reply> send(Request request) {
                return WorkerTest.this.send(request);
            }

            @Override
            public Reply.Failure hold(List<StoredEvent> events) {
                return room.getAndUpdate(left -> left < events.size() ? left : left - events.size()) < events.size()
                        ? Reply.Failure.of(ErrorCode.OVERLOADED, "no room")
                        : null;
            }

            @Override
            public void release(List<StoredEvent> events) {
                room.addAndGet(events.size());
            }
        };
        Worker worker = new Feeds(tight, "key", "cluster", ForkJoinPool.commonPool()).worker(GROUP, () -> now).start();
        shards.silent.add(worker.shards().get(0));
        assertEquals(shards.append("acme", shards.streamOn(worker.shards().get(1)), 3),
                worker.next(Duration.ZERO).events());
        assertEquals(0, room.get());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardWhoseProbeIsQueuedIsWaitedForBeforeASave(boolean restored) {
        Worker worker = join();
        int slow = worker.shards().get(0);
        shards.append("acme", shards.streamOn(slow), 3);
        assertEquals(3, worker.next(Duration.ZERO).events().size());
        shards.silent.add(slow);
        shards.append("acme", shards.streamOn(worker.shards().stream().filter(shard -> shard != slow).findFirst()
                .orElseThrow()), 1);
        assertEquals(1, worker.next(Duration.ZERO).events().size());
        // The probe is still on its way, and what is asked from now on is answered.
        shards.silent.clear();
        if (restored) {
            int written = saves.size();
            shards.restore(slow, 0);
            assertEquals(ErrorCode.BAD_TOKEN, assertThrows(HawserException.class, worker::save).code());
            assertEquals(written, saves.size());
        } else {
            assertTrue(worker.save());
            assertEquals(List.of(),
                    feeds.page(GROUP.scope(), feeds.positions("acme").load("mailer").cursor(), 10).events());
        }
    }

    @Test
    void aGroupThatARecoveryLostIsNotCalledDeleted() {
        Worker worker = join();
        saves.clear();
        assertEquals(ErrorCode.LOST_IN_RESTORE,
                assertThrows(HawserException.class, worker::save).code());
    }

    @Test
    void onceProbesHaveComeLateASlowPageIsFetchedOnlyOnce() {
        Worker worker = join();
        String stream = shards.streamOn(worker.shards().get(0));
        delayMillis = 1500;
        assertEquals(shards.append("acme", stream, 1), worker.next(Duration.ofSeconds(30)).events());
        int before = shards.pagesServed.get();
        assertEquals(shards.append("acme", stream, 1), worker.next(Duration.ofSeconds(30)).events());
        assertEquals(1, shards.pagesServed.get() - before);
    }

    @Test
    void aShardThatIsOnlySlowIsWaitedFor() {
        Worker worker = join();
        appendEverywhere();
        delayMillis = 1100;
        assertFalse(worker.next(Duration.ZERO).events().isEmpty());
    }
}
