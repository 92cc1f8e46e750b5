package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.consensus.RaftLog;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node holds only so many uncommitted entries from one sender, about 500 here, and that stops no honest shard. */
class LongTailsTest {
    private static final int AT_ONCE = 25;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void entriesThatNeverCommitStopAtTheSendersRationAndHoldUpNoOtherLeader(boolean inBlocks) {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            floodB(s, Stage.TENANT, List.of(0), 1500, inBlocks);
            long tail = tailOfB(s, 0);
            assertTrue(tail > 400 && tail < 550, "B took " + tail);
            assertTrue(
                    s.b.boot().alarms().stream().anyMatch(alarm -> alarm.startsWith("node " + s.a.node + " has sent")));

            s.isolate(s.b);
            s.a.kill();
            IntStream.range(0, 50).forEach(_ -> s.commit(s.c, s.d, s.e));
            s.network.heal();
            long goal = s.committed(s.leader(List.of(s.c, s.d, s.e)));
            s.until("B catches up", () -> s.committed(s.b) >= goal);
        });
    }

    /** So the lowest can finish without an overdraft, for which a node has no room once several senders have used their rations. */
    @Test
    void pastHalfOfARationOnlyTheLowestShardGoesOn() {
        int shards = 10;
        Stage.play(1, Shape.plain(5, 5, shards), s -> {
            s.operator.createTenant("wide", shards, _ -> {});
            s.settle();
            int higher = IntStream.range(1, shards).filter(s.a.boot()::leads).findFirst().orElseThrow();
            floodB(s, "wide", List.of(0, higher), 300, false);
            assertEquals(300, tailOfB(s, 0));
            assertTrue(tailOfB(s, higher) > 100 && tailOfB(s, higher) <= 150, "B took " + tailOfB(s, higher));

            s.isolate(s.b);
            s.a.kill();
            s.until("others lead both", () -> IntStream.of(0, higher).allMatch(shard -> Stream.of(s.c, s.d, s.e)
                    .anyMatch(node -> node.boot().engine().replica(shard).takesProposals())));
        });
    }

    private static long tailOfB(Stage s, int shard) {
        RaftLog log = s.b.boot().engine().replica(shard).log();
        return log.last().index() - log.committed().index();
    }

    /** A says nothing more about these shards, except to offer B entries that nobody else has, until it has so many of each. */
    private static void floodB(Stage s, String tenant, List<Integer> shards, int entries, boolean inBlocks) {
        s.dam((from, _, message) -> from.machine.equals(s.a) && message instanceof Message.ForShard bound
                && shards.contains(bound.shard()));
        for (int round = 0; round < 60; round++) {
            shards.stream().filter(shard -> tailOfB(s, shard) < entries)
                    .forEach(shard -> offerB(s, tenant, shard, inBlocks));
            s.run(15 * MILLI);
        }
    }

    private static void offerB(Stage s, String tenant, int shard, boolean inBlocks) {
        String stream = IntStream.iterate(0, n -> n + 1).mapToObj(n -> "s" + n)
                .filter(name -> s.world.history.directory().tenant(tenant).shards().shardOf(name) == shard).findFirst()
                .orElseThrow();
        LogPosition last = s.b.boot().engine().replica(shard).log().last();
        List<SealedBatch> batches = new ArrayList<>();
        for (LogPosition end = last; batches.size() < AT_ONCE; end = batches.getLast().last().position()) {
            batches.add(s.forger.batch(s.a.signer(), shard, end.term(), end, s.forger.eventBatch(tenant, stream)));
            s.world.history.tolerate(batches.getLast().first());
        }
        s.deliver(s.a, s.b,
                inBlocks ? s.forger.block(s.a.signer(), batches) : new Message.Append(shard, last.term(), batches));
    }

    @Test
    void aNeededMemberTakesABacklogOfSeveralRationsThatCanBeProvedOnTheWay() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            s.isolate(s.c);
            commit(s, s.key, Stage.TENANT, 1500, 8);
            s.d.kill();
            s.e.kill();
            s.network.heal();
            s.commit(s.a, s.b, s.c);
        });
    }

    /**
     * Only A has them, from an earlier term, so nothing commits on B or C before a whole backlog has arrived. The larger
     * entries go in no run, so they cannot be spilled.
     */
    @ParameterizedTest
    @ValueSource(ints = {10_000, 17_000})
    void backlogsThatCannotBeProvedAndDoNotFitTogetherGoInTurn(int bytes) {
        Stage.play(1, Shape.plain(5, 5, 24), s -> needBacklogs(s, 24, 3, bytes));
    }

    /** Each is three fifths of a ration. */
    @Test
    void soDoBacklogsThatEachTakeMostOfARation() {
        Stage.play(1, Shape.plain(5, 5, 8), s -> needBacklogs(s, 8, 12, 17_000));
    }

    private static void needBacklogs(Stage s, int shards, int rounds, int bytes) {
        Map<String, String> keys = new TreeMap<>();
        IntStream.range(0, shards).mapToObj(n -> "t" + n)
                .forEach(tenant -> s.operator.createTenant(tenant, 1, key -> keys.put(tenant, key)));
        s.until("the tenants exist", () -> keys.size() == shards);
        s.settle();
        s.isolate(s.b, s.c);
        s.run(3 * SECOND);
        // In rounds, since shards are copied in the order of their entries' times.
        for (int round = 0; round < rounds; round++) {
            keys.forEach((tenant, key) -> commit(s, key, tenant, AT_ONCE, bytes));
        }
        s.d.kill();
        s.e.kill();
        s.run(3 * SECOND);
        s.network.heal();
        s.until("every shard takes appends", () -> IntStream.range(0, shards)
                .allMatch(shard -> Stream.of(s.a, s.b, s.c)
                        .anyMatch(node -> node.boot().engine().replica(shard).takesProposals())));
    }

    /** One such backlog is larger than the whole ration. */
    @Test
    void k15ABacklogThatCannotBeProvedOrSpilledStallsItsShard() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            s.isolate(s.b, s.c);
            s.run(3 * SECOND);
            commit(s, s.key, Stage.TENANT, 800, 17_000);
            s.d.kill();
            s.e.kill();
            s.run(3 * SECOND);
            s.network.heal();
            KnownBug.shows("the shard takes appends", () -> s.until("the shard takes appends",
                    () -> Stream.of(s.a, s.b, s.c).anyMatch(node -> s.replica(node).takesProposals())));
            assertTrue(s.b.boot().alarms().stream().anyMatch(alarm -> alarm.contains("uncommitted entries")));
        });
    }

    private static void commit(Stage s, String key, String tenant, int entries, int bytes) {
        int shard = s.world.history.directory().tenant(tenant).shards().shardOf(Stage.STREAM);
        Machine leader = s.nodes.stream().filter(node -> node.boot().engine().replica(shard).takesProposals())
                .findFirst().orElseThrow();
        for (int sent = 0; sent < entries; sent += AT_ONCE) {
            Stream.generate(() -> s.send(leader, new Request.Append(key, tenant, Stage.STREAM,
                    Request.Append.ANY_VERSION, s.newAppend(Request.Append.ANY_VERSION, bytes).events())))
                    .limit(AT_ONCE).toList()
                    .forEach(call -> assertInstanceOf(Reply.Appended.class, s.await(call)));
        }
    }
}
