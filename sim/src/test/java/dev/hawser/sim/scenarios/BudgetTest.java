package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.consensus.Replica;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.LeaderZones;
import dev.hawser.engine.loop.Budget;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.engine.loop.StorePacer;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Urgency;
import dev.hawser.sim.world.Keys;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies take what the machines at both ends can spare, and appends never wait for one that they do not need. */
class BudgetTest {
    private static final int SHARDS = 4;
    private static final int HISTORY_BYTES = 2 << 20;
    /** Machines so small that a short history takes them seconds. */
    private static final double CORES = 0.05;

    private static void play(BiConsumer<Stage, Traffic> script) {
        play(HISTORY_BYTES, script);
    }

    /** Ten nodes, every one with callers, and a history in shard 0. The script gets that shard's traffic. */
    private static void play(int historyBytes, BiConsumer<Stage, Traffic> script) {
        Stage.play(1, Shape.plain(10, 5, SHARDS), s -> {
            Map<String, String> keys = new TreeMap<>();
            IntStream.range(0, SHARDS).mapToObj(n -> "t" + n)
                    .forEach(tenant -> s.operator.createTenant(tenant, 1, key -> keys.put(tenant, key)));
            s.until("the tenants exist", () -> keys.size() == SHARDS);
            s.settle();
            for (int bytes = 0; bytes < historyBytes; bytes += 8000) {
                s.commit(List.of(s.a), s.newAppend(-1, 8000));
            }
            List<Traffic> all = new ArrayList<>();
            keys.forEach((tenant, key) -> all.add(new Traffic(s, tenant, key).start(10)));
            all.add(new Traffic(s, Stage.TENANT, s.key).start(50));
            s.run(SECOND);
            script.accept(s, all.getLast());
            all.forEach(Traffic::stop);
        });
    }

    private static void leaveIdle(Stage s, double idle, Machine... machines) {
        Stream.of(machines).forEach(machine -> machine.reportLoad(() -> new MachineLoad(CORES, idle, 0)));
        s.run(4 * SECOND);
    }

    /** The store's steps pay for their waits, which on a busy machine are long. */
    @Test
    void trimsKeepUpWhileTheIndexTakesAllOfItsShare() {
        Archiving.play(s -> {
            List<Machine> members = Archiving.members(s);
            Traffic traffic = new Traffic(s, Stage.TENANT, s.key).start(20);
            members.forEach(member -> member.reportLoad(() -> new MachineLoad(1, 0, 0)));
            s.run(4 * SECOND);
            for (Machine member : members) {
                Budget budget = ((StorePacer) member.boot().store().pacer()).loop().budget;
                IntStream.range(0, 60).forEach(_ -> budget.await(Urgency.INDEX, () -> 50_000_000));
            }
            long committed = s.committed(s.leader(members));
            s.within(20 * SECOND, "all have trimmed",
                    () -> members.stream().allMatch(member -> Archiving.trimmed(member) >= committed));
            traffic.stop();
        });
    }

    private static long spent(Machine machine) {
        return machine.boot().engine().counters().get(Counters.Kind.BACKGROUND_NANOS);
    }

    private static boolean hasCopied(Stage s, Machine machine, long index) {
        return s.replica(machine) != null && s.last(machine).index() >= index;
    }

    /** Gives E's seat to F, and returns the share of its machine that this node spent while F copied. */
    private static double shareOfACopy(Stage s, Machine watched) {
        Machine f = s.nodes.get(5);
        long end = s.last(s.a).index();
        s.operator.move(0, Stage.ids(s.a, s.b, s.c, s.d, f));
        s.until("the copy is under way", () -> hasCopied(s, f, end / 4));
        long began = s.world.scheduler.now();
        long before = spent(watched);
        s.until("F has the history", () -> hasCopied(s, f, end));
        double share = (double) (spent(watched) - before) / CORES / (s.world.scheduler.now() - began);
        s.untilMoved(s.a, s.b, s.c, s.d, f);
        return share;
    }

    @Test
    void aMoveEndsOnASmallShareOfAReceiverThatHasNoIdleTime() {
        play((s, traffic) -> {
            leaveIdle(s, 0, s.nodes.get(5));
            double share = shareOfACopy(s, s.nodes.get(5));
            assertTrue(share > 0.06 && share < 0.14, "it took " + share);
        });
    }

    /** Gives E's seat to F, and returns where the history ended then. */
    private static long beginCopyWithNoIdleTime(Stage s, Machine f) {
        s.nodes.forEach(machine -> machine.reportLoad(() -> new MachineLoad(machine.equals(f) ? 1 : CORES, 0, 0)));
        s.run(20 * SECOND);
        long end = s.last(s.a).index();
        s.operator.move(0, Stage.ids(s.a, s.b, s.c, s.d, f));
        s.within(100 * SECOND, "the copy begins", () -> hasCopied(s, f, 5));
        return end;
    }

    /** A longer history needs more than the least share to end in 20 s. */
    @ParameterizedTest
    @CsvSource({"2, 0.02, 0.04, 10", "12, 0.04, 0.07, 22"})
    void aSenderWithNoIdleTimeGivesAMoveWhatItNeedsToEndInGoodTime(int megabytes, double least, double most,
            int seconds) {
        play(megabytes << 20, (s, traffic) -> {
            Machine f = s.nodes.get(5);
            long end = beginCopyWithNoIdleTime(s, f);
            long began = s.world.scheduler.now();
            long before = spent(s.a);
            s.within(seconds * SECOND, "F has the history", () -> hasCopied(s, f, end));
            double share = (spent(s.a) - before) / CORES / (s.world.scheduler.now() - began);
            assertTrue(share > least && share < most, "it took " + share);
            s.nodes.forEach(machine -> machine.reportLoad(() -> new MachineLoad(1, 0.5, 0)));
            s.untilMoved(s.a, s.b, s.c, s.d, f);
        });
    }

    /** Only a finished copy lets a new member take load off the rest. */
    @Test
    void aSenderWithNoRoomFinishesReplacementsOneByOne() {
        play(0, (s, traffic) -> {
            Machine f = s.nodes.get(5);
            Map<Integer, Long> ends = new TreeMap<>();
            for (int shard = 0; shard < SHARDS; shard++) {
                s.operator.move(shard, Stage.ids(s.a, s.b, s.c, s.d, s.e));
            }
            s.until("A leads every shard", () -> IntStream.range(0, SHARDS)
                    .allMatch(shard -> replica(s.a, shard).map(Replica::takesProposals).orElse(false)));
            s.nodes.forEach(machine -> machine.reportLoad(() -> new MachineLoad(CORES, 0, 0)));
            s.run(60 * SECOND);
            s.e.kill();
            for (int shard = 0; shard < SHARDS; shard++) {
                ends.put(shard, last(s.a, shard));
                s.operator.move(shard, Stage.ids(s.a, s.b, s.c, s.d, f));
            }
            ends.values().removeIf(end -> end < 100);
            s.until("F has one shard's history", () -> ends.keySet().stream()
                    .anyMatch(shard -> last(f, shard) >= ends.get(shard)));
            List<Long> copied = ends.keySet().stream().map(shard -> last(f, shard)).sorted().toList();
            assertTrue(copied.get(copied.size() - 2) < copied.getLast() / 4, "F has " + copied + " of " + ends);
            s.within(100 * SECOND, "F has all", () -> ends.keySet().stream()
                    .allMatch(shard -> last(f, shard) >= ends.get(shard)));
            s.e.start();
        });
    }

    private static Optional<Replica> replica(Machine machine, int shard) {
        return Optional.ofNullable(machine.boot().engine().replica(shard));
    }

    private static long last(Machine machine, int shard) {
        return replica(machine, shard).map(replica -> replica.log().last().index()).orElse(0L);
    }

    @Test
    void aLeaderThatNeedNotGoPassesAShardOnWithItsCopy() {
        play((s, traffic) -> {
            Machine f = s.nodes.get(5);
            long end = s.last(s.a).index();
            s.operator.move(0, Stage.ids(s.a, s.b, s.c, s.d, f));
            s.until("the copy is under way", () -> hasCopied(s, f, 10));
            Stage.Dam copy = s.dam(Message.Append.class, f);
            s.operator.order(new Change.PreferLeaders(new LeaderZones(List.of(Keys.spec(s.b.node).zone()))));
            s.until("another member leads", () -> s.anyLeads(s.b, s.c, s.d, s.e));
            assertTrue(!hasCopied(s, f, end), "it waited for the copy");
            copy.remove();
            s.untilMoved(s.a, s.b, s.c, s.d, f);
        });
    }

    /** Otherwise each hand-over would put the end off. */
    @Test
    void aLeaderThatTakesACopyOverKeepsItsDeadline() {
        play(6 << 20, (s, traffic) -> {
            Machine f = s.nodes.get(5);
            beginCopyWithNoIdleTime(s, f);
            Stage.Dam copy = s.dam(Message.Copy.class, f);
            s.run(20 * SECOND);
            for (int pauses = 0; pauses < 100 && !s.anyLeads(s.b, s.c, s.d, s.e); pauses++) {
                s.stutter(s.a, 1);
            }
            assertTrue(s.anyLeads(s.b, s.c, s.d, s.e));
            long end = s.last(s.b).index();
            copy.remove();
            // A leader that began the time again would take 13 s.
            s.within(11 * SECOND, "F has the history", () -> hasCopied(s, f, end));
            s.nodes.forEach(machine -> machine.reportLoad(() -> new MachineLoad(1, 0.5, 0)));
            s.untilMoved(s.a, s.b, s.c, s.d, f);
        });
    }

    /** Otherwise their leader would read the history once for each. */
    @Test
    void newMembersKeepToThePaceOfTheSlowest() {
        play(0, (s, traffic) -> {
            Traffic more = new Traffic(s, Stage.TENANT, s.key).start(400);
            s.until("there is a long history", () -> s.committed(s.a) > 3000);
            more.stop();
            Machine slow = s.nodes.get(5);
            Machine quick = s.nodes.get(6);
            leaveIdle(s, 0, slow);
            long end = s.last(s.a).index();
            s.operator.move(0, Stage.ids(s.a, s.b, s.c, slow, quick));
            s.until("the quick one has most of it", () -> hasCopied(s, quick, end * 9 / 10));
            assertTrue(hasCopied(s, slow, end / 2), "the slow one has " + s.last(slow).index() + " of " + end);
            s.untilMoved(s.a, s.b, s.c, slow, quick);
        });
    }

    /** Only the case with a history fails if a copy pays for its shard's growth. */
    @ParameterizedTest
    @CsvSource({"0, 20", "262144, 8"})
    void aMoveEndsThoughItsShardGrowsFasterThanTheLeastShareCopies(int historyBytes, int smaller) {
        play(historyBytes, (s, traffic) -> {
            Machine f = s.nodes.get(5);
            Stream.of(s.a, f).forEach(machine -> machine.reportLoad(() -> new MachineLoad(CORES / smaller, 0, 0)));
            Traffic more = new Traffic(s, Stage.TENANT, s.key).start(100);
            s.run(4 * SECOND);
            s.moveAndWait(s.a, s.b, s.c, s.d, f);
            more.stop();
        });
    }

    @Test
    void aMoveTakesPartOfTheTimeThatIsIdle() {
        play((s, traffic) -> {
            leaveIdle(s, 0.8, s.a);
            s.run(20 * SECOND);
            double share = shareOfACopy(s, s.a);
            assertTrue(share > 0.12 && share < 0.2, "it took " + share);
        });
    }

    @Test
    void aCopyBesideCallersIsNotLimitedByItsRoundTrip() {
        play(16 << 20, (s, traffic) -> {
            Machine f = s.nodes.get(5);
            s.nodes.forEach(machine -> machine.reportLoad(() -> new MachineLoad(1, 0.9, 0)));
            s.run(4 * SECOND);
            Runnable mend = s.network.filter((from, to, message) -> {
                if (message instanceof Message.Credit) {
                    from.later(200 * MILLI, () -> s.deliver(from.machine, s.world.machine(to), message));
                }
                return !(message instanceof Message.Credit);
            });
            long end = s.last(s.a).index();
            s.operator.move(0, Stage.ids(s.a, s.b, s.c, s.d, f));
            s.until("the copy is under way", () -> hasCopied(s, f, end / 4));
            s.within(1800 * MILLI, "F has most of the history", () -> hasCopied(s, f, end * 3 / 4));
            mend.run();
            s.untilMoved(s.a, s.b, s.c, s.d, f);
        });
    }

    @Test
    void aMemberThatIsShortOfItsCopyGoesBeforeAMove() {
        play((s, traffic) -> {
            Machine f = s.nodes.get(5);
            long end = s.last(s.a).index();
            leaveIdle(s, 0.6, s.a);
            s.e.kill();
            s.e.wipe();
            s.e.start();
            s.until("E is copying", () -> hasCopied(s, s.e, 10));
            s.operator.move(0, Stage.ids(s.a, s.b, s.c, s.e, f));
            s.until("E has the history", () -> hasCopied(s, s.e, end));
            assertTrue(!hasCopied(s, f, end / 2), "the move has had most of the budget");
            s.untilMoved(s.a, s.b, s.c, s.e, f);
        });
    }

    @Test
    void aCopyThatAppendsWaitForIsNotPaced() {
        play((s, traffic) -> {
            Stream.of(s.a, s.c).forEach(machine -> machine.reportLoad(() -> new MachineLoad(CORES / 2, 0, 0)));
            s.run(4 * SECOND);
            s.isolate(s.c);
            for (int bytes = 0; bytes < HISTORY_BYTES; bytes += 4000) {
                s.commit(List.of(s.a), s.newAppend(-1, 4000));
            }
            long end = s.last(s.a).index();
            s.network.heal();
            s.until("C is copying", () -> hasCopied(s, s.c, end - 500));
            s.d.kill();
            s.e.kill();
            long stuckAt = s.last(s.a).index();
            // At its least share, the rest would take three seconds.
            s.within(SECOND, "the shard commits again", () -> s.committed(s.a) > stuckAt);
        });
    }

    @Test
    void aMoveToMembersThatLagWaitsForThemAndAppendsDoNot() {
        play((s, traffic) -> {
            Machine[] others = s.nodes.subList(5, 10).toArray(Machine[]::new);
            List<Integer> slow = Stage.ids(others).subList(0, 3);
            Runnable mend = s.network.filter((from, to, message) -> {
                boolean late = from.machine.equals(s.a) && slow.contains(to);
                if (late) {
                    from.later(SECOND, () -> s.deliver(s.a, s.world.machine(to), message));
                }
                return !late;
            });
            s.operator.move(0, Stage.ids(others));
            s.until("all have caught up", () -> Stream.of(others)
                    .allMatch(machine -> hasCopied(s, machine, s.committed(s.a) - 100)));
            s.never(4 * SECOND, "they count in a quorum", () -> s.replica(s.a).log().configuration().joint());
            assertTrue(traffic.longestStall() < 100 * MILLI, "appends stalled for " + traffic.longestStall());
            mend.run();
            s.untilMoved(others);
        });
    }

    @Test
    void aLeaderThatCannotCommitLogsWhereEachMemberStands() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            long end = s.last(s.a).index();
            s.dam((from, to, _) -> from.machine.equals(s.a) && to != s.b.node);
            s.send(s.a, s.newAppend());
            s.until("A logs the stall", () -> s.a.boot().logged().stream().anyMatch(line -> line
                    .startsWith("shard 0: no commit for ")
                    && line.contains("node " + s.b.node + " has acked " + (end + 1))
                    && line.contains("node " + s.c.node + " has acked " + end)));
        });
    }

    @Test
    void aLearnerThatIsCopyingHearsOnlyFromItsLeader() {
        play((s, traffic) -> {
            Machine f = s.nodes.get(5);
            long end = s.last(s.a).index();
            leaveIdle(s, 0, s.a);
            s.operator.move(0, Stage.ids(s.a, s.b, s.c, s.d, f));
            s.until("the copy is under way", () -> hasCopied(s, f, end / 4));
            Stage.Dam acks = s.dam((from, to, message) -> (message instanceof Message.BlockAck
                    || message instanceof Message.Ack) && (from.machine.equals(f) || to == f.node)
                    && (from.machine.equals(s.b) || to == s.b.node));
            s.until("most is copied", () -> hasCopied(s, f, end * 2 / 3));
            assertEquals(List.of(), acks.held);
        });
    }
}
