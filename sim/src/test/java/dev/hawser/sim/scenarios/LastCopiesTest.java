package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.VOLUME;
import static dev.hawser.sim.scenarios.Archiving.archive;
import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.followers;
import static dev.hawser.sim.scenarios.Archiving.isFull;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.objects;
import static dev.hawser.sim.scenarios.Archiving.playArchived;
import static dev.hawser.sim.scenarios.Archiving.restart;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.directory.records.Change;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members give up entries without a trim, when they leave or their disks fill. The archive may have damaged those. */
class LastCopiesTest {
    /** New members would start from the newest base, and the old ones would then delete their logs. */
    @Test
    void aMoveDoesNotTakeTheLastCopiesOfADamagedVolume() {
        playWithDamageAfterATrim((s, damaged) -> movesOnlyOnceMended(s, damaged, s.d, s.e, s.nodes.get(5)));
    }

    /** D has never had the volume, so only the member that leaves can tell. */
    @Test
    void norDoMovesOfOneMemberAtATimeUnderANewLeader() {
        playWithDamageAfterATrim((s, damaged) -> {
            s.moveAndWait(s.d, s.a, s.b);
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            movesOnlyOnceMended(s, damaged, s.d, s.a, s.e);
        });
    }

    @Test
    void norDoesAMoveThatAddsNobody() {
        playWithDamageAfterATrim((s, damaged) -> {
            s.moveAndWait(s.d, s.a, s.b);
            movesOnlyOnceMended(s, damaged, s.d);
        });
    }

    /** The others' looks have failed all the same. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesAMoveWhileAMemberIsPaused(boolean leader) {
        playWithDamageAfterATrim((s, damaged) -> {
            Machine away = leader ? s.leader(members(s)) : followers(s).getFirst();
            staysWhileAway(s, away, s.d, s.e, s.nodes.get(5));
            movesOnlyOnceMended(s, damaged, s.d, s.e, s.nodes.get(5));
        });
    }

    /** The first leaves a majority of the copies, and the second would not. */
    @Test
    void norDoMovesOfMembersThatAreAwayInTurn() {
        playWithDamageAfterATrim((s, damaged) -> {
            s.c.kill();
            s.moveAndWait(s.d, s.a, s.b);
            s.c.start();
            s.recover();
            staysWhileAway(s, s.b, s.d, s.a, s.e);
            movesOnlyOnceMended(s, damaged, s.d, s.a, s.e);
        });
    }

    @Test
    void membersThatHaveReadAllBackStandInForOneThatIsAway() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.c.kill();
            s.moveAndWait(s.d, s.e, s.nodes.get(5));
            s.c.start();
        });
    }

    /** Its own log is whole, but the new members started from the last leader's base. */
    @Test
    void norDoesALeaderThatHasTrimmedNothing() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, List.of(s.a));
            String damaged = damageNextVolume(s, archivist);
            s.until("A leads", () -> s.replica(s.a).takesProposals());
            Machine[] next = {s.d, s.e, s.nodes.get(5)};
            s.operator.move(0, Stage.ids(next));
            s.until("they have bases", () -> Stream.of(next).allMatch(member -> trimmed(member) > 0));
            staysWhileAway(s, s.a, next);
            movesOnlyOnceMended(s, damaged, next);
        });
    }

    @Test
    void aMoveWhoseNewMembersCopyAllOfTheLogNeedsNoStore() {
        playArchived((s, _) -> {
            s.world.archive.set(Fault.DOWN, 1);
            s.moveAndWait(s.d, s.e, s.nodes.get(5));
        });
    }

    @Test
    void aRemovedMemberIsNotWaitedFor() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.moveAndWait(s.d, s.e, s.a);
            s.a.kill();
            s.operator.order(Change.RemoveNode.byForce(s.a.node));
            s.until("it is replaced", () -> members(s).size() == 3);
        });
    }

    @Test
    void aDeadMemberThatIsDrainedIsWaitedForAsLongAsAnyOther() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.moveAndWait(s.d, s.e, s.a);
            s.a.kill();
            s.operator.order(new Change.DrainNode(s.a.node));
            s.within(s.world.shape.repairGraceMillis() * MILLI + 30 * SECOND, "it is replaced",
                    () -> members(s).size() == 3);
            s.a.start();
        });
    }

    private static void staysWhileAway(Stage s, Machine away, Machine... to) {
        away.boot().pause(true);
        s.operator.move(0, Stage.ids(to));
        s.never(20 * SECOND, "the move ends", () -> Set.copyOf(members(s)).equals(Set.of(to)));
        away.boot().pause(false);
    }

    /** To read back all that the members keep can take hours. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMoveThatLeavesAMajorityOfTheCopiesReadsNoVolume(boolean leaderLeaves) {
        playWithDamageAfterATrim((s, _) -> {
            s.until("A leads", () -> s.replica(s.a).takesProposals());
            s.world.archive.hide(name -> name.matches(VOLUME));
            s.moveAndWait(leaderLeaves ? s.c : s.a, s.b, s.d);
        });
    }

    private static void playWithDamageAfterATrim(BiConsumer<Stage, String> script) {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            String damaged = damageNextVolume(s, archivist);
            script.accept(s, damaged);
        });
    }

    private static void keepLittle(Stage s, Archivist archivist, List<Machine> trimming) {
        s.world.localRetentionBytes = 40 << 10;
        restart(s, trimming);
        while (trimming.stream().anyMatch(member -> trimmed(member) == 0)) {
            commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
            s.run(SECOND / 2);
        }
        archivist.flushAll();
    }

    private static void movesOnlyOnceMended(Stage s, String damaged, Machine... to) {
        s.operator.move(0, Stage.ids(to));
        s.never(20 * SECOND, "the move ends", () -> Set.copyOf(members(s)).equals(Set.of(to)));
        objects(s).remove(damaged);
        s.within(30 * SECOND, "the move ends", () -> Set.copyOf(members(s)).equals(Set.of(to)));
        assertTrue(objects(s).containsKey(damaged));
    }

    @Test
    void aFullMemberKeepsItsCopyOfADamagedVolume() {
        playArchived((s, archivist) -> {
            Machine leader = s.leader(members(s));
            Machine full = followers(s).getFirst();
            long sound = s.committed(leader);
            String damaged = damageNextVolume(s, archivist);
            full.disk.setCapacity(full.disk.usedBytes());
            while (!isFull(full)) {
                commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
            }
            archive(s, archivist, 5);
            s.never(20 * SECOND, "it gives its copy up", () -> trimmed(full) > sound);
            objects(s).remove(damaged);
            s.within(30 * SECOND, "it starts from a base", () -> trimmed(full) > sound);
            full.disk.setCapacity(Long.MAX_VALUE);
        });
    }

    /** The first leaves a majority of the copies, and the second would not. Only the third keeps the volume then. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void membersThatAreEmptiedInTurnKeepADamagedVolume(boolean restarts) {
        playWithDamageAfterATrim((s, damaged) -> {
            emptyAndWait(s, s.a);
            if (restarts) {
                restart(s, members(s));
            }
            s.b.wipe();
            s.b.start();
            countsOnlyOnceMended(s, damaged, s.b);
            emptyAndWait(s, s.c);
        });
    }

    /** A leads, has never had the volume, and for a moment hears only from B. */
    @Test
    void norDoesAPauseOfTheLastKeeperLetTheSecondCount() {
        playWithDamageAfterATrim((s, damaged) -> {
            emptyAndWait(s, s.a);
            s.until("A leads", () -> s.replica(s.a).takesProposals());
            s.b.wipe();
            s.c.boot().pause(true);
            s.b.start();
            s.never(20 * SECOND, "it starts from a base", () -> trimmed(s.b) > 0);
            s.c.boot().pause(false);
            countsOnlyOnceMended(s, damaged, s.b);
        });
    }

    @Test
    void norDoesAMemberThatIsEmptiedAfterAMove() {
        playWithDamageAfterATrim((s, damaged) -> {
            s.moveAndWait(s.d, s.a, s.b);
            s.endChecks();
            s.b.wipe();
            s.b.start();
            countsOnlyOnceMended(s, damaged, s.b);
        });
    }

    @Test
    void theSecondMemberToLackTheLogWaitsOutAnOutage() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.moveAndWait(s.d, s.a, s.b);
            s.world.archive.set(Fault.DOWN, 1);
            s.b.wipe();
            s.b.start();
            s.never(20 * SECOND, "it counts", () -> counts(s, s.b));
            s.world.archive.heal();
            s.within(30 * SECOND, "it counts", () -> counts(s, s.b));
        });
    }

    /** The look at an older volume passes that base on its way back from the newest. */
    @Test
    void aLostBaseBetweenOthersIsWrittenAgain() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            archive(s, archivist, 1);
            Set<String> before = Set.copyOf(objects(s).keySet());
            archive(s, archivist, 1);
            String lost = objects(s).keySet().stream()
                    .filter(name -> name.startsWith("shards/0/base-") && !before.contains(name)).findFirst()
                    .orElseThrow();
            archive(s, archivist, 1);
            objects(s).remove(lost);
            s.operator.move(0, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.within(60 * SECOND, "the move ends", () -> Stream.of(s.a, s.b, s.c).noneMatch(old -> votes(s, old)));
            assertTrue(objects(s).containsKey(lost));
        });
    }

    /** The generation without B never takes over, so B is no newer a member than it was. */
    @Test
    void norDoesAMoveThatIsUndoneAndOrderedAgain() {
        playWithDamageAfterATrim((s, damaged) -> {
            s.moveAndWait(s.d, s.a, s.b);
            s.operator.move(0, Stage.ids(s.d, s.a, s.e));
            s.never(5 * SECOND, "the move ends", () -> !votes(s, s.b));
            s.operator.move(0, Stage.ids(s.d, s.a, s.b));
            s.until("it is undone", () -> s.world.history.directory().settledGeneration(0) == 3);
            movesOnlyOnceMended(s, damaged, s.d, s.a, s.e);
        });
    }

    /** A and B have been members all along. */
    @Test
    void norDoesAMoveAfterAMemberWasEmptied() {
        playWithDamageAfterATrim((s, damaged) -> {
            emptyAndWait(s, s.a);
            movesOnlyOnceMended(s, damaged, s.a, s.b, s.d);
        });
    }

    @Test
    void norDoMembersThatAreRemovedInTurn() {
        playWithDamageAfterATrim((s, damaged) -> {
            s.operator.order(Change.RemoveNode.byForce(s.a.node));
            s.until("A is replaced", () -> !votes(s, s.a));
            s.operator.order(Change.RemoveNode.byForce(s.b.node));
            s.never(20 * SECOND, "B is replaced", () -> !votes(s, s.b));
            assertTrue(waitsFor(s, s.c));
            objects(s).remove(damaged);
            s.within(30 * SECOND, "B is replaced", () -> !votes(s, s.b));
            assertTrue(objects(s).containsKey(damaged));
        });
    }

    /** The leader's own look does not reach back to the volume. */
    @Test
    void norDoesAFullMemberUnderANewLeader() {
        playWithDamageAfterATrim((s, damaged) -> {
            s.moveAndWait(s.d, s.a, s.b);
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            long start = trimmed(s.d);
            s.b.disk.setCapacity(s.b.disk.usedBytes());
            while (!isFull(s.b)) {
                commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
            }
            archive(s, new Archivist(s.world, s.operator), 5);
            s.never(20 * SECOND, "it gives its copy up", () -> trimmed(s.b) >= start);
            objects(s).remove(damaged);
            s.within(30 * SECOND, "it starts from a base", () -> trimmed(s.b) >= start);
            s.b.disk.setCapacity(Long.MAX_VALUE);
        });
    }

    /** The damage has stopped B's trims, so it keeps what D, which has trimmed past it, never had. */
    @Test
    void norDoesAMemberThatTheMajorityNeeds() {
        playWithDamageAfterATrim((s, damaged) -> {
            restart(s, List.of(s.d));
            s.moveAndWait(s.d, s.a, s.b);
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            s.endChecks();
            long last = leaveBehind(s, s.b, s.d);
            s.a.boot().pause(true);
            s.b.boot().pause(false);
            s.never(20 * SECOND, "it gives its copy up", () -> trimmed(s.b) > last);
            objects(s).remove(damaged);
            s.within(30 * SECOND, "it starts from a base", () -> trimmed(s.b) > last);
            assertTrue(objects(s).containsKey(damaged));
            s.a.boot().pause(false);
        });
    }

    /** The store damages the volume after the move's look. D and E keep up, and A is not needed. */
    @Test
    void norDoesTheLastKeeperWhenItFallsBehind() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            restart(s, List.of(s.d));
            String damaged = damageNextVolume(s, archivist);
            flipABit(s, damaged);
            s.moveAndWait(s.d, s.e, s.a);
            flipABit(s, damaged);
            s.endChecks();
            restart(s, List.of(s.a));
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            long last = leaveBehind(s, s.a, s.d);
            s.a.boot().pause(false);
            s.never(20 * SECOND, "it gives its copy up", () -> trimmed(s.a) > last);
            objects(s).remove(damaged);
            s.within(30 * SECOND, "it starts from a base", () -> trimmed(s.a) > last);
            assertTrue(objects(s).containsKey(damaged));
        });
    }

    /** Nothing is damaged, but B cannot know that, and its log cannot go on from a base and also keep its old entries. */
    @Test
    void aNeededMemberThatIsBehindANewLeadersTrimWaitsOutAnOutage() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            restart(s, List.of(s.d));
            s.moveAndWait(s.d, s.a, s.b);
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            long last = leaveBehind(s, s.b, s.d);
            s.world.archive.set(Fault.DOWN, 1);
            s.a.kill();
            s.b.boot().pause(false);
            KnownBug.shows("it catches up", () -> s.within(30 * SECOND, "it catches up", () -> trimmed(s.b) > last));
            s.world.archive.heal();
            s.within(30 * SECOND, "it has a base", () -> trimmed(s.b) > last);
            commit(s, s.newAppend());
            s.a.start();
        });
    }

    /** Pauses a member until the leader has trimmed past its last entry, which it returns. */
    private static long leaveBehind(Stage s, Machine member, Machine leader) {
        long last = s.committed(leader);
        member.boot().pause(true);
        while (trimmed(leader) <= last + 20) {
            s.commit(List.of(leader), s.newAppend(Request.Append.ANY_VERSION, 2000));
            s.run(SECOND / 2);
        }
        return last;
    }

    /** The leader has read back all that C gives up, and the shard does not wait for what only the leader keeps. */
    @Test
    void aMemberThatTheMajorityNeedsWaitsForNoLook() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.until("A leads", () -> s.replica(s.a).takesProposals());
            long last = leaveBehind(s, s.c, s.a);
            s.world.archive.hide(name -> name.matches(VOLUME));
            s.b.kill();
            s.c.boot().pause(false);
            s.until("it has a base", () -> trimmed(s.c) > last);
            commit(s, s.newAppend());
            s.b.start();
        });
    }

    /** The checks would not let a voter start without what the archive lacks, though a majority keep it. */
    private static void emptyAndWait(Stage s, Machine member) {
        s.endChecks();
        member.wipe();
        member.start();
        s.until("it counts", () -> counts(s, member));
    }

    private static void countsOnlyOnceMended(Stage s, String damaged, Machine emptied) {
        s.never(20 * SECOND, "it counts", () -> counts(s, emptied));
        commit(s, s.newAppend());
        assertTrue(members(s).stream().anyMatch(member -> waitsFor(s, member)));
        flipABit(s, damaged);
        byte[] sound = objects(s).remove(damaged);
        s.within(30 * SECOND, "it counts", () -> counts(s, emptied));
        assertArrayEquals(sound, objects(s).get(damaged));
        s.run(2 * SECOND);
        assertFalse(members(s).stream().anyMatch(member -> waitsFor(s, member)));
    }

    private static boolean counts(Stage s, Machine member) {
        return trimmed(member) > 0 && s.replica(member).answers();
    }

    private static boolean votes(Stage s, Machine machine) {
        return s.world.history.configuration(0).voters().contains(machine.node);
    }

    private static boolean waitsFor(Stage s, Machine keeper) {
        return s.leader(members(s)).boot().alarms().stream()
                .anyMatch(alarm -> alarm.contains("waits for node " + keeper.node + " to read back"));
    }

    private static String damageNextVolume(Stage s, Archivist archivist) {
        Set<String> before = Set.copyOf(objects(s).keySet());
        archive(s, archivist, 3);
        String name = objects(s).keySet().stream().filter(each -> each.matches(VOLUME) && !before.contains(each))
                .findFirst().orElseThrow();
        flipABit(s, name);
        return name;
    }

    private static void flipABit(Stage s, String name) {
        objects(s).get(name)[objects(s).get(name).length / 2] ^= 1;
    }
}
