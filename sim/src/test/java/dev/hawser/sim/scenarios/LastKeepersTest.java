package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.VOLUME;
import static dev.hawser.sim.scenarios.Archiving.archive;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.objects;
import static dev.hawser.sim.scenarios.Archiving.playArchived;
import static dev.hawser.sim.scenarios.Archiving.restart;
import static dev.hawser.sim.scenarios.Keepers.assertAllKeep;
import static dev.hawser.sim.scenarios.Keepers.assertKeepsUntilMended;
import static dev.hawser.sim.scenarios.Keepers.fill;
import static dev.hawser.sim.scenarios.Keepers.flipABit;
import static dev.hawser.sim.scenarios.Keepers.hasCopy;
import static dev.hawser.sim.scenarios.Keepers.keepLittle;
import static dev.hawser.sim.scenarios.Keepers.leaveBehind;
import static dev.hawser.sim.scenarios.Keepers.mayGo;
import static dev.hawser.sim.scenarios.Keepers.playReadAhead;
import static dev.hawser.sim.scenarios.Keepers.votes;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.volume.ChainPage;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.Shards;
import dev.hawser.sim.world.Machine;
import dev.hawser.wire.WireReader;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store damages a volume after its first reading. New members skip it, so only the earlier ones can write it again. */
class LastKeepersTest {
    /** A trim makes the index durable, so after the restart the nodes know only that the volume was once sound. */
    @Test
    void aVolumeThatIsDamagedAfterItsFirstReadingIsNotTrimmed() {
        playReadAhead((s, volume) -> {
            s.rotate(s.a, s.b, s.c);
            s.run(5 * SECOND);
            long first = ChainPage.read(s.world.cluster(), new WireReader(objects(s).get(volume))).firstIndex();
            members(s).forEach(
                    member -> assertTrue(member.boot().store().trims().base(0).certificate().through() > first));
            flipABit(s, volume);
            restart(s, members(s));
            assertAllKeep(s, volume);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void membersThatLeaveKeepAVolumeThatIsDamagedAfterItsFirstReading(boolean restarts) {
        playReadAhead((s, volume) -> {
            List<Machine> leavers = members(s);
            byte[] sound = objects(s).get(volume).clone();
            flipABit(s, volume);
            s.moveAndWait(s.d, s.e, s.nodes.get(5));
            restart(s, restarts ? leavers : List.of());
            s.never(20 * SECOND, "one gives its copy up", () -> !leavers.stream().allMatch(Keepers::hasCopy));
            objects(s).remove(volume);
            s.within(30 * SECOND, "they delete their copies",
                    () -> leavers.stream().noneMatch(Keepers::hasCopy));
            assertArrayEquals(sound, objects(s).get(volume));
        });
    }

    /** D and E skip the volume, which was sound when it was first read. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesItsLastKeeperWhenItIsBehindOrFull(boolean full) {
        playReadAhead((s, volume) -> {
            s.moveAndWait(s.d, s.e, s.a);
            s.within(30 * SECOND, "the others delete their copies", () -> !hasCopy(s.b) && !hasCopy(s.c));
            flipABit(s, volume);
            restart(s, List.of(s.a));
            s.world.localRetentionBytes = 40 << 10;
            restart(s, List.of(s.d));
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            if (full) {
                fill(s, s.a);
            } else {
                leaveBehind(s, s.a, s.d);
                s.a.boot().pause(false);
            }
            assertKeepsUntilMended(s, s.a, volume);
            s.a.disk.setCapacity(Long.MAX_VALUE);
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
            byte[] sound = objects(s).remove(lost);
            s.operator.move(0, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.within(60 * SECOND, "the move ends", () -> Stream.of(s.a, s.b, s.c).noneMatch(old -> votes(s, old)));
            s.until("one deletes its copy", () -> !Stream.of(s.a, s.b, s.c).allMatch(Keepers::hasCopy));
            assertArrayEquals(sound, objects(s).get(lost));
        });
    }

    /** The operator removes each as soon as the commands' rule allows. */
    @Test
    void formerMembersAreNotLetGoWithTheLastCopies() {
        playReadAhead((s, volume) -> {
            List<Machine> leavers = members(s);
            byte[] sound = objects(s).get(volume).clone();
            flipABit(s, volume);
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.moveAndWait(s.d, s.e, s.nodes.get(5));
            leavers.stream().filter(leaver -> mayGo(s, leaver)).forEach(leaver -> remove(s, leaver));
            s.run(10 * SECOND);
            objects(s).remove(volume);
            s.within(30 * SECOND, "it is written again", () -> objects(s).containsKey(volume));
            assertArrayEquals(sound, objects(s).get(volume));
            s.within(30 * SECOND, "they delete their copies",
                    () -> leavers.stream().noneMatch(Keepers::hasCopy));
            leavers.forEach(leaver -> assertTrue(mayGo(s, leaver)));
        });
    }

    @Test
    void onlyTheLastMemberThatKeepsAVolumeIsHeldBack() {
        playReadAhead((s, _) -> {
            // One that has trimmed less than the others would be the last to keep those entries.
            long most = members(s).stream().mapToLong(Archiving::trimmed).max().orElseThrow();
            WipesTest.wipe(s, most, members(s));
            s.world.archive.hide(name -> name.matches(VOLUME));
            s.moveAndWait(s.a, s.b, s.d);
            restart(s, List.of(s.a));
            assertTrue(hasCopy(s.c) && mayGo(s, s.c) && mayGo(s, s.a));
            s.moveAndWait(s.d, s.a, s.b);
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            s.moveAndWait(s.d, s.a, s.e);
            assertEquals(List.of(s.a), s.nodes.stream().filter(node -> !mayGo(s, node)).toList());
        });
    }

    /** C has the volume's entries, but loses power before it has stored that their certificate is committed. */
    @Test
    void soIsOneThatHasForgottenThatTheVolumeIsArchived() {
        Archiving.playKeeping((s, _) -> {
            s.world.localRetentionBytes = 1;
            restart(s, List.of(s.a, s.b));
            Archiving.commit(s, s.newAppend());
            s.until("C knows of the volume", () -> s.replica(s.c).log().archived() != null);
            s.c.cutPower();
            s.until("the others trim", () -> Archiving.trimmed(s.a) > 0 && Archiving.trimmed(s.b) > 0);
            s.world.localRetentionBytes = 0;
            s.isolate(s.c);
            s.c.start();
            s.assume(s.replica(s.c).log().archived() == null);
            assertFalse(mayGo(s, s.c));
            s.network.heal();
        });
    }

    private static void remove(Stage s, Machine machine) {
        s.operator.order(new Change.RemoveNode(machine.node, s.world.history.directory().version()));
        s.until("it is removed", () -> s.world.history.directory().topology().node(machine.node).removed());
        s.world.scrap(machine);
    }
}
