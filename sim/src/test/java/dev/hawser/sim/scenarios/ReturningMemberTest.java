package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import dev.hawser.api.Reply;
import dev.hawser.consensus.HandOver;
import dev.hawser.directory.Build;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member is away while its shard goes on from a copy that is behind its own. */
class ReturningMemberTest {
    private static final String CASES = """
            0, 1, true
            0, 30, true
            1, 1, true
            1, 30, true
            3, 1, true
            3, 30, true
            3, 1, false
            3, 30, false
            """;

    @ParameterizedTest
    @CsvSource(textBlock = CASES)
    void aMemberWithWhatWasGivenUpIsCopiedAfresh(int lostTerms, int laterAppends, boolean knowsItsCommits) {
        play(lostTerms, laterAppends, knowsItsCommits, true, _ -> 0);
    }

    @ParameterizedTest
    @CsvSource(textBlock = CASES)
    void soIsOneThatWasOnlyCutOff(int lostTerms, int laterAppends, boolean knowsItsCommits) {
        play(lostTerms, laterAppends, knowsItsCommits, false, _ -> 0);
    }

    /** A node with a stopped disk says that work is queueing, for as long as it stays so. */
    @Test
    void soIsOneBesideANodeThatStaysCongested() {
        play(1, 1, true, false, s -> {
            s.d.stallDisk(true);
            s.operator.createTenant("globex", 1, _ -> {});
            s.run(SECOND);
            return 0;
        });
    }

    /** They no longer know that their last entries are committed, so they sign only earlier ones. */
    @ParameterizedTest
    @CsvSource({"3, 2, true, 1", "3, 2, false, 1", "1, 2, true, 1", "3, 30, true, 1", "3, 2, true, 60"})
    void soIsOneThatLeadsMembersWhoHaveCrashedSince(int lostTerms, int laterAppends, boolean restarts, int last) {
        play(lostTerms, 9 + last, laterAppends, true, restarts, s -> {
            s.run(5 * SECOND);
            Machine leader = s.leader(List.of(s.a, s.b, s.c, s.d));
            long end = s.last(s.a).index() + last;
            for (int sent = 0; sent < last; sent++) {
                s.send(leader, s.newAppend());
                s.run(MILLI / 10);
            }
            s.until("all have them", () -> Stream.of(s.a, s.b, s.c, s.d).allMatch(node -> s.committed(node) >= end));
            List.of(s.a, s.b, s.c, s.d).forEach(Machine::cutPower);
            List.of(s.a, s.b, s.c, s.d).forEach(Machine::start);
            return last;
        });
    }

    private static void play(int lostTerms, int laterAppends, boolean knowsItsCommits, boolean restarts,
            ToIntFunction<Stage> beforeItReturns) {
        play(lostTerms, 10, laterAppends, knowsItsCommits, restarts, beforeItReturns);
    }

    /** {@code beforeItReturns} says how many events it has added. */
    private static void play(int lostTerms, int lostAppends, int laterAppends, boolean knowsItsCommits,
            boolean restarts, ToIntFunction<Stage> beforeItReturns) {
        bothWays((s, named) -> {
            List<Machine> lost = List.of(s.a, s.b, s.c);
            List<Machine> members = s.nodes.subList(0, 5);
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.nodes.get(5), s.nodes.get(6), s.nodes.get(7)));
            s.recover();
            Runnable lose = loss(lost, named);
            s.d.kill();
            Stage.Dam acks = s
                    .dam((_, to, message) -> !knowsItsCommits && to == s.e.node && message instanceof Message.Ack);
            loseTerms(s, members, lostTerms);
            IntStream.range(0, lostAppends).forEach(_ -> s.commit());
            s.run(2 * SECOND);

            s.endChecks();
            s.isolate(s.e);
            members.stream().filter(member -> restarts || !member.equals(s.e)).forEach(Machine::kill);
            acks.remove();
            lose.run();
            s.allBut(s.e).forEach(Machine::start);
            goOn(s, lost, named);
            IntStream.range(0, laterAppends).forEach(_ -> s.commit(s.a, s.b, s.c, s.d));

            int more = beforeItReturns.applyAsInt(s);
            s.network.heal();
            s.e.start();
            assertCatchesUp(s, s.e, s.a);
            assertEquals(2 + laterAppends + more, s.commit().version());
            assertEquals(2 + laterAppends + more, s.read(s.e, null).head());
            s.endsDown();
        });
    }

    /** Each could copy what was given up from the other, and lead with it again. */
    @ParameterizedTest
    @CsvSource({"0, 1", "0, 3", "2, 1", "2, 3"})
    void soAreTwoThatReturnAsAThirdRestarts(int secondsApart, int lostTerms) {
        bothWays((s, named) -> {
            List<Machine> lost = List.of(s.a, s.b, s.c);
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.nodes.get(5), s.nodes.get(6), s.nodes.get(7)));
            s.recover();
            Runnable lose = loss(lost, named);
            IntStream.range(0, 10).forEach(_ -> s.commit());
            loseTerms(s, s.nodes.subList(0, 5), lostTerms);
            s.run(2 * SECOND);

            s.endChecks();
            List.of(s.d, s.e).forEach(node -> node.boot().pause(true));
            lose.run();
            goOn(s, lost, named);
            // So the entries that were given up are of an earlier term than those in their places.
            Machine leader = s.leader(lost);
            Machine heir = leader.equals(s.b) ? s.c : s.b;
            s.run(SECOND);
            HandOver.of(s.replica(leader)).start(heir.node, false);
            s.leader(List.of(heir));
            IntStream.range(0, 3).forEach(_ -> s.commit(s.a, s.b, s.c));
            s.run(3 * SECOND);

            s.a.kill();
            s.a.start();
            s.d.boot().pause(false);
            s.run(secondsApart * SECOND);
            s.e.boot().pause(false);
            List.of(s.d, s.e).forEach(node -> assertCatchesUp(s, node, s.a));
            assertEquals(named ? 4 : 5, s.commit().version());
            s.endsDown();
        });
    }

    /** Neither history is on a majority of the disks. The emptied one must not decide, by copying the longer. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            3, 0, false, false
            3, 3, true, false
            5, 3, false, false
            3, 3, false, true
            5, 0, true, true
            5, 0, false, false
            """)
    void aMinorityThatReturnsBesideAnEmptiedDiskUndoesNoRecovery(int replicas, int lostTerms, boolean soundRestart,
            boolean trims) {
        Stage.playAtLevel(Build.THIRD_LEVEL, Shape.plain(8, replicas, 1), s -> {
            List<Machine> members = s.nodes.subList(0, replicas);
            List<Machine> lost = members.subList(0, replicas / 2 + 1);
            List<Machine> away = members.subList(lost.size(), replicas);
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.nodes.get(5), s.nodes.get(6), s.nodes.get(7)));
            s.recover();
            if (trims) {
                s.world.localRetentionBytes = 1;
                Archiving.restart(s, members);
                new Archivist(s.world, s.operator).setArchive();
            }
            loseTerms(s, members, lostTerms);
            IntStream.range(0, 30).forEach(_ -> s.commit());
            s.run(2 * SECOND);
            s.within(120 * SECOND, "it is trimmed",
                    () -> !trims || away.stream().allMatch(node -> Archiving.trimmed(node) > 30));

            s.endChecks();
            members.forEach(Machine::kill);
            lost.forEach(Machine::wipe);
            acceptLoss(s, lost);
            IntStream.range(0, 3).forEach(_ -> s.commit(lost.toArray(Machine[]::new)));
            s.run(2 * SECOND);
            LogPosition acknowledged = s.last(s.b);
            RecoveryRecord history = s.replica(s.b).history();

            s.a.wipe();
            (soundRestart ? lost : List.of(s.a)).forEach(Machine::kill);
            members.forEach(Machine::start);
            s.never(60 * SECOND, "what was acknowledged is given up",
                    () -> !s.replica(s.b).log().history().equals(history)
                            || (!s.replica(s.b).log().holds(acknowledged)
                                    && Archiving.trimmed(s.b) < acknowledged.index()));
            assertEquals(4, s.commit().version());
            away.forEach(node -> assertCatchesUp(s, node, s.b));
            assertEquals(4, s.read(away.getFirst(), null).head());
            s.endsDown();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItDecideAForkThatHasNoName(boolean soundRestart) {
        Stage.play(Shape.plain(8, 3, 1), s -> {
            List<Machine> members = List.of(s.a, s.b, s.c);
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.nodes.get(5), s.nodes.get(6), s.nodes.get(7)));
            s.recover();
            Runnable lose = loss(List.of(s.a, s.b), false);
            loseTerms(s, members, 3);
            IntStream.range(0, 30).forEach(_ -> s.commit());
            s.run(2 * SECOND);
            s.endChecks();
            members.forEach(Machine::kill);
            lose.run();
            goOn(s, List.of(s.a, s.b), false);
            IntStream.range(0, 3).forEach(_ -> s.commit(s.a, s.b));
            s.run(2 * SECOND);
            LogPosition acknowledged = s.last(s.b);

            s.a.wipe();
            Stream.of(s.b).filter(_ -> soundRestart).forEach(Machine::kill);
            members.forEach(Machine::start);
            s.never(60 * SECOND, "what was acknowledged is given up, or the other history goes on",
                    () -> !s.replica(s.b).log().holds(acknowledged) || s.replica(s.c).takesProposals());
            s.endsDown();
        });
    }

    /** The emptied ones know only the founding members. */
    @Test
    void aJointMoveIsRecoveredWithEmptiedNewcomers() {
        Stage.play(Shape.plain(9, 3, 1), s -> {
            List<Machine> lost = List.of(s.d, s.e);
            Machine away = s.nodes.get(5);
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.nodes.get(6), s.nodes.get(7), s.nodes.get(8)));
            s.recover();
            s.operator.move(0, Stage.ids(s.d, s.e, away));
            s.until("the move is joint", () -> s.replica(s.a).log().configuration().joint());
            s.endChecks();
            away.kill();
            lost.forEach(Machine::wipe);
            acceptLoss(s, lost);
            assertEquals(2, s.commit(s.a, s.b, s.c, s.d, s.e).version());
            s.endsDown();
        });
    }

    /** Its term was proved by members whose word no longer counts. */
    @Test
    void soIsAMemberOfAShardThatWasRecalledWithoutIt() {
        Stage.play(Shape.plain(7, 3, 1), s -> {
            List<Machine> members = List.of(s.b, s.c, s.d);
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.e, s.nodes.get(5), s.nodes.get(6)));
            s.recover();
            s.a.kill();
            s.moveAndWait(s.b, s.c, s.d);
            loseTerms(s, members, 4);
            s.commit();

            s.endChecks();
            members.forEach(Machine::kill);
            List.of(s.b, s.c).forEach(Machine::wipe);
            s.allBut(s.d).forEach(Machine::start);
            s.run(10 * SECOND);
            s.acceptLoss(0);
            Reply.Appended next = s.commit();
            assertEquals(2, next.version());

            s.d.start();
            s.until("the shard has moved again", () -> s.replica(s.a) == null);
            assertEquals(2, s.read(s.d, next.token()).head());
            s.endsDown();
        });
    }

    /** Nothing is lost. It led a term that nobody heard of, and waits long for the older entry that takes that place. */
    @Test
    void aSoundMemberThatWaitsKeepsItsLog() {
        Stage.play(s -> {
            Stage.Dam entries = s.dam((_, _, message) -> message instanceof Message.Append
                    || message instanceof Message.Copy || message instanceof Message.Entries);
            s.send(s.a, s.newAppend());
            s.run(SECOND / 10);
            s.a.boot().pause(true);
            s.until("another leads", () -> s.anyLeads(s.b, s.c, s.d, s.e));
            Machine sound = s.allBut(s.a).stream().filter(s::anyLeads).findFirst().orElseThrow();
            s.isolate(sound);
            s.a.boot().pause(false);
            s.until("a third leads", () -> s.allBut(sound).stream()
                    .anyMatch(node -> s.anyLeads(node) && s.replica(node).term() > s.replica(sound).term()));
            s.assume(s.anyLeads(s.a));
            entries.remove();
            s.dam((_, to, message) -> to == sound.node
                    && (message instanceof Message.Append || message instanceof Message.Copy));
            s.commit(s.a);
            s.network.heal();
            s.never(15 * SECOND, "it stops counting",
                    () -> s.replica(sound).incarnation().recoveryStatus() != RecoveryStatus.RECOVERED);
        });
    }

    /** A history that forks with no record, as an earlier release's recovery left it, has only the audit to mend it. */
    private static void bothWays(BiConsumer<Stage, Boolean> script) {
        List.of(true, false).forEach(named -> Stage.play(Shape.plain(8, 5, 1), s -> script.accept(s, named)));
    }

    /** The result empties the disks, or for an unnamed fork puts back what they hold now. */
    private static Runnable loss(List<Machine> lost, boolean named) {
        List<Runnable> each = lost.stream().<Runnable>map(node -> named ? node::wipe : node.copyWithBundle()).toList();
        return () -> each.forEach(Runnable::run);
    }

    private static void goOn(Stage s, List<Machine> lost, boolean named) {
        if (named) {
            acceptLoss(s, lost);
        } else {
            lost.forEach(Machine::start);
            s.run(5 * SECOND);
            lost.forEach(node -> s.operator.vouch(node.boot()));
        }
    }

    private static void acceptLoss(Stage s, List<Machine> emptied) {
        emptied.forEach(Machine::start);
        s.run(5 * SECOND);
        List<Boot> inReach = s.network.running().stream().filter(boot -> !boot.isPaused()
                && (boot.engine().replica(0) == null
                        || emptied.getFirst().boot().engine().failureDetector().reachable(boot.node())))
                .toList();
        assertNotNull(new Salvager(s.world, s.operator).recover(0, inReach, List.of(), _ -> {}, _ -> true));
    }

    private static void loseTerms(Stage s, List<Machine> members, int terms) {
        for (int term = 0; term < terms; term++) {
            Machine leader = s.leader(members);
            leader.boot().pause(true);
            s.leader(s.allBut(leader));
            leader.boot().pause(false);
            s.run(SECOND);
        }
    }

    private static void assertCatchesUp(Stage s, Machine away, Machine other) {
        s.until("it has caught up", () -> s.replica(away) != null && s.last(away).equals(s.last(other))
                && s.replica(away).incarnation().recoveryStatus() == RecoveryStatus.RECOVERED);
    }
}
