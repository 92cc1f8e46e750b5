package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.followers;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.objects;
import static dev.hawser.sim.scenarios.Archiving.playArchived;
import static dev.hawser.sim.scenarios.Archiving.restart;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.scenarios.Keepers.assertAllKeep;
import static dev.hawser.sim.scenarios.Keepers.assertKeepsUntilMended;
import static dev.hawser.sim.scenarios.Keepers.counts;
import static dev.hawser.sim.scenarios.Keepers.damageNextVolume;
import static dev.hawser.sim.scenarios.Keepers.fill;
import static dev.hawser.sim.scenarios.Keepers.keepLittle;
import static dev.hawser.sim.scenarios.Keepers.votes;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.Request;
import dev.hawser.directory.records.Change;
import dev.hawser.sim.world.Machine;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store damages a volume before anyone has read it back. Every member then keeps it, whoever leaves, falls behind, fills or is emptied. */
class LastCopiesTest {
    @Test
    void aMoveDoesNotTakeTheLastCopiesOfADamagedVolume() {
        playWithDamageAfterATrim((s, damaged) -> {
            s.moveAndWait(s.d, s.e, s.nodes.get(5));
            assertAllKeep(s, damaged);
        });
    }

    @Test
    void norDoMovesOfOneMemberAtATimeUnderANewLeader() {
        playWithDamageAfterATrim((s, damaged) -> {
            s.moveAndWait(s.d, s.a, s.b);
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            s.moveAndWait(s.d, s.a, s.e);
            s.moveAndWait(s.e);
            assertAllKeep(s, damaged);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesAMoveWhileAMemberIsPaused(boolean leader) {
        playWithDamageAfterATrim((s, damaged) -> {
            Machine away = leader ? s.leader(members(s)) : followers(s).getFirst();
            away.boot().pause(true);
            s.moveAndWait(s.d, s.e, s.nodes.get(5));
            away.boot().pause(false);
            assertAllKeep(s, damaged);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoMembersThatAreEmptiedInTurn(boolean restarts) {
        playWithDamageAfterATrim((s, damaged) -> {
            for (Machine member : members(s)) {
                member.wipe();
                member.start();
                s.until("it counts", () -> counts(s, member));
                restart(s, restarts ? members(s) : List.of());
            }
            assertAllKeep(s, damaged);
        });
    }

    @Test
    void norDoMembersThatAreRemovedInTurn() {
        playWithDamageAfterATrim((s, damaged) -> {
            for (Machine member : List.of(s.a, s.b)) {
                s.operator.order(Change.RemoveNode.byForce(member.node));
                s.until("it is replaced", () -> !votes(s, member));
            }
            assertAllKeep(s, damaged);
        });
    }

    @Test
    void norDoesAMoveThatAddsNobody() {
        playWithDamageAfterATrim((s, damaged) -> {
            s.moveAndWait(s.d, s.a, s.b);
            s.moveAndWait(s.d);
            assertAllKeep(s, damaged);
        });
    }

    @Test
    void norDoMovesOfMembersThatAreAwayInTurn() {
        playWithDamageAfterATrim((s, damaged) -> {
            s.c.kill();
            s.moveAndWait(s.d, s.a, s.b);
            s.c.start();
            s.recover();
            s.b.boot().pause(true);
            s.moveAndWait(s.d, s.a, s.e);
            s.b.boot().pause(false);
            assertAllKeep(s, damaged);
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
            s.a.boot().pause(true);
            s.untilMoved(next);
            s.a.boot().pause(false);
            assertAllKeep(s, damaged);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoAMoveAndAnEmptiedMember(boolean moveFirst) {
        playWithDamageAfterATrim((s, damaged) -> {
            if (moveFirst) {
                s.moveAndWait(s.d, s.a, s.b);
            }
            s.a.wipe();
            s.a.start();
            s.until("it counts", () -> counts(s, s.a));
            if (!moveFirst) {
                s.moveAndWait(s.a, s.b, s.d);
            }
            assertAllKeep(s, damaged);
        });
    }

    @Test
    void norDoesAFullMemberUnderANewLeader() {
        playWithDamageAfterATrim((s, damaged) -> {
            s.moveAndWait(s.d, s.a, s.b);
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            fill(s, s.b);
            assertKeepsUntilMended(s, s.b, damaged);
            s.b.disk.setCapacity(Long.MAX_VALUE);
        });
    }

    /** D wants to trim past B's last entry, and may not. So B needs no base, and the shard does not wait for the mending. */
    @Test
    void norDoesAMemberThatTheMajorityNeeds() {
        playWithDamageAfterATrim((s, damaged) -> {
            restart(s, List.of(s.d));
            s.moveAndWait(s.d, s.a, s.b);
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            s.b.boot().pause(true);
            for (int event = 0; event < 60; event++) {
                s.commit(List.of(s.d), s.newAppend(Request.Append.ANY_VERSION, 2000));
                s.run(SECOND / 2);
            }
            s.a.boot().pause(true);
            s.b.boot().pause(false);
            s.commit(s.d, s.b);
            s.a.boot().pause(false);
            assertAllKeep(s, damaged);
        });
    }

    @Test
    void aFullMemberKeepsItsCopyOfADamagedVolume() {
        playArchived((s, archivist) -> {
            Machine leader = s.leader(members(s));
            Machine full = followers(s).getFirst();
            long sound = s.committed(leader);
            String damaged = damageNextVolume(s, archivist);
            fill(s, full);
            s.never(20 * SECOND, "it gives its copy up", () -> trimmed(full) > sound);
            objects(s).remove(damaged);
            s.within(30 * SECOND, "it starts from a base", () -> trimmed(full) > sound);
            full.disk.setCapacity(Long.MAX_VALUE);
        });
    }

    /** Its disk fills before it has heard of the volume, so only its leader can hold it back. */
    @Test
    void aFullMemberThatIsBehindDoesNotSkipADamagedVolume() {
        playArchived((s, archivist) -> {
            Machine full = followers(s).getFirst();
            fill(s, full);
            full.boot().pause(true);
            s.run(5 * SECOND);
            String damaged = damageNextVolume(s, archivist);
            full.boot().pause(false);
            s.run(20 * SECOND);
            full.disk.setCapacity(Long.MAX_VALUE);
            assertAllKeep(s, damaged);
        });
    }

    private static void playWithDamageAfterATrim(BiConsumer<Stage, String> script) {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            String damaged = damageNextVolume(s, archivist);
            script.accept(s, damaged);
        });
    }
}
