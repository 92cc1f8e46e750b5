package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.Event;
import dev.hawser.api.FeedFilter;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.engine.requests.PositionLags;
import dev.hawser.protocol.Shards;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.EntryMeter;
import dev.hawser.testkit.KnownBug;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which lagging positions the nodes' surveys find. */
class PositionLagsTest {
    private static final Instant OCCURRED = Instant.parse("1901-01-01T00:00:00Z");

    @Test
    void oneThatComesAfterAThousandOthers() {
        Stage.play(1, Shape.plain(5, 3, 1), s -> {
            s.endChecks();
            Cursor start = Cursor.start(new Cursor.Feed(s.world.cluster().toString(), Stage.TENANT, null), 1);
            Cursor end = start.copy();
            end.moveTo(Cursor.Place.after(0, new Anchor(1_000_000, Anchor.UNKNOWN)));
            for (int hundred = 0; hundred < 10; hundred++) {
                List<Call> calls = IntStream.range(100 * hundred, 100 * (hundred + 1))
                        .mapToObj(i -> s.send(s.a, save(s, Stage.TENANT, "current-" + i, end))).toList();
                calls.forEach(call -> assertInstanceOf(Reply.Appended.class, s.await(call)));
            }
            s.commit(s.nodes, save(s, Stage.TENANT, "stopped", start));

            PositionLags lags = s.a.boot().engine().positionLags();
            assertEquals(List.of(0, 1, 1, 1),
                    Stream.generate(() -> lags.survey(() -> true).size()).limit(4).toList());
        });
    }

    /** Or they would use up each survey's share, and the next thousand would wait for many surveys. */
    @Test
    void positionsThatAreUpToDateDoNotEachReadAllTheLaterSaves() {
        Stage.play(1, Shape.plain(5, 3, 1), s -> {
            s.endChecks();
            Cursor start = Cursor.start(new Cursor.Feed(s.world.cluster().toString(), Stage.TENANT, null), 1);
            s.commit();
            for (int i = 0; i < 300; i++) {
                Cursor end = start.copy();
                end.moveTo(Cursor.Place.after(0, s.last(s.a).anchor()));
                s.commit(s.nodes, save(s, Stage.TENANT, "current-" + i, end));
            }
            s.commit(s.nodes, save(s, Stage.TENANT, "stopped", start));

            long before = EntryMeter.bytes();
            assertEquals(1, s.a.boot().engine().positionLags().survey(() -> true).size());
            long bytes = EntryMeter.bytes() - before;
            assertTrue(bytes < 2 << 20, bytes + " bytes");
            s.commit();
            assertEquals(301, s.a.boot().engine().positionLags().survey(() -> true).size());
        });
    }

    @Test
    void oneWhoseEventWaitsOnAShardOfOtherNodes() {
        playApart(_ -> null, s -> {
            assertEquals(List.of(true), found(s, _ -> true));
            assertEquals(List.of(true), found(s, node -> node != s.a.node && node != s.b.node));
        });
    }

    /** Its name may not leave its shard's members. */
    @Test
    void oneOfAStreamThereMayBeBehindUntilItHasPassedTheEvent() {
        playApart(stream -> stream, s -> {
            assertEquals(List.of(false), found(s, _ -> true));
            ShardRange range = s.world.history.directory().tenant("wide").shards();
            Cursor end = Cursor.start(new Cursor.Feed(s.world.cluster().toString(), "wide", first(range, "", 0)), 1);
            end.moveTo(Cursor.Place.after(0, new Anchor(s.last(s.a).index(), Anchor.UNKNOWN)));
            assertInstanceOf(Reply.Appended.class, s.ask(leader(s, 1),
                    new Request.Append(s.world.keys.adminKey(), "wide",
                            Limits.POSITION_PREFIX + first(range, Limits.POSITION_PREFIX, 1), 1,
                            List.of(saveOf("end", end)))));
            s.run(SECOND);
            assertEquals(List.of(), found(s, _ -> true));
        });
    }

    @Test
    void aNodeIsToldNothingOfATenantThatItHoldsNoShardOf() {
        playApart(_ -> null, s -> assertEquals(0, s.nodes.stream().mapToInt(node -> node.boot().engine().positionLags()
                .survey(() -> true, (to, question) -> CompletableFuture.completedFuture(
                        s.world.machine(to).boot().engine().positionLags().answer(99, question)))
                .size()).sum()));
    }

    /** A leader can forge such a save, and the gauge needs no key. Only C holds both shards. */
    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void whatIsFoundInAShardThatAnotherMemberLacksIsTheSameForAnyFilter(boolean ofAll, boolean matches) {
        for (boolean byName : List.of(true, false)) {
            play(s -> Stage.ids(s.c, s.d, s.e),
                    (s, stream) -> new Cursor.Feed(s.world.cluster().toString(), ofAll ? null : "wide", null, byName
                            ? new FeedFilter(matches ? stream : "other", null, null)
                            : new FeedFilter("", null, OCCURRED.plusSeconds(matches ? 1 : -1))),
                    s -> assertEquals(List.of(false), found(s, _ -> true)));
        }
    }

    /** E founded the position's shard, and may have left a forged save there. */
    @Test
    void aNameIsSoughtOnlyWhereAllWhoEverKeptThePositionHaveBeen() {
        play(s -> Stage.ids(s.a, s.b, s.c),
                (s, stream) -> new Cursor.Feed(s.world.cluster().toString(), "wide", stream), s -> {
                    assertEquals(List.of(false), found(s, _ -> true));
                    for (Machine third : List.of(s.e, s.c)) {
                        s.operator.move(0, Stage.ids(s.a, s.b, third));
                        s.recover();
                    }
                    assertEquals(List.of(true), found(s, _ -> true));
                });
    }

    /** E could have forged this save, and can still read the gauge. */
    @Test
    void norForASaveFromBeforeAMemberLeftBothShards() {
        play(s -> Stage.ids(s.a, s.b, s.e),
                (s, stream) -> new Cursor.Feed(s.world.cluster().toString(), "wide", stream), s -> {
                    s.operator.move(0, Stage.ids(s.a, s.b, s.e));
                    s.recover();
                    IntStream.of(0, 1).forEach(shard -> s.operator.move(shard, Stage.ids(s.a, s.b, s.c)));
                    s.recover();
                    KnownBug.shows("but was: <[true]>", () -> assertEquals(List.of(false), found(s, _ -> true)));
                });
    }

    @Test
    void oneOfAllTenantsWhoseEventWaitsOnAShardThatOnlyAFollowerHolds() {
        Stage.play(1, Shape.plain(6, 3, 2), s -> {
            s.operator.move(1, Stage.ids(s.d, s.e, s.c));
            s.operator.createTenant("narrow", 1, _ -> {});
            s.until("the tenant exists", () -> s.world.history.directory().tenant("narrow") != null);
            s.recover();
            s.endChecks();
            s.assume(s.world.history.directory().tenant("narrow").shards().contains(1));
            s.until("D leads", () -> s.d.boot().leads(1));
            s.commit();
            Cursor cursor = Cursor.start(new Cursor.Feed(s.world.cluster().toString(), null, null), 2);
            cursor.moveTo(Cursor.Place.after(1, new Anchor(1_000_000, Anchor.UNKNOWN)));
            assertInstanceOf(Reply.Appended.class, s.ask(s.d, save(s, "narrow", "p", cursor)));
            s.run(SECOND);
            assertEquals(List.of(true), found(s, _ -> true));
        });
    }

    @Test
    void oneWhosePlaceARecoveryHasLost() {
        Stage.play(1, Shape.plain(6, 3, 1), s -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            s.endChecks();
            s.run(2 * SECOND);
            s.c.kill();
            IntStream.range(0, 40).forEach(_ -> s.commit(s.a, s.b));
            Cursor end = Cursor.start(new Cursor.Feed(s.world.cluster().toString(), Stage.TENANT, null), 1);
            end.moveTo(Cursor.Place.after(0, s.last(s.a).anchor().in(Anchor.ORIGINAL)));
            List.of(s.a, s.b).forEach(Machine::wipe);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            s.acceptLoss(0);
            // It stands for a save that another shard has kept.
            s.commit(s.nodes, save(s, Stage.TENANT, "stuck", end));
            s.commit();
            s.run(SECOND);

            assertEquals(1, s.c.boot().engine().positionLags().survey(() -> true).size());
            s.endsDown();
        });
    }

    /** Whether each lag is sure that any node finds, if only some answer their questions. */
    private static List<Boolean> found(Stage s, IntPredicate answers) {
        return s.nodes.stream().flatMap(node -> node.boot().engine().positionLags()
                .survey(() -> true, (to, question) -> answers.test(to)
                        ? CompletableFuture.completedFuture(
                                s.world.machine(to).boot().engine().positionLags().answer(node.node, question))
                        : CompletableFuture.failedFuture(new IOException("down")))
                .stream()).map(PositionLags.Behind::isSure).toList();
    }

    private static Machine leader(Stage s, int shard) {
        return s.nodes.stream().filter(node -> node.boot().leads(shard)).findAny().orElseThrow();
    }

    /** {@code feedOf} takes the event's stream, and gives the feed's. */
    private static void playApart(UnaryOperator<String> feedOf, Consumer<Stage> script) {
        play(s -> Stage.ids(s.d, s.e, s.nodes.get(5)),
                (s, stream) -> new Cursor.Feed(s.world.cluster().toString(), "wide", feedOf.apply(stream)), script);
    }

    /** An event waits on shard 0, which A to C hold, for a position on shard 1. */
    private static void play(Function<Stage, List<Integer>> keepers, BiFunction<Stage, String, Cursor.Feed> feedOf,
            Consumer<Stage> script) {
        Stage.play(1, Shape.plain(6, 3, 2), s -> {
            s.operator.move(1, keepers.apply(s));
            s.operator.createTenant("wide", 2, _ -> {});
            s.until("the tenant exists", () -> s.world.history.directory().tenant("wide") != null);
            s.recover();
            s.endChecks();
            ShardRange range = s.world.history.directory().tenant("wide").shards();
            String stream = first(range, "", 0);
            s.commit(s.nodes, new Request.Append(s.world.keys.adminKey(), "wide", stream, 0,
                    List.of(Event.json("e", "", "1").withOccurredAt(OCCURRED))));
            Cursor.Feed feed = feedOf.apply(s, stream);
            assertInstanceOf(Reply.Appended.class,
                    s.ask(leader(s, 1), save(s, "wide", first(range, Limits.POSITION_PREFIX, 1),
                            Cursor.start(feed, feed.stream() == null ? 2 : 1))));
            s.run(SECOND);
            script.accept(s);
        });
    }

    /** A name that lies on the shard, behind that prefix. */
    private static String first(ShardRange range, String prefix, int shard) {
        return IntStream.iterate(0, i -> i + 1).mapToObj(i -> "n" + i)
                .filter(name -> range.shardOf(prefix + name) == shard)
                .findFirst().orElseThrow();
    }

    private static Request.Append save(Stage s, String tenant, String name, Cursor cursor) {
        return new Request.Append(s.world.keys.adminKey(), tenant, Limits.POSITION_PREFIX + name, 0,
                List.of(saveOf("s-" + name, cursor)));
    }

    private static Event saveOf(String id, Cursor cursor) {
        return Event.binary(id, Limits.POSITION_TYPE, cursor.text().getBytes(StandardCharsets.US_ASCII));
    }
}
