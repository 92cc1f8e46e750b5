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

    /** Each starts from the newest base, and nobody reads back what that passes over. */
    @Test
    void membersThatAreEmptiedInTurnLoseADamagedVolume() {
        playWithDamageAfterATrim((s, damaged) -> {
            long end = s.replica(s.a).log().archived().through();
            assertTrue(members(s).stream().allMatch(member -> trimmed(member) < end));
            s.endChecks();
            for (Machine member : members(s)) {
                member.wipe();
                member.start();
                s.until("it counts", () -> members(s).stream().allMatch(each -> s.replica(each).answers()));
                s.run(5 * SECOND);
            }
            KnownBug.shows("no copy is left",
                    () -> assertTrue(members(s).stream().anyMatch(member -> trimmed(member) < end), "no copy is left"));
            objects(s).get(damaged)[objects(s).get(damaged).length / 2] ^= 1;
        });
    }

    private static String damageNextVolume(Stage s, Archivist archivist) {
        Set<String> before = Set.copyOf(objects(s).keySet());
        archive(s, archivist, 3);
        String name = objects(s).keySet().stream().filter(each -> each.matches(VOLUME) && !before.contains(each))
                .findFirst().orElseThrow();
        objects(s).get(name)[objects(s).get(name).length / 2] ^= 1;
        return name;
    }
}
