package dev.hawser.client.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.PartialSave;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A group over many shards, whose saves hold only what has moved. */
class WideGroupTest extends GroupFixture {
    private boolean refusesParts;

    WideGroupTest() {
        super(100);
        shards.history = Anchor.ORIGINAL;
    }

    @Override
    Reply write(Request.Append append) {
        return refusesParts && isPartial(append.events().get(0))
                ? Reply.Failure.of(ErrorCode.BAD_TOKEN, "not a cursor")
                : super.write(append);
    }

    @Test
    void everyEventIsKeptOnceThroughLostSavesAndTakeovers() {
        SplittableRandom random = new SplittableRandom(1);
        List<Worker> workers = List.of(join(), join(), join());
        Map<Worker, List<StoredEvent>> inHand = new HashMap<>();
        for (int step = 0; step < 1200; step++) {
            disturb(random, step < 1000);
            Worker worker = workers.get(random.nextInt(workers.size()));
            try {
                List<StoredEvent> batch = inHand.computeIfAbsent(worker, same -> worker.next(Duration.ZERO).events());
                handled.addAll(worker.save() ? batch : List.of());
                inHand.remove(worker);
            } catch (HawserException unknown) {
                assertEquals(ErrorCode.OUTCOME_UNKNOWN, unknown.code());
            }
        }
        handled.removeIf(event -> !event.event().type().equals("Paid"));
        assertEquals(appended, Set.copyOf(handled));
        assertEquals(appended.size(), handled.size());
        assertEquals(List.of(), unsaved(GROUP));
        assertTrue(saves.stream().filter(WideGroupTest::isPartial).count() > 100);
    }

    /** Large appends overshoot a shard's share, so that a page fills in the middle of a wave. */
    @Test
    void busyShardsGetManyPagesForEachRoundOfTheOthers() {
        Worker worker = join();
        appendEverywhere();
        run(3, List.of(worker));
        shards.range.shards().stream().limit(8).map(shards::streamOn)
                .forEach(stream -> IntStream.range(0, 200).forEach(entry -> shards.append("acme", stream, 100)));
        int before = shards.asked.get();
        for (int events = 0; events < 50_000;) {
            events += worker.next(Duration.ZERO).events().size();
        }
        int asked = shards.asked.get() - before;
        assertTrue(asked < 1000, asked + " requests");
    }

    @Test
    void aWorkerThatIsBehindFetchesEachEventOnceAndSeldomWaits() {
        Worker worker = join();
        fallBehind(worker);
        int before = shards.eventsServed.get();
        int waits = 0;
        while (handled.size() < appended.size()) {
            int asked = shards.asked.get();
            List<StoredEvent> batch = worker.next(Duration.ZERO).events();
            assertTrue(batch.size() <= GROUP.limit());
            handled.addAll(batch);
            waits += shards.asked.get() > asked ? 1 : 0;
        }
        assertEquals(appended, Set.copyOf(handled));
        int served = shards.eventsServed.get() - before;
        assertTrue(waits <= 16 && served <= 105_000, waits + " pages brought " + served + " events");
    }

    @Test
    void whatWasFetchedAheadIsDroppedWithItsShardOrItsPlace() {
        Worker first = join();
        fallBehind(first);
        for (int batch = 0; batch < 10; batch++) {
            handled.addAll(first.next(Duration.ZERO).events());
        }
        assertTrue(first.save());
        // A save that cannot be confirmed puts the worker back, in the middle of a page.
        shards.deadShard = shards.range.shardOf(first.next(Duration.ZERO).events().get(0).stream());
        assertFalse(first.save());
        shards.deadShard = -1;
        handled.addAll(first.next(Duration.ZERO).events());
        Worker second = join();
        assertTrue(first.save());
        run(30, List.of(first, second));
        assertEquals(appended.size(), handled.size());
        assertEquals(appended, Set.copyOf(handled));
    }

    @Test
    void aHandlerThatIsTooSlowForAWholePageStarvesNoShard() {
        Worker worker = feeds.worker(PAID, () -> now).start();
        shards.range.shards().subList(0, 32).forEach(shard -> IntStream.range(0, 100)
                .forEach(entry -> shards.append("acme", shards.streamOn(shard), 100, "Paid")));
        Set<String> served = new HashSet<>();
        for (int events = 0; events < 70_000;) {
            List<StoredEvent> batch = worker.next(Duration.ZERO).events();
            batch.forEach(event -> served.add(event.stream()));
            events += batch.size();
            now += 2L * batch.size();
        }
        assertEquals(32, served.size());
    }

    private void fallBehind(Worker worker) {
        appendEverywhere();
        run(3, List.of(worker));
        for (int shard : shards.range.shards().subList(0, 10)) {
            for (int entry = 0; entry < 125; entry++) {
                appended.addAll(shards.append("acme", shards.streamOn(shard), 80));
            }
        }
    }

    @Test
    void shardsWithAFewEventsAreAskedOnceAndABusyOneIsNotLeftForTheNextRound() {
        Worker worker = join();
        appendEverywhere();
        run(3, List.of(worker));
        appendEverywhere();
        int before = shards.asked.get();
        assertEquals(300, unsaved(GROUP).size());
        assertEquals(100, shards.asked.get() - before);

        handled.addAll(worker.next(Duration.ZERO).events());
        shards.range.shards().forEach(shard -> appended.addAll(shards.append("acme", shards.streamOn(shard), 9)));
        String busy = shards.streamOn(shards.range.shards().get(50));
        for (int i = 0; i < 500; i++) {
            appended.addAll(shards.append("acme", busy, 1));
        }
        handled.addAll(worker.next(Duration.ZERO).events());
        shards.range.shards().forEach(shard -> appended.addAll(shards.append("acme", shards.streamOn(shard), 50)));
        List<StoredEvent> next = worker.next(Duration.ZERO).events();
        assertEquals(busy, next.get(0).stream());
        handled.addAll(next);
        run(5, List.of(worker));
        assertEquals(appended.size(), handled.size());
        assertEquals(appended, Set.copyOf(handled));
    }

    @Test
    void aWholeSaveComesOnceInSixtyFour() {
        Worker worker = join();
        saveOneByOne(worker, 130);
        assertEquals(3, saves.stream().filter(save -> !isPartial(save)).count());
        assertTrue(saves.stream().filter(WideGroupTest::isPartial).allMatch(save -> save.size() < 50));
    }

    @Test
    void savesThatARestoreLostAreNotTakenForThoseThatHaveTheirVersions() {
        Worker worker = join();
        Positions reader = feeds.positions("acme");
        saveOneByOne(worker, 3);
        reader.load("mailer");
        saves.subList(1, saves.size()).clear();
        for (int depth = 1; depth <= 4; depth++) {
            saves.add(Event.json("again-" + depth, "", new PartialSave(depth, 0, 0, List.of()).text()));
        }
        assertEquals(3, feeds.page(GROUP.scope(), reader.load("mailer").cursor(), 10).events().size());
    }

    @Test
    void savesAreWholeWhileTheClusterRefusesOthers() {
        refusesParts = true;
        Worker worker = join();
        saveOneByOne(worker, 3);
        refusesParts = false;
        saveOneByOne(worker, PartialSave.MOST_DEPTH);
        assertTrue(isPartial(saves.get(saves.size() - 1)));
    }

    @Test
    void aReaderWhoLooksAgainFetchesOnlyTheNewSaves() {
        Worker worker = join();
        Positions reader = feeds.positions("acme");
        saveOneByOne(worker, 20);
        reader.load("mailer");
        for (int more = 0; more < 5; more++) {
            saveOneByOne(worker, more);
            saveBytesRead.set(0);
            Positions.Held held = reader.read("mailer").join();
            assertTrue(saveBytesRead.get() < 50L * (more + 2));
            assertEquals(feeds.positions("acme").read("mailer").join(), held);
        }
    }

    private void saveOneByOne(Worker worker, int events) {
        for (int i = 0; i < events; i++) {
            assertEquals(shards.append("acme", "s" + i, 1), worker.next(Duration.ZERO).events());
            assertEquals(1, unsaved(GROUP).size());
            assertTrue(worker.save());
        }
        assertEquals(List.of(), unsaved(GROUP));
    }

    private static boolean isPartial(Event save) {
        return PartialSave.parse(save.text()) != null;
    }
}
