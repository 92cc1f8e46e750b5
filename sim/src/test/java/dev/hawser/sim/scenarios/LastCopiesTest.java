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
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.archive.volume.ChainPage;
import dev.hawser.directory.Build;
import dev.hawser.directory.placement.KeptLogs;
import dev.hawser.directory.records.Change;
import dev.hawser.engine.archive.ArchiveReport;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import dev.hawser.wire.WireReader;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members give up entries without a trim, when they leave, fall behind, or their disks fill or are lost. The archive may have damaged those. */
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

    /** To read back all that the members keep can take hours. */
    @Test
    void aMoveReadsNoVolume() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.world.archive.hide(name -> name.matches(VOLUME));
            s.moveAndWait(s.d, s.e, s.nodes.get(5));
        });
    }

    @Test
    void membersAreReplacedInTurnThroughAnOutage() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.moveAndWait(s.d, s.a, s.b);
            s.run(10 * SECOND);
            s.world.archive.set(Fault.DOWN, 1);
            s.b.wipe();
            s.b.start();
            s.within(30 * SECOND, "it counts", () -> counts(s, s.b));
        });
    }

    @Test
    void aNeededMemberThatIsBehindANewLeadersTrimCatchesUpInAnOutage() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            restart(s, List.of(s.d));
            s.moveAndWait(s.d, s.a, s.b);
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            long last = leaveBehind(s, s.b, s.d);
            s.world.archive.set(Fault.DOWN, 1);
            s.a.kill();
            s.b.boot().pause(false);
            s.within(30 * SECOND, "it catches up", () -> trimmed(s.b) > last);
            s.commit(members(s), new Request.Append(s.key, Stage.TENANT, "another", Request.Append.ANY_VERSION,
                    s.newAppend().events()));
            s.a.start();
        });
    }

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

    @Test
    void aNewMemberSkipsWhatHasBeenReadBackThoughTheOthersKeepIt() {
        playReadAhead((s, _) -> {
            long certified = s.replica(s.a).log().archived().through();
            s.world.archive.hide(name -> name.matches(VOLUME));
            s.moveAndWait(s.a, s.b, s.d);
            assertTrue(trimmed(s.d) >= certified && trimmed(s.a) < certified);
        });
    }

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

    /** The store damages the volume after D and E have skipped it. D and E keep up, and A is not needed. */
    @Test
    void norDoesTheLastKeeperWhenItFallsBehind() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            restart(s, List.of(s.d));
            String damaged = damageNextVolume(s, archivist);
            flipABit(s, damaged);
            s.run(130 * SECOND);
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
            s.until("one deletes its copy", () -> !Stream.of(s.a, s.b, s.c).allMatch(LastCopiesTest::hasCopy));
            assertTrue(objects(s).containsKey(lost));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void membersThatLeaveKeepAVolumeThatIsDamagedAfterItsFirstReading(boolean restarts) {
        playReadAhead((s, volume) -> {
            // The checks do not count the copies of former members.
            s.endChecks();
            List<Machine> leavers = members(s);
            byte[] sound = objects(s).get(volume).clone();
            flipABit(s, volume);
            s.moveAndWait(s.d, s.e, s.nodes.get(5));
            restart(s, restarts ? leavers : List.of());
            s.never(20 * SECOND, "one gives its copy up", () -> !leavers.stream().allMatch(LastCopiesTest::hasCopy));
            objects(s).remove(volume);
            s.within(30 * SECOND, "they delete their copies",
                    () -> leavers.stream().noneMatch(LastCopiesTest::hasCopy));
            assertArrayEquals(sound, objects(s).get(volume));
        });
    }

    /** The operator removes each as soon as the commands' rule allows. */
    @Test
    void formerMembersAreNotLetGoWithTheLastCopies() {
        playReadAhead((s, volume) -> {
            s.endChecks();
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
                    () -> leavers.stream().noneMatch(LastCopiesTest::hasCopy));
            leavers.forEach(leaver -> assertTrue(mayGo(s, leaver)));
        });
    }

    @Test
    void onlyTheLastMemberThatKeepsAVolumeIsHeldBack() {
        playReadAhead((s, _) -> {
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

    private static boolean mayGo(Stage s, Machine machine) {
        return kept(s, machine).lastCopies(machine.node, s.world.history.directory().topology(),
                node -> kept(s, s.world.machine(node))).isEmpty();
    }

    private static KeptLogs kept(Stage s, Machine machine) {
        CompletableFuture<ArchiveReport> report = machine.boot().engine().archiveReport();
        s.until("the node reports", report::isDone);
        return report.join().kept();
    }

    private static void remove(Stage s, Machine machine) {
        s.operator.order(new Change.RemoveNode(machine.node, s.world.history.directory().version()));
        s.until("it is removed", () -> s.world.history.directory().topology().node(machine.node).removed());
        s.world.scrap(machine);
    }

    /** D and E skip the volume, which was sound when it was first read. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesItsLastKeeperWhenItIsBehindOrFull(boolean full) {
        playReadAhead((s, volume) -> {
            byte[] sound = objects(s).get(volume).clone();
            long first = ChainPage.read(s.world.cluster(), new WireReader(sound)).firstIndex();
            s.moveAndWait(s.d, s.e, s.a);
            s.within(30 * SECOND, "the others delete their copies", () -> !hasCopy(s.b) && !hasCopy(s.c));
            s.endChecks();
            flipABit(s, volume);
            restart(s, List.of(s.a));
            s.world.localRetentionBytes = 40 << 10;
            restart(s, List.of(s.d));
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            if (full) {
                s.a.disk.setCapacity(s.a.disk.usedBytes());
                while (!isFull(s.a)) {
                    commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
                }
                archive(s, new Archivist(s.world, s.operator), 5);
            } else {
                leaveBehind(s, s.a, s.d);
                s.a.boot().pause(false);
            }
            s.never(20 * SECOND, "it gives its copy up", () -> trimmed(s.a) >= first);
            objects(s).remove(volume);
            s.within(30 * SECOND, "it gives its copy up", () -> trimmed(s.a) >= first);
            assertArrayEquals(sound, objects(s).get(volume));
            s.a.disk.setCapacity(Long.MAX_VALUE);
        });
    }

    @Test
    void newsOfTheOldStoreDoesNotCountAfterTheArchiveHasMoved() {
        playArchived((s, _) -> {
            ArchiveLocation old = store(s);
            s.world.archive.hide(name -> name.matches(VOLUME));
            Archiving.keepNothing(s);
            s.operator.order(new Change.SetArchive(ArchiveLocation.folder("/another")));
            s.run(3 * SECOND);
            LogPosition end = s.replica(s.b).log().archived().statement().end();
            s.deliver(s.a, s.b, new Message.ReadBack(0, old, false, 0, end));
            Archiving.assertNothingIsTrimmed(s, 0);
            s.deliver(s.a, s.b, new Message.ReadBack(0, store(s), false, 0, end));
            s.until("it trims", () -> trimmed(s.b) > 0);
        });
    }

    private static ArchiveLocation store(Stage s) {
        return s.world.history.directory().archive();
    }

    private static boolean hasCopy(Machine machine) {
        return machine.boot().store().trims().base(0) != null;
    }

    /** The script gets the name of a sound volume that has been read back, and that nobody has trimmed. */
    private static void playReadAhead(BiConsumer<Stage, String> script) {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.world.localRetentionBytes = 0;
            restart(s, members(s));
            String volume = damageNextVolume(s, archivist);
            flipABit(s, volume);
            s.run(130 * SECOND);
            script.accept(s, volume);
        });
    }

    @Test
    void oneMembersReadingServesAll() {
        playArchived((s, archivist) -> {
            long end = s.replica(s.a).log().archived().through();
            s.world.localRetentionBytes = 200 << 10;
            restart(s, List.of(s.b, s.c));
            s.world.localRetentionBytes = 1;
            restart(s, List.of(s.a));
            archive(s, archivist, 1);
            s.until("A trims", () -> trimmed(s.a) >= end);
            assertEquals(0, trimmed(s.b) + trimmed(s.c));
            s.world.archive.hide(name -> name.matches(VOLUME));
            IntStream.range(0, 120).forEach(_ -> commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000)));
            s.until("the others trim", () -> trimmed(s.b) >= end && trimmed(s.c) >= end);
        });
    }

    @Test
    void newsOfAReadingCountsOnlyFromAMemberForThisLogAndWithoutAGap() {
        playArchived((s, _) -> {
            s.world.archive.hide(name -> name.matches(VOLUME));
            Archiving.keepNothing(s);
            LogPosition end = s.replica(s.b).log().archived().statement().end();
            s.deliver(s.d, s.b, new Message.ReadBack(0, store(s), false, 0, end));
            s.deliver(s.a, s.b, new Message.ReadBack(0, store(s), false, 1, end));
            s.deliver(s.a, s.b,
                    new Message.ReadBack(0, store(s), false, 0, new LogPosition(end.term(), end.index(), Hash.ZERO)));
            Archiving.assertNothingIsTrimmed(s, 0);
            s.deliver(s.a, s.b, new Message.ReadBack(0, store(s), false, 0, end));
            s.until("it trims", () -> trimmed(s.b) > 0);
        });
    }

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

    /** Every member keeps the volume, however little it wants to keep, until it has been written again. */
    private static void assertAllKeep(Stage s, String damaged) {
        s.recover();
        Archiving.keepNothing(s);
        s.run(15 * SECOND);
        flipABit(s, damaged);
        byte[] sound = objects(s).remove(damaged);
        long first = ChainPage.read(s.world.cluster(), new WireReader(sound)).firstIndex();
        members(s).forEach(member -> assertTrue(trimmed(member) < first, member + " has given its copy up"));
        Archiving.trimAll(s, 1);
        assertArrayEquals(sound, objects(s).get(damaged));
    }

    private static boolean counts(Stage s, Machine member) {
        return trimmed(member) > 0 && s.replica(member).answers();
    }

    private static boolean votes(Stage s, Machine machine) {
        return s.world.history.configuration(0).voters().contains(machine.node);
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
