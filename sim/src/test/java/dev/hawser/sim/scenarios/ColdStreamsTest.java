package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.followers;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.engine.archive.Archiver;
import dev.hawser.protocol.archive.Base;
import dev.hawser.sim.world.Machine;
import dev.hawser.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams whose heads the nodes have given up, since they do not fit in {@code local-retention}. */
class ColdStreamsTest {
    private static final int STREAMS = 6000;
    private static final String MARKED = "marked";

    private static Request.Append append(Stage s, String stream, long expectedVersion, String id) {
        return new Request.Append(s.key, Stage.TENANT, stream, expectedVersion, List.of(Event.json(id, "", "1")));
    }

    private static void playCold(BiConsumer<Stage, Reply.Atomic> script) {
        Archiving.playArchived((s, archivist) -> {
            commit(s, append(s, MARKED, 0, WipesTest.MARKER));
            List<Reply> replies = IntStream.range(0, STREAMS)
                    .mapToObj(at -> new StreamAppend("invoice-" + at, 0, List.of(Event.json("e1", "", "1"))))
                    .gather(Gatherers.windowFixed(Limits.APPEND_STREAMS))
                    .map(appends -> s.ask(s.leader(members(s)), new Request.Atomic(s.key, Stage.TENANT, appends)))
                    .toList();
            archivist.flushAll();
            Archiving.keepNothing(s);
            Archiving.trimAll(s, 1);
            s.run(3 * SECOND);
            script.accept(s, (Reply.Atomic) replies.getFirst());
        });
    }

    @Test
    void theyTakeAFewBytesAndEveryAnswerIsAsBefore() {
        playCold((s, first) -> {
            for (Machine member : members(s)) {
                long bytes = member.disk.names().stream().filter(name -> name.startsWith("heads-"))
                        .mapToLong(name -> member.disk.contents(name).length).sum();
                assertTrue(bytes > 0 && bytes <= 20 * STREAMS, bytes + " bytes");
            }
            assertEquals(new Reply.Appended(1, first.token(), 0), commit(s, append(s, "invoice-7", 0, "e1")));
            Stage.assertRefused(s.ask(s.leader(members(s)), append(s, "invoice-8", 0, "e2")),
                    ErrorCode.VERSION_CONFLICT);
            assertEquals(2, commit(s, append(s, "invoice-9", 1, "e2")).version());

            List<Event> more = List.of(Event.json("e2", "", "2"));
            Reply both = s.ask(s.leader(members(s)), new Request.Atomic(s.key, Stage.TENANT,
                    List.of(new StreamAppend("invoice-11", 1, more), new StreamAppend("invoice-12", 1, more))));
            assertEquals(List.of(2L, 2L), ((Reply.Atomic) both).versions());

            Machine follower = followers(s).getFirst();
            Reply waited = s.ask(follower,
                    new Request.Feed(s.key, Stage.TENANT, "invoice-13", 0, s.committed(follower), 100, 100));
            assertEquals(List.of(), ((Reply.FeedPage) waited).events());
            Reply feed = s.ask(follower, new Request.Feed(s.key, Stage.TENANT, "invoice-10", 0, 0, 100, 0));
            assertEquals(1, ((Reply.FeedPage) feed).events().size());
            Reply listed = s.ask(follower, new Request.Streams(s.key, Stage.TENANT, 0, "invoice-99", "", 100));
            assertEquals(11, ((Reply.Streams) listed).streams().size());
            members(s).forEach(member -> assertEquals(List.of(), member.boot().alarmsEverRaised()));
        });
    }

    /** By the command, or by a node that purges itself. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasedOnesIdLeavesTheCacheOfHeads(boolean byCommand) {
        playCold((s, _) -> {
            Predicate<Machine> hasCached = node -> node.disk.names().contains("filters")
                    && new String(node.disk.contents("filters"), StandardCharsets.ISO_8859_1)
                            .contains(WipesTest.MARKER);
            s.ask(s.leader(members(s)), append(s, MARKED, 0, "e2"));
            assertTrue(members(s).stream().anyMatch(hasCached), "it is cached");

            new Removing(s).erase(MARKED);
            if (byCommand) {
                assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
            } else {
                WipesTest.wipe(s, WipesTest.flush(s, Archiver.Depth.SWEEP).sweptThrough(), s.nodes);
            }
            assertTrue(members(s).stream().noneMatch(hasCached));
        });
    }

    /** No node has them, and after a purge nothing gives their bytes. */
    @Test
    void theirLostHeadsAreMadeAgainFromTheEvents() {
        playCold((s, _) -> {
            new Removing(s).erase(MARKED);
            assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
            Base damaged = WipesTest.flush(s, Archiver.Depth.VOLUME);
            s.run(5 * SECOND);
            // Too little for the heads, but enough for the next volume, which so is not trimmed.
            s.world.localRetentionBytes = 20 * STREAMS;
            Archiving.restart(s, members(s));
            s.run(5 * SECOND);
            Archiving.objects(s)
                    .remove(WipesTest.objects(s).name(damaged.heads().getFirst().leaves().getFirst().object()));

            CompletableFuture<Void> flushed = s.leader(members(s)).boot().engine().archiveFlush(0);
            s.within(30 * SECOND, "the flush ends", flushed::isDone);
            flushed.join();
            assertTrue(s.report(s.leader(members(s))).alarms().toString().contains("made again from the events"));
            // The shard is quiet, and no purge tells the nodes to take the new base.
            s.run(15 * SECOND);
            for (Machine member : members(s)) {
                member.boot().engine().histories().dropCaches();
                assertInstanceOf(Reply.Streams.class,
                        s.ask(member, new Request.Streams(s.key, Stage.TENANT, 0, "", "", Limits.PAGE_EVENTS)));
            }
            assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
            Stage.assertRefused(s.ask(s.leader(members(s)), append(s, MARKED, 1, "e2")), ErrorCode.ERASED);
            assertEquals(2, commit(s, append(s, "invoice-9", 1, "e2")).version());
        });
    }

    private static void assertWaitsFewTimes(Stage s, Machine at, Request request) {
        at.boot().engine().histories().dropCaches();
        long before = s.world.archive.count(FaultyStore.Fault.SLOW);
        Reply reply = s.ask(at, request);
        long calls = s.world.archive.count(FaultyStore.Fault.SLOW) - before;
        assertTrue(!(reply instanceof Reply.Failure) && calls < (request instanceof Request.Write ? 8 : 60),
                calls + " calls for " + reply.getClass());
    }

    /** Each call to the store takes a quarter of a second. */
    @ParameterizedTest
    @ValueSource(strings = {"listing", "atomic", "batch"})
    void aSlowStoreIsAskedForManyAtOnce(String call) {
        playCold((s, _) -> {
            s.world.archive.set(FaultyStore.Fault.SLOW, 1);
            List<StreamAppend> parts = IntStream.range(0, Limits.APPEND_STREAMS)
                    .mapToObj(at -> new StreamAppend("invoice-" + at, 1, List.of(Event.json("e2", "", "2")))).toList();
            assertWaitsFewTimes(s, s.leader(members(s)), switch (call) {
                case "atomic" -> new Request.Atomic(s.key, Stage.TENANT, parts);
                case "batch" -> new Request.Batch(s.key, Stage.TENANT, parts);
                default -> new Request.Streams(s.key, Stage.TENANT, 0, "", "invoice-2", Limits.PAGE_EVENTS);
            });
        });
    }

    /** The filter that stands for the cold heads is wrong about one name in a thousand. */
    @Test
    void inAnOutageAFewNewStreamsCannotBeBegun() {
        playCold((s, _) -> {
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            Machine leader = s.leader(members(s));
            Reply refused = IntStream.range(0, 2 * STREAMS)
                    .mapToObj(at -> new StreamAppend("new-" + at, 0, List.of(Event.json("e1", "", "1"))))
                    .gather(Gatherers.windowFixed(Limits.APPEND_STREAMS))
                    .map(appends -> s.ask(leader, new Request.Atomic(s.key, Stage.TENANT, appends)))
                    .filter(Reply.Failure.class::isInstance).findFirst().orElse(null);
            KnownBug.shows("this needs the archive", () -> assertNull(refused));
        });
    }

    @Test
    void inAnOutageTheyAreUnavailableAndNothingElseIs() {
        playCold((s, _) -> {
            commit(s, append(s, "invoice-7", 0, "e1"));
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            Machine leader = s.leader(members(s));
            Stage.assertRefused(s.ask(leader, append(s, "invoice-7", 0, "e2")), ErrorCode.VERSION_CONFLICT);
            Set<ErrorCode> refusals = IntStream.range(20, 30)
                    .mapToObj(at -> ((Reply.Failure) s.ask(leader, append(s, "invoice-" + at, 0, "e2"))).code())
                    .collect(Collectors.toSet());
            assertTrue(refusals.contains(ErrorCode.UNAVAILABLE), refusals::toString);
            assertEquals(1, commit(s, append(s, "new", 0, "e1")).version());

            Machine emptied = followers(s).getFirst();
            emptied.wipe();
            emptied.start();
            s.within(30 * SECOND, "it has its shard again", () -> trimmed(emptied) > 0 && s.replica(emptied).answers());
        });
    }
}
