package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.playArchived;
import static dev.hawser.sim.scenarios.Archiving.playKeeping;
import static dev.hawser.sim.scenarios.Archiving.restart;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.scenarios.Keepers.damageNextVolume;
import static dev.hawser.sim.scenarios.Keepers.flipABit;
import static dev.hawser.sim.scenarios.Keepers.keepLittle;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.volume.StoredVolume;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.sim.world.Machine;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node gives up a copy only on a reading that it has just made itself, of all that has been archived since it last heard. */
class FreshEvidenceTest {
    private static final String BODIES = "shards/0/\\w{16}-1";

    /** Nobody restarts, so each member remembers the reading that the index rests on. */
    @Test
    void aTrimReadsAgainWhatWasSoundMinutesAgo() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.world.localRetentionBytes = 200 << 10;
            restart(s, members(s));
            long sound = s.committed(s.a);
            String volume = damageNextVolume(s, archivist);
            flipABit(s, volume);
            s.run(130 * SECOND);
            flipABit(s, volume);
            IntStream.range(0, 120).forEach(_ -> commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000)));
            Archiving.assertNothingIsTrimmed(s, sound);
            Keepers.assertAllKeep(s, volume);
        });
    }

    @Test
    void andTheRestOfAVolumeThatItHasTrimmedInPart() {
        playKeeping((s, archivist) -> {
            IntStream.range(0, 100).forEach(_ -> commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000)));
            archivist.flushAll();
            long end = s.replica(s.a).log().archived().through();
            s.world.localRetentionBytes = s.a.boot().store().trims().logBytes() * 3 / 4;
            restart(s, List.of(s.a));
            while (trimmed(s.a) == 0) {
                commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
                s.run(SECOND);
            }
            s.run(5 * SECOND);
            long before = trimmed(s.a);
            assertTrue(before < end);
            s.world.archive.hide(name -> name.matches(BODIES));
            IntStream.range(0, 100).forEach(_ -> commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000)));
            Archiving.assertNothingIsTrimmed(s, before);
        });
    }

    /** A store that also withholds the certificates does not make the entries look unarchived. */
    @ParameterizedTest
    @ValueSource(strings = {BODIES, BODIES + "|.*/certificates/.*"})
    void aFormerMemberThatNeverHeardOfAVolumeKeepsItsEvents(String lost) {
        playWithALaggingKeeper(s -> {
            s.moveAndWait(s.a, s.b, s.d);
            s.run(5 * SECOND);
            s.world.archive.hide(name -> name.matches(lost));
            s.c.start();
            assertKeepsUntilHealed(s);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAMemberThatIsOfferedABase(boolean isNeeded) {
        playWithALaggingKeeper(s -> {
            s.world.archive.hide(name -> name.matches(BODIES));
            Machine other = Archiving.followers(s).getFirst();
            s.c.start();
            s.run(SECOND);
            other.boot().pause(isNeeded);
            s.never(20 * SECOND, "it gives its copy up", () -> !keepsFirstEntry(s.c));
            other.boot().pause(false);
            assertKeepsUntilHealed(s);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eitherWritesTheLostEventsAgain(boolean hasLeft) {
        playWithALaggingKeeper(s -> {
            String lost = WipesTest.objects(s).name(StoredVolume.of(firstBase(s)).objects().get(1).object());
            if (hasLeft) {
                s.moveAndWait(s.a, s.b, s.d);
            }
            byte[] sound = Archiving.objects(s).remove(lost);
            s.c.start();
            s.within(30 * SECOND, "it gives its copy up", () -> !keepsFirstEntry(s.c));
            assertArrayEquals(sound, Archiving.objects(s).get(lost));
        });
    }

    private static Base firstBase(Stage s) {
        return Stream
                .iterate(s.a.boot().store().trims().base(0).base(), base -> WipesTest.objects(s).base(base.previous()))
                .filter(base -> base.previous().equals(Hash.ZERO)).findFirst().orElseThrow();
    }

    @Test
    void inAnOutageItWaits() {
        playWithALaggingKeeper(s -> {
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            s.c.start();
            assertKeepsUntilHealed(s);
        });
    }

    /** The recovery keeps the archived events, so only the store's loss is a reason to set them aside. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFoundDiskAlsoSetsAsideWhatTheArchiveHasLost(boolean isLost) {
        playArchived((s, _) -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            s.run(2 * SECOND);
            s.endChecks();
            s.endsDown();
            s.c.kill();
            s.commit();
            s.run(2 * SECOND);
            Runnable findDisk = s.a.copyWithBundle();
            List.of(s.a, s.b).forEach(Machine::wipe);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            s.acceptLoss(0);
            s.commit();
            s.world.archive.hide(name -> isLost && name.matches(BODIES));
            findDisk.run();
            s.a.start();
            s.until("it sets events aside", () -> !s.a.setAside.isEmpty());
            assertEquals(isLost ? 22 : 1, s.a.setAside.stream()
                    .filter(entry -> entry.events().getFirst().tenant().equals(Stage.TENANT)).count());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAReplicaThatRetiredKeysMisled(boolean isLost) {
        playArchived((s, _) -> {
            s.settle();
            List<Signer> stolen = List.of(s.a.signer(), s.b.signer());
            s.isolate(s.c);
            s.rotate(s.a, s.b);
            MisledReplicaTest.forgeAt(s, s.c, 2, stolen);
            LogPosition forged = s.last(s.c);
            IntStream.range(0, 10).forEach(_ -> s.commit(s.a, s.b));
            s.world.archive.hide(name -> isLost && name.matches(BODIES));
            s.network.heal();
            s.within(30 * SECOND, "it drops its log", () -> !s.replica(s.c).log().holds(forged));
            assertEquals(22,
                    s.c.setAside.stream().filter(entry -> s.replica(s.a).log().holds(entry.position())).count());
        });
    }

    /** The put-back has no record, so to C its own acknowledged event looks like a forgery. */
    @Test
    void aRotationAfterAPutBackDropsNoEventOfAReturningDisk() {
        Stage.play(Archiving.THREE_OF_SIX, s -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            List<Runnable> putBacks = Stream.of(s.a, s.b).map(Machine::copyWithBundle).toList();
            s.commit();
            s.run(2 * SECOND);
            LogPosition acknowledged = s.last(s.c);
            s.endChecks();
            s.isolate(s.c);
            putBacks.forEach(Runnable::run);
            List.of(s.a, s.b).forEach(Machine::start);
            s.run(5 * SECOND);
            List.of(s.a, s.b).forEach(node -> s.operator.vouch(node.boot()));
            IntStream.range(0, 5).forEach(_ -> s.commit(s.a, s.b));
            s.operator.rotateKeys(Stage.ids(s.a));
            s.run(10 * SECOND);
            s.network.heal();
            s.within(30 * SECOND, "it drops its log", () -> !s.replica(s.c).log().holds(acknowledged));
            assertTrue(s.c.setAside.stream().anyMatch(entry -> entry.position().equals(acknowledged)));
            s.endsDown();
        });
    }

    /** C is down, and has events that were archived after it stopped. The others have trimmed them. */
    private static void playWithALaggingKeeper(Consumer<Stage> script) {
        playKeeping((s, archivist) -> {
            s.world.localRetentionBytes = 40 << 10;
            restart(s, List.of(s.a, s.b));
            s.world.localRetentionBytes = 0;
            commit(s, s.newAppend());
            s.run(2 * SECOND);
            assertNull(s.replica(s.c).log().archived());
            s.c.boot().pause(true);
            archivist.flushAll();
            Keepers.leaveBehind(s, s.c, s.leader(List.of(s.a)));
            s.c.kill();
            script.accept(s);
        });
    }

    private static void assertKeepsUntilHealed(Stage s) {
        s.never(20 * SECOND, "it gives its copy up", () -> !keepsFirstEntry(s.c));
        s.world.archive.heal();
        s.within(30 * SECOND, "it gives its copy up", () -> !keepsFirstEntry(s.c));
    }

    private static boolean keepsFirstEntry(Machine node) {
        return node.boot().store().slot(0, 1) != null;
    }
}
