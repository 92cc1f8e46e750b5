package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.PartialSave;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.Events;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.ReadOptions;
import dev.hawser.client.TenantUsage;
import dev.hawser.client.VersionConflictException;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Positions;
import dev.hawser.client.feed.Worker;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Access;
import dev.hawser.engine.Engine;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.requests.PositionLags;
import dev.hawser.node.Await;
import dev.hawser.node.runtime.LagWatch;
import dev.hawser.protocol.group.Roster;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What operators see of tenants and their consumers, and what a node takes as a wide group's save. */
@Timeout(120)
class ConsumersTest {
    private static final int SHARDS = 72;
    private static HttpCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new HttpCluster(folder, 1, SHARDS);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void usageCountsEachEventOnceOnEveryShard() {
        HawserClient client = tenant("metered", 4);
        for (int i = 0; i < 20; i++) {
            client.append("metered", "s" + i % 10, List.of(Event.json("a", "", "123").withMetadata("{}")));
        }
        Feeds feeds = Feeds.of(client);
        feeds.positions("metered").save("p", feeds.end(FeedScope.ofTenant("metered")));
        assertEquals(new TenantUsage(10, 50, 10, 50), client.usage("metered"));
        assertEquals("50", cluster.get(1, client.key(), "/v1/tenants/metered/usage").text("bytes_appended"));
        assertEquals("403 forbidden", cluster.get(1, cluster.tenant("nosy", 1), "/v1/tenants/metered/usage").problem());
    }

    @Test
    void onlyAPositionThatAnEventWaitsForHasLag() {
        HawserClient client = tenant("laggard", 4);
        Feeds feeds = Feeds.of(client);
        Positions positions = feeds.positions("laggard");
        FeedScope whole = FeedScope.ofTenant("laggard");
        PositionLags lags = cluster.nodes.node(1).engine().positionLags();
        client.append("laggard", "s", List.of(Events.json("", "1")));
        positions.save("whole", feeds.end(whole));
        positions.save("stream", feeds.end(FeedScope.ofStream("laggard", "s")));
        for (int i = 0; i < 12; i++) {
            positions.save("others-" + i, feeds.end(whole.withPrefix("other")));
        }
        assertEquals(0, behind(lags, "laggard"));

        client.append("laggard", "s", List.of(Events.json("", "2")));
        assertEquals(2, behind(lags, "laggard"));
        String monitor = cluster.key(Access.MONITOR);
        String admin = cluster.key(Access.ADMIN);
        Await.until("the status names it", () -> cluster.get(1, admin, "/status").body().contains("laggard"));
        String metrics = cluster.get(1, monitor, "/metrics").body();
        assertTrue(metrics.matches("(?s).*\nhawser_position_lag_seconds [1-9].*"));
        assertFalse((metrics + cluster.get(1, monitor, "/status").body()).contains("laggard"));

        positions.reset("whole", true);
        positions.delete("stream");
        assertEquals(0, behind(lags, "laggard"));
    }

    @Test
    void aPositionsLagShowsOnlyWhatItsSaverMayRead() {
        tenant("clinic", 1).append("clinic", "patient-70", List.of(Events.json("", "1")));
        HawserClient curious = tenant("curious", 1);
        Feeds ofAll = Feeds.of(cluster.nodes.admin());
        String start = ofAll.beginning(FeedScope.ofAllTenants().withPrefix("patient-7"));
        PositionLags lags = cluster.nodes.node(1).engine().positionLags();
        Await.until("the level has risen",
                () -> cluster.nodes.node(1).engine().directory().level() >= Build.FIFTH_LEVEL);

        List<Event> save = save("first", start);
        cluster.nodes.admin().append("curious", Limits.POSITION_PREFIX + "p", save);
        assertEquals(1, behind(lags, "curious"));
        assertTrue(curious.append("curious", Limits.POSITION_PREFIX + "p", save).duplicate());

        curious.append("curious", Limits.POSITION_PREFIX + "p", 1,
                save("part", new PartialSave(1, 0, 0, List.of()).text()));
        assertEquals(0, behind(lags, "curious"));
        Feeds.of(curious).positions("curious").save("p", start);
        assertEquals(0, behind(lags, "curious"));
        curious.append("curious", "patient-71", List.of(Events.json("", "1")));
        assertEquals(1, behind(lags, "curious"));
        ofAll.positions("curious").delete("p");
    }

    @Test
    void aSaveHasNoMorePlacesThanItsFeed() {
        HawserClient client = tenant("hoarder", 1);
        String stream = Limits.POSITION_PREFIX + "p";
        Cursor.Feed feed = new Cursor.Feed(client.cluster(), "hoarder", null);
        assertEquals(ErrorCode.BAD_TOKEN, assertThrows(HawserException.class,
                () -> client.append("hoarder", stream, save("wide", Cursor.start(feed, 65_536).text()))).code());

        client.append("hoarder", stream, save("whole", Cursor.start(feed, 1).text()));
        PartialSave repeats = new PartialSave(1, 0, 0, Collections.nCopies(2, new Cursor.Place(0, 0, 0, 0, 0)));
        assertEquals(ErrorCode.BAD_TOKEN, assertThrows(HawserException.class,
                () -> client.append("hoarder", stream, 1, save("part", repeats.text()))).code());
    }

    @Test
    void anEventThatIsDatedInTheFutureHidesNoLag() {
        HawserClient client = tenant("early", 1);
        Positions positions = Feeds.of(client).positions("early");
        positions.save("p", Feeds.of(client).end(FeedScope.ofTenant("early")));
        client.append("early", "s", List.of(Events.json("", "1")));
        LagWatch watch = new LagWatch(cluster.nodes.node(1).engine(), (_, _) -> fail());
        Await.until("it lags", () -> {
            watch.survey(0);
            return watch.worst(true).stream().anyMatch(lag -> lag.seconds() >= 1);
        });
        positions.delete("p");
    }

    @Test
    void theBudgetPaysForASurvey() {
        tenant("surveyed", 64);
        Engine engine = cluster.nodes.node(1).engine();
        LagWatch watch = new LagWatch(engine, (_, _) -> fail());
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long work = Duration.ofSeconds(1).toNanos();
        long paid = engine.counters().get(Counters.Kind.BACKGROUND_NANOS);
        for (long began = threads.getCurrentThreadCpuTime(); threads.getCurrentThreadCpuTime() - began < work;) {
            watch.survey(System.currentTimeMillis());
        }
        Await.until("it is charged", () -> engine.counters().get(Counters.Kind.BACKGROUND_NANOS) - paid > work / 2);
    }

    @Test
    void aPartialSaveMustFitAndCountsLikeAWholeOne() {
        HawserClient client = tenant("broad", SHARDS);
        Feeds feeds = Feeds.of(client);
        Positions positions = feeds.positions("broad");
        String stream = Limits.POSITION_PREFIX + "g";
        try (Worker worker = feeds.join("broad", "g")) {
            String older = null;
            for (int i = 0; i < 3; i++) {
                older = positions.load("g").cursor();
                client.append("broad", "s" + i, List.of(Events.json("", "1")));
                assertEquals(1, worker.next(Duration.ofSeconds(60)).events().size());
                assertTrue(worker.save());
            }
            int depth = PartialSave.depthOf(
                    client.read("broad", stream, ReadOptions.backward()).events().getFirst().event().text());
            assertTrue(depth > 0);
            assertEquals(0, positions.status("g").lag().events());
            assertEquals(0, behind(cluster.nodes.node(1).engine().positionLags(), "broad"));
            String stale = older;
            assertThrows(VersionConflictException.class, () -> positions.save("g", stale));

            long version = positions.load("g").version();
            for (PartialSave misfit : List.of(new PartialSave(depth, 0, 0, List.of()),
                    new PartialSave(depth + 1, 0, 0, List.of(new Cursor.Place(SHARDS, 1, 0, 1, 1))))) {
                Event save = Event.binary("x", Limits.POSITION_TYPE, misfit.text().getBytes(StandardCharsets.UTF_8));
                assertEquals(ErrorCode.BAD_TOKEN, assertThrows(HawserException.class,
                        () -> client.append("broad", stream, version, List.of(save))).code());
            }
        }
    }

    @Test
    void aClientThatKnowsNoPartialSavesLoadsAWholeOne() {
        HawserClient client = tenant("mixed", SHARDS);
        Feeds feeds = Feeds.of(client);
        String stream = Limits.POSITION_PREFIX + "g";
        try (Worker worker = feeds.join("mixed", "g")) {
            for (int i = 0; i < 3; i++) {
                client.append("mixed", "s" + i, List.of(Events.json("", "1")));
                assertEquals(1, worker.next(Duration.ofSeconds(60)).events().size());
                assertTrue(worker.save());

                StoredEvent loaded = ((Reply.Page) client
                        .send(new Request.Read(client.key(), "mixed", stream, 0, 1, true, null)).join()).events()
                        .getFirst();
                assertEquals(List.of(), feeds.page(FeedScope.ofTenant("mixed"), loaded.event().text(), 10).events());
                assertEquals(List.of(loaded.version()),
                        Roster.decode(loaded.event().metadata()).members().stream().map(Roster.Member::wroteAt)
                                .toList());
            }
            assertTrue(PartialSave.depthOf(
                    client.read("mixed", stream, ReadOptions.backward()).events().getFirst().event().text()) > 1);
        }
    }

    @Test
    void otherReadersSavesDoNotHideTheEventThatAPositionWaitsFor() {
        HawserClient client = tenant("buried", 1);
        Feeds feeds = Feeds.of(client);
        Positions positions = feeds.positions("buried");
        FeedScope whole = FeedScope.ofTenant("buried");
        PositionLags watching = cluster.nodes.node(1).engine().positionLags();
        String start = feeds.end(whole);
        positions.save("dead", start);
        for (int i = 0; i < 300; i++) {
            positions.save("alive", start);
        }
        assertEquals(0, behind(watching, "buried"));

        client.append("buried", "s", List.of(Events.json("", "1")));
        positions.save("alive", feeds.end(whole));
        assertEquals(1, behind(watching, "buried"));
        assertEquals(1, behind(cluster.nodes.node(1).engine().positionLags(), "buried"));
        positions.delete("dead");
    }

    private static List<Event> save(String id, String text) {
        return List.of(Event.binary(id, Limits.POSITION_TYPE, text.getBytes(StandardCharsets.UTF_8)));
    }

    private static HawserClient tenant(String name, int shards) {
        return cluster.nodes.admin().withKey(cluster.tenant(name, shards));
    }

    private static long behind(PositionLags lags, String tenant) {
        return lags.survey(() -> true).stream().filter(behind -> behind.tenant().equals(tenant)).count();
    }
}
