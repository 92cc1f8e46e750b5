package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.objects;
import static dev.hawser.sim.scenarios.Archiving.restart;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.scenarios.Keepers.counts;
import static dev.hawser.sim.scenarios.Keepers.damageNextVolume;
import static dev.hawser.sim.scenarios.Keepers.keepLittle;
import static dev.hawser.sim.scenarios.Keepers.votes;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.Build;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that an earlier release let skip a volume which nobody had read back. */
class EarlierSkipsTest {
    @ParameterizedTest
    @ValueSource(ints = {Build.THIRD_LEVEL, Build.FOURTH_LEVEL})
    void whatAnEarlierReleaseSkippedIsReadBackBeforeAMoveEnds(int level) {
        playWithAnEarlierSkip(level, (s, damaged) -> {
            s.operator.move(0, Stage.ids(s.a, s.b, s.d));
            s.never(20 * SECOND, "the move ends", () -> !votes(s, s.c));
            objects(s).remove(damaged);
            s.within(30 * SECOND, "the move ends", () -> !votes(s, s.c));
            assertTrue(objects(s).containsKey(damaged));
        });
    }

    /** B's reading has failed all the same. */
    @ParameterizedTest
    @ValueSource(ints = {Build.THIRD_LEVEL, Build.FOURTH_LEVEL})
    void evenWhileAMemberIsAway(int level) {
        playWithAnEarlierSkip(level, (s, damaged) -> {
            s.c.boot().pause(true);
            s.operator.move(0, Stage.ids(s.a, s.d, s.e));
            s.never(20 * SECOND, "the move ends", () -> !votes(s, s.b));
            s.c.boot().pause(false);
            objects(s).remove(damaged);
            s.within(30 * SECOND, "the move ends", () -> !votes(s, s.b));
            assertTrue(objects(s).containsKey(damaged));
        });
    }

    /** For a while A hears only from B, and neither has the volume. */
    @ParameterizedTest
    @ValueSource(ints = {Build.THIRD_LEVEL, Build.FOURTH_LEVEL})
    void andBeforeAnEmptiedMemberCounts(int level) {
        playWithAnEarlierSkip(level, (s, damaged) -> {
            s.b.wipe();
            s.c.boot().pause(true);
            s.b.start();
            s.never(20 * SECOND, "it starts from a base", () -> trimmed(s.b) > 0);
            s.c.boot().pause(false);
            s.never(20 * SECOND, "it starts from a base", () -> trimmed(s.b) > 0);
            assertTrue(s.c.boot().alarms().toString().contains("lost or changed an object"));
            objects(s).remove(damaged);
            s.within(30 * SECOND, "it counts", () -> counts(s, s.b));
            assertTrue(objects(s).containsKey(damaged));
        });
    }

    /** A then asks nobody, so the move ends. */
    @Test
    void onceTheLeaderHasANewBaseThoseWhoLeaveStillKeepIt() {
        playWithAnEarlierSkip(Build.FOURTH_LEVEL, (s, damaged) -> {
            s.until("the level is raised", s.operator::isIdle);
            s.world.localRetentionBytes = 1;
            restart(s, List.of(s.a));
            Archiving.archive(s, new Archivist(s.world, s.operator), 3);
            s.within(120 * SECOND, "A leads from a new base", () -> s.replica(s.a).takesProposals()
                    && s.a.boot().store().trims().base(0).base().isByTenant());
            s.moveAndWait(s.a, s.d, s.e);
            List<Machine> leavers = List.of(s.b, s.c);
            s.never(20 * SECOND, "one gives its copy up", () -> !leavers.stream().allMatch(Keepers::hasCopy));
            leavers.forEach(leaver -> assertFalse(Keepers.mayGo(s, leaver), "its removal is allowed"));
            objects(s).remove(damaged);
            s.within(30 * SECOND, "it is written again", () -> objects(s).containsKey(damaged));
        });
    }

    /** A leads, and was once given the newest base as a leader of the release before would give it. So only B and C keep the volume. */
    private static void playWithAnEarlierSkip(int level, BiConsumer<Stage, String> script) {
        Archiving.playKeeping(Build.THIRD_LEVEL, (s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.world.localRetentionBytes = 0;
            restart(s, members(s));
            String damaged = damageNextVolume(s, archivist);
            s.endChecks();
            Stage.Dam offers = s.dam(Message.BaseOffer.class, s.a);
            s.a.wipe();
            Machine leader = s.leader(List.of(s.b, s.c));
            s.a.start();
            s.until("it is offered a base", () -> !offers.held.isEmpty());
            ArchiveCertificate newest = s.replica(leader).log().archived();
            s.deliver(leader, s.a, new Message.BaseOffer(0, newest));
            s.until("it skips", () -> trimmed(s.a) == newest.through());
            offers.remove();
            s.within(60 * SECOND, "A leads", () -> s.replica(s.a).takesProposals());
            if (level > Build.THIRD_LEVEL) {
                s.operator.raiseLevel(level);
            }
            script.accept(s, damaged);
        });
    }
}
