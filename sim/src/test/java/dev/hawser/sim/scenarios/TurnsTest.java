package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.directory.records.Change;
import dev.hawser.engine.requests.PositionLags;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Shape;
import dev.hawser.sim.world.Watcher;
import dev.hawser.storage.EntryMeter;
import dev.hawser.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A caller's work is counted by the entries that it reads, and is done in turns that neighbours can wait for. */
class TurnsTest {
    private static final int MIB = 1 << 20;
    private static final int DOCUMENT_BYTES = 1_000_000;

    /** What one call cost node A. */
    private static final class Bill implements Watcher {
        final Reply reply;
        long bytes;
        long mostInOneTask;
        int tasks;
        private final Boot node;

        Bill(Stage s, Request request) {
            node = s.a.boot();
            s.world.watch(this);
            long before = EntryMeter.bytes();
            Call call = s.send(s.a, request);
            s.until("the call is answered", () -> {
                mostInOneTask = Math.max(mostInOneTask, EntryMeter.bytes() - before - bytes);
                bytes = EntryMeter.bytes() - before;
                return call.reply() != null;
            });
            reply = call.reply();
        }

        @Override
        public void offloading(Boot boot) {
            tasks += boot.equals(node) ? 1 : 0;
        }
    }

    private static void play(Consumer<Stage> script) {
        Stage.play(1, Shape.plain(5, 5, 1), script);
    }

    private static Event small(String id) {
        return Event.binary(id, "", new byte[9]);
    }

    private static StreamAppend append(String stream, Event event) {
        return new StreamAppend(stream, List.of(event));
    }

    private static void storeBesideADocument(Stage s, String id, List<StreamAppend> small) {
        assertInstanceOf(Reply.Atomic.class, s.ask(s.a, new Request.Atomic(s.key, Stage.TENANT, Stream
                .concat(small.stream(), Stream.of(append("documents", Event.binary(id, "", new byte[DOCUMENT_BYTES]))))
                .toList())));
    }

    /** Each event of {@link Stage#STREAM} lies in a large entry. */
    private static List<Event> storeAudit(Stage s, int events) {
        List<Event> stored = IntStream.range(0, events).mapToObj(i -> small("line" + i)).toList();
        stored.forEach(event -> storeBesideADocument(s, event.id(), List.of(append("audit", event))));
        return stored;
    }

    private static List<Reply> results(Reply batch) {
        return assertInstanceOf(Reply.Batch.class, batch).results();
    }

    @Test
    void theRepeatsOfABatchShareOneReadingOfTheirEntry() {
        play(s -> {
            List<StreamAppend> small = IntStream.range(0, 99).mapToObj(i -> append("s" + i, small("e"))).toList();
            storeBesideADocument(s, "d", small);

            Bill retry = new Bill(s, new Request.Batch(s.key, Stage.TENANT, small));
            assertTrue(results(retry.reply).stream().allMatch(Reply::duplicate));
            assertTrue(retry.bytes < 10 * MIB, retry.bytes + " bytes");
        });
    }

    @Test
    void aBatchsRepeatsToOneStreamDoNotEachWaitForTheLoop() {
        play(s -> {
            List<StreamAppend> appends = new ArrayList<>(
                    IntStream.range(0, 990).mapToObj(i -> append("meter", small("u" + i))).toList());
            List<Reply> first = results(s.ask(s.a, new Request.Batch(s.key, Stage.TENANT, appends)));
            appends.addAll(List.of(append("meter", small("new")), appends.get(7),
                    append("meter", Event.binary("u8", "other", new byte[1])), appends.get(9)));

            Bill retry = new Bill(s, new Request.Batch(s.key, Stage.TENANT, appends));
            List<Reply> results = results(retry.reply);
            assertEquals(first.stream().map(Reply.Appended.class::cast)
                    .map(result -> new Reply.Appended(result.version(), result.token(), 0)).toList(),
                    results.subList(0, 990));
            assertEquals(991, assertInstanceOf(Reply.Appended.class, results.get(990)).version());
            assertEquals(results.get(7), results.get(991));
            Stage.assertRefused(results.get(992), ErrorCode.ID_CONFLICT);
            Stage.assertRefused(results.get(993), ErrorCode.SKIPPED);
            assertTrue(retry.tasks < 30, retry.tasks + " tasks");
        });
    }

    @Test
    void pagesAndRetriesOfSmallEventsInLargeEntriesTakeSeveralTurns() {
        play(s -> {
            List<Event> stored = storeAudit(s, 24);

            List<Long> versions = new ArrayList<>();
            for (long from = 1; from != 0;) {
                Bill read = new Bill(s,
                        new Request.Read(s.key, Stage.TENANT, "audit", from, Limits.PAGE_EVENTS, false, null));
                assertTrue(read.mostInOneTask < 20 * MIB, read.mostInOneTask + " bytes");
                Reply.Page page = assertInstanceOf(Reply.Page.class, read.reply);
                page.events().stream().map(StoredEvent::version).forEach(versions::add);
                from = page.next();
            }
            assertEquals(LongStream.rangeClosed(1, 24).boxed().toList(), versions);

            Bill retry = new Bill(s,
                    new Request.Append(s.key, Stage.TENANT, "audit", Request.Append.ANY_VERSION, stored));
            assertTrue(retry.reply.duplicate());
            assertTrue(retry.mostInOneTask < 20 * MIB, retry.mostInOneTask + " bytes");
        });
    }

    /** So on a busy node, one whose events lie in 1,000 large entries may be late at every try. */
    @Test
    void aBatchOfRepeatsGoesOnFromWhereItsLastTryCame() {
        play(s -> {
            Request batch = new Request.Batch(s.key, Stage.TENANT,
                    storeAudit(s, 8).stream().map(event -> append("audit", event)).toList());
            Bill first = new Bill(s, batch);
            Bill second = new Bill(s, batch);
            assertTrue(results(second.reply).stream().allMatch(Reply::duplicate));
            KnownBug.shows("it reads all again",
                    () -> assertTrue(second.bytes < first.bytes / 2, "it reads all again"));
        });
    }

    /** A trim's edge, or a commit that passes the count, leaves a span of the index that only its entries can tell. */
    @Test
    void usageReadsEachEntryOfAnEdgeOnceAndInSeveralTurns() {
        Archiving.playKeeping((s, archivist) -> {
            Archiving.archive(s, archivist, 3);
            Archiving.keepNothing(s);
            Archiving.trimAll(s, 1);
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            Request usage = new Request.Usage(s.key, Stage.TENANT, 0);
            long before = assertInstanceOf(Reply.Usage.class, s.ask(s.a, usage)).events();
            IntStream.range(0, 24)
                    .forEach(_ -> Archiving.commit(s, s.newAppend(Request.Append.ANY_VERSION, DOCUMENT_BYTES)));

            Bill first = new Bill(s, usage);
            assertEquals(before + 24, assertInstanceOf(Reply.Usage.class, first.reply).events());
            assertTrue(first.mostInOneTask < 20 * MIB, first.mostInOneTask + " bytes");
            Bill second = new Bill(s, usage);
            assertEquals(first.reply, second.reply);
            assertTrue(second.bytes < MIB, second.bytes + " bytes");
        });
    }

    @Test
    void aSurveyOfLagsLeavesATenantThatHasReadItsShareAndGoesOnThereTheNextTime() {
        play(s -> {
            Cursor cursor = Cursor.start(new Cursor.Feed(s.world.cluster().toString(), Stage.TENANT, null), 1);
            cursor.moveTo(Cursor.Place.after(0, s.last(s.a).anchor()));
            storeAudit(s, 1);
            Event save = Event.binary("s", Limits.POSITION_TYPE, cursor.text().getBytes(StandardCharsets.US_ASCII));
            IntStream.range(0, 100).forEach(i -> s.commit(List.of(s.a), new Request.Append(s.key, Stage.TENANT,
                    Limits.POSITION_PREFIX + i, Request.Append.ANY_VERSION, List.of(save))));

            PositionLags lags = s.a.boot().engine().positionLags();
            long before = EntryMeter.bytes();
            assertFalse(lags.survey(() -> true).isEmpty());
            long bytes = EntryMeter.bytes() - before;
            assertTrue(bytes < 70 * MIB, bytes + " bytes");
            assertEquals(100, lags.survey(() -> true).size());
        });
    }

    @Test
    void erasuresHaveAQuotaOfTheirOwn() {
        Removing.play((s, removing) -> {
            assertNull(removing.order(new Change.SetQuota(Stage.TENANT, 10)));
            s.run(SECOND);
            s.commit();
            removing.erase("first");
            assertTrue(
                    Stage.assertRefused(removing.tryErase("second"), ErrorCode.OVERLOADED).message().contains("quota"));
            assertTrue(removing.erase("first").duplicate());
        });
    }

    @Test
    void aShortPageThatReadsMuchBeginsAgainAmongTheScans() {
        play(s -> {
            storeAudit(s, 10);

            Bill read = new Bill(s, new Request.Read(s.key, Stage.TENANT, "audit", 1, 10, false, null));
            assertEquals(10, assertInstanceOf(Reply.Page.class, read.reply).events().size());
            assertEquals(2, read.tasks);
        });
    }
}
