package dev.hawser.lab.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.Json;
import dev.hawser.client.text.JsonText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An honest cluster passes, and each kind of lie is caught. */
class ChecksTest {
    private final FakeCluster cluster = new FakeCluster();
    private final LoadOptions load = new LoadOptions();
    private int calls;

    ChecksTest() {
        load.rate = 5000;
        load.seconds = 0.1;
        load.tenants = 3;
        load.streams = 4;
        load.bytes = 21;
    }

    private Measurement measure(Part part) throws IOException, InterruptedException {
        Workload workload = load.workload(true);
        int tenants = workload.shares().length;
        Streams streams = new Streams(workload, new TenantSet("t", tenants).names(),
                Collections.nCopies(tenants, new ShardRange(0, 2, 4)), "key", part.number() + "-", new Payloads(7));
        Measurement.Run run = new Measurement.Run("test", "client", 1, part.count(), 0.1, 0.02, 10_000, null);
        return new Runner(run, part, streams, _ -> {}).measure(cluster, load.readBack(), null, Audit.byStream(cluster));
    }

    private Report run() throws IOException, InterruptedException {
        return Report.of(List.of(measure(new Part(1, 1))), false);
    }

    private void assertCaught(String example) throws IOException, InterruptedException {
        Report report = run();
        assertTrue(report.failed() && report.wrongExamples().stream().anyMatch(line -> line.contains(example)),
                report.wrongExamples().toString());
    }

    /** Tampers with the 200th append only. */
    private void onOneAppend(BiFunction<Request.Append, Supplier<Reply>, Reply> tamper) {
        cluster.tamper = (request, honest) -> request instanceof Request.Append append && ++calls == 200
                ? tamper.apply(append, honest)
                : honest.get();
    }

    private void onPages(Function<Reply.Page, Reply> tamper) {
        cluster.tamper = (request, honest) -> request instanceof Request.Read
                ? tamper.apply((Reply.Page) honest.get())
                : honest.get();
    }

    @Test
    void anHonestClusterPassesTheWholeMix() throws Exception {
        load.conditional = 0.3;
        load.retries = 0.2;
        load.fresh = 0.5;
        Report report = run();
        assertEquals(List.of(), report.wrongExamples());
        assertEquals(report.offered(), report.acknowledged());
        assertEquals(report.acknowledged() - report.duplicates(), report.reads());
        assertTrue(report.duplicates() > 0);
        assertEquals(cluster.streams.values().stream().mapToInt(List::size).sum(), report.audit().events());
    }

    @Test
    void theMixedLoadReadsBackOnlyItsSingleAppends() throws Exception {
        load.mixed = true;
        load.batch = 10;
        Report report = run();
        assertEquals(List.of(), report.wrongExamples());
        assertEquals(0.25, (double) report.reads() / report.acknowledged(), 0.1);
        assertEquals(List.of(LoadOptions.USAGE_BYTES), cluster.streams.values().stream().flatMap(List::stream)
                .filter(event -> event.json() && JsonText.problem(event.data()) == null).map(Event::size).distinct()
                .toList());
    }

    @Test
    void aBatchThatIsWrittenBackwardsIsCaught() throws Exception {
        load.batch = 10;
        load.reads = 0;
        FakeCluster backwards = new FakeCluster();
        cluster.tamper = (request, honest) -> {
            if (!(request instanceof Request.Batch batch)) {
                return honest.get();
            }
            CompletableFuture<Reply> reply = new CompletableFuture<>();
            backwards.send(new Request.Batch(batch.key(), batch.tenant(), batch.appends().reversed()), reply::complete);
            return new Reply.Batch(((Reply.Batch) reply.join()).results().reversed());
        };
        assertCaught("ahead of an earlier one");
    }

    @Test
    void aTraceIsSentRowForRow(@TempDir Path folder) throws Exception {
        load.rate = 0;
        load.seconds = 0;
        load.trace = Files.writeString(folder.resolve("trace.csv"), """
                at_us,op,tenant,stream,bytes
                10,read,0,a,0
                20,append,0,a,100
                30,append_if,0,a,0
                40,retry,0,a,0
                50,read,0,a,0
                60,read_fresh,1,a,0
                70,scan,0,a,0
                80,retry,1,a,5
                """);
        Report report = run();
        assertEquals(List.of(4L, 4L, 1L, 3L, 1L, 0L), List.of(report.offered(), report.acknowledged(),
                report.duplicates(), report.reads(), report.scans(), report.wrong()));
    }

    @Test
    void partsAddUpToTheWholeLoadAfterAFileRoundTrip() throws Exception {
        long whole = run().offered();
        cluster.streams.clear();
        List<Measurement> parts = new ArrayList<>();
        for (int part = 1; part <= 3; part++) {
            parts.add(Json.MAPPER.readValue(Json.write(measure(new Part(part, 3))), Measurement.class));
        }
        Report merged = Report.of(parts, true);
        assertEquals(whole, merged.acknowledged());
        assertEquals(whole, merged.timeline().getFirst().appends());
        assertEquals(0, merged.wrong());
    }

    @Test
    void unknownAppendsMayOrMayNotBeThere() throws Exception {
        cluster.tamper = (request, honest) -> {
            if (request instanceof Request.Read || ++calls % 10 != 0) {
                return honest.get();
            }
            return Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN,
                    calls % 20 == 0 ? "saved as " + honest.get() : "dropped");
        };
        Report report = run();
        assertEquals(List.of(), report.wrongExamples());
        assertEquals(report.offered(), report.acknowledged() + report.unknown());
        assertTrue(report.appendMs().p99() >= 10_000 && !report.withinLimit());
    }

    @Test
    void aChangedByte() throws Exception {
        onPages(page -> {
            StoredEvent first = page.events().getFirst();
            byte[] data = first.event().data().clone();
            data[20] ^= 1;
            return new Reply.Page(List.of(new StoredEvent("t", "s", first.version(), 0, 0,
                    Event.binary(first.event().id(), first.event().type(), data))), page.next(), page.head(), "t", 1);
        });
        assertCaught("not the event that was written");
    }

    @Test
    void aStaleRead() throws Exception {
        onPages(page -> new Reply.Page(List.of(), 0, page.head() - 1, "t", 1));
        assertCaught("was due");
    }

    @Test
    void aVersionGivenTwice() throws Exception {
        load.reads = 0;
        onOneAppend((append, honest) -> {
            cluster.streams.get(append.stream()).removeLast();
            return honest.get();
        });
        assertCaught("was due");
    }

    @Test
    void aRefusedAppendThatWasSaved() throws Exception {
        onOneAppend((_, honest) -> Reply.Failure.of(ErrorCode.UNAVAILABLE, "yet " + honest.get()));
        assertCaught("repeat or skip");
    }

    @Test
    void aRetryThatIsSavedAgain() throws Exception {
        load.retries = 0.2;
        cluster.tamper = (_, honest) -> {
            Reply reply = honest.get();
            return reply instanceof Reply.Appended first && first.duplicate()
                    ? new Reply.Appended(first.version() + 1, first.token(), 0)
                    : reply;
        };
        assertCaught("did not return the first result");
    }

    @Test
    void onlyTheAuditSeesOldEventsSwapped() throws Exception {
        onOneAppend((_, honest) -> {
            Collections.swap(Collections.max(cluster.streams.values(), Comparator.comparingInt(List::size)), 0, 1);
            return honest.get();
        });
        assertCaught("audit: events are not at their acknowledged versions");
    }

    @Test
    void onlyTheAuditSeesAnOldEventOverwrittenByItsNeighbour() throws Exception {
        onOneAppend((_, honest) -> {
            List<Event> events = Collections.max(cluster.streams.values(), Comparator.comparingInt(List::size));
            events.set(1, events.getFirst());
            return honest.get();
        });
        assertCaught("audit: an event is there twice");
    }
}
