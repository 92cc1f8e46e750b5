package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.VOLUME;
import static dev.hawser.sim.scenarios.Archiving.archive;
import static dev.hawser.sim.scenarios.Archiving.assertNothingIsTrimmed;
import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.followers;
import static dev.hawser.sim.scenarios.Archiving.isFull;
import static dev.hawser.sim.scenarios.Archiving.keepNothing;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.objects;
import static dev.hawser.sim.scenarios.Archiving.playArchived;
import static dev.hawser.sim.scenarios.Archiving.restart;
import static dev.hawser.sim.scenarios.Archiving.trimAll;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.directory.Build;
import dev.hawser.engine.archive.ArchiveReport;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.Table;
import dev.hawser.sim.world.Machine;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that loses, damages or withholds what the nodes still have. */
class FailingStoreTest {
    private static String first(Stage s, String pattern) {
        return objects(s).keySet().stream().filter(name -> name.matches(pattern)).findFirst().orElseThrow();
    }

    private static ArchiveReport report(Stage s, Machine machine) {
        Future<ArchiveReport> report = machine.boot().engine().archiveReport();
        s.until("it reports", report::isDone);
        return report.resultNow();
    }

    /** They hold the chain, the bodies, the index and the heads. */
    @ParameterizedTest
    @ValueSource(strings = {VOLUME, "shards/0/\\w{16}-1", "shards/0/\\w{16}-2", "shards/0/\\w{16}-3"})
    void oneFlippedBitHoldsTheTrimUntilItsObjectIsWrittenAgain(String object) {
        playArchived((s, _) -> {
            String name = first(s, object);
            byte[] sound = objects(s).get(name).clone();
            objects(s).get(name)[sound.length / 3] ^= 1;
            keepNothing(s);
            assertNothingIsTrimmed(s, 0);
            objects(s).remove(name);
            trimAll(s, 1);
            assertArrayEquals(sound, objects(s).get(name));
            assertEquals(22, s.read(s.a, null).events().size());
        });
    }

    /** No read needs these any more, but a restore checks each volume by them. */
    @ParameterizedTest
    @ValueSource(strings = {"shards/0/base-.*", "shards/0/\\w{16}-3"})
    void whatWasWrittenWithAnOlderVolumeIsWrittenAgainBeforeItsTrim(String object) {
        playArchived((s, archivist) -> {
            String name = first(s, object);
            archive(s, archivist, 3);
            byte[] lost = objects(s).remove(name);
            keepNothing(s);
            s.within(30 * SECOND, "one trims", () -> members(s).stream().anyMatch(member -> trimmed(member) > 0));
            assertArrayEquals(lost, objects(s).get(name));
        });
    }

    /** They were sent runs, and so lack the seals of the entries that the volume ends with. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void newMembersWriteAgainAVolumeThatWasCutBeforeTheirTime(int events) {
        playArchived((s, archivist) -> {
            Set<String> before = Set.copyOf(objects(s).keySet());
            archive(s, archivist, events + 4);
            String name = objects(s).keySet().stream().filter(each -> each.matches(VOLUME) && !before.contains(each))
                    .findFirst().orElseThrow();
            s.moveAndWait(s.d, s.e, s.nodes.get(5));
            s.recover();
            byte[] lost = objects(s).remove(name);
            keepNothing(s);
            trimAll(s, 1);
            assertArrayEquals(lost, objects(s).get(name));
        });
    }

    /** The last event is inside a run, so only the first members have its seal. */
    @Test
    void newMembersWriteAgainAVolumeThatIsLostWithItsBase() {
        playArchived((s, archivist) -> {
            Set<String> kept = Set.copyOf(objects(s).keySet());
            do {
                commit(s, s.newAppend());
            } while (s.committed(s.a) % 4 != 2);
            Stage.Dam seals = s.dam(Message.CertifySeal.class, s.a);
            var _ = s.a.boot().engine().archiveFlush(0);
            s.until("it is sealed", () -> !seals.held.isEmpty());
            IntStream.range(0, 8).forEach(_ -> commit(s, s.newAppend()));
            Map<String, byte[]> lost = new TreeMap<>(objects(s));
            lost.keySet().removeIf(name -> kept.contains(name) || !name.startsWith("shards/"));
            seals.remove();
            s.run(3 * SECOND);
            s.moveAndWait(s.d, s.e, s.nodes.get(5));
            archivist.flushAll();
            s.within(30 * SECOND, "the first members delete their copies",
                    () -> Stream.of(s.a, s.b, s.c).allMatch(old -> old.boot().store().slot(0, 1) == null));
            objects(s).keySet().removeAll(lost.keySet());
            keepNothing(s);
            s.within(30 * SECOND, "it is written again", () -> objects(s).keySet().containsAll(lost.keySet()));
            lost.forEach((name, bytes) -> assertArrayEquals(bytes, objects(s).get(name), name));
        });
    }

    @Test
    void theHeadsOfATrimmedShardAreWrittenAgain() {
        playArchived((s, archivist) -> {
            keepNothing(s);
            trimAll(s, 1);
            s.run(5 * SECOND);
            String name = new ShardObjects(s.world.archive, s.world.cluster(), 0)
                    .name(s.a.boot().store().trims().base(0).base().kept().getLast().object());
            byte[] lost = objects(s).remove(name);
            archivist.flushAll();
            assertArrayEquals(lost, objects(s).get(name));
        });
    }

    @Test
    void aTableThatOnlyReadersStillNeedIsWrittenAgain() {
        playArchived((s, archivist) -> {
            keepNothing(s);
            trimAll(s, 1);
            s.world.localRetentionBytes = 0;
            restart(s, members(s));
            ShardObjects shard = new ShardObjects(s.world.archive, s.world.cluster(), 0);
            Table table = s.a.boot().store().trims().base(0).base().index().getFirst();
            for (int volumes = 0; shard.base(s.replica(s.a).log().archived().statement().base()).index()
                    .contains(table); volumes++) {
                assertTrue(volumes < 8, "the table is never merged away");
                archive(s, archivist, 20);
            }
            restart(s, members(s));
            String name = shard.name(table.root().object());
            byte[] lost = objects(s).remove(name);
            s.ask(s.a, new Request.Feed(s.key, Stage.TENANT, null, 0, 0, 100, 0));
            s.within(15 * SECOND, "it is back", () -> objects(s).containsKey(name));
            assertArrayEquals(lost, objects(s).get(name));
        });
    }

    /** A flipped bit holds the trim until the readers begin. */
    @Test
    void readersWhoKeepMissingATrimmedVolumeHoldUpNoOtherRewrite() {
        playArchived((s, archivist) -> {
            keepNothing(s);
            trimAll(s, 1);
            s.world.localRetentionBytes = 0;
            restart(s, members(s));
            Map<String, byte[]> gone = new TreeMap<>(objects(s));
            gone.keySet().removeIf(name -> !name.matches(VOLUME));
            archive(s, archivist, 3);
            String name = objects(s).keySet().stream().filter(each -> each.matches(VOLUME) && !gone.containsKey(each))
                    .findFirst().orElseThrow();
            byte[] lost = objects(s).get(name).clone();
            objects(s).get(name)[lost.length / 3] ^= 1;
            keepNothing(s);
            objects(s).keySet().removeAll(gone.keySet());
            objects(s).remove(name);
            for (int round = 0; round < 600 && !objects(s).containsKey(name); round++) {
                members(s).forEach(member -> s.ask(member, new Request.Feed(s.key, Stage.TENANT, null, 0, 0, 100, 0)));
                s.run(SECOND / 20);
            }
            assertArrayEquals(lost, objects(s).get(name));
            objects(s).putAll(gone);
        });
    }

    /** The leader has just started, so no sample is due for a minute. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatAnEmptiedMemberStartsFromIsWrittenAgain(boolean losesBase) {
        playArchived((s, _) -> {
            keepNothing(s);
            trimAll(s, 1);
            s.run(10 * SECOND);
            Machine emptied = followers(s).getFirst();
            ShardObjects shard = new ShardObjects(s.world.archive, s.world.cluster(), 0);
            Base base = shard.base(s.replica(emptied).log().archived().statement().base());
            assertEquals(base.end().index(), trimmed(s.leader(members(s))));
            String name = losesBase ? shard.baseName(base.digest()) : shard.name(base.kept().getLast().object());
            byte[] lost = objects(s).remove(name);
            emptied.wipe();
            emptied.start();
            s.within(30 * SECOND, "it has its shard again", () -> trimmed(emptied) > 0 && s.replica(emptied).answers());
            assertArrayEquals(lost, objects(s).get(name));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {VOLUME, "shards/0/base-.*", "shards/0/\\w{16}-3", "genesis/.*", "eras/.*/directory/.*",
            "eras/.*/certificates/.*"})
    void whatIsLostIsWrittenAgainThoughNoTrimIsDue(String object) {
        playArchived((s, _) -> {
            String name = first(s, object);
            byte[] lost = objects(s).remove(name);
            s.within(75 * SECOND, "it is back", () -> objects(s).containsKey(name));
            assertArrayEquals(lost, objects(s).get(name));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"shards/0/base-.*", "shards/0/\\w{16}-3", "genesis/.*", "eras/.*/directory/.*",
            "eras/.*/certificates/.*"})
    void aFlushLeavesWhatARestoreStartsFrom(String object) {
        playArchived((s, archivist) -> {
            String name = first(s, object);
            objects(s).remove(name);
            archivist.flushAll();
            assertTrue(objects(s).containsKey(name));
        });
    }

    @Test
    void aSampleThatNeverReadsStopsNoOther() {
        playArchived((s, archivist) -> {
            Arrays.fill(objects(s).get(first(s, VOLUME)), (byte) 7);
            s.within(75 * SECOND, "a sample meets it",
                    () -> s.a.boot().alarms().toString().contains("lost or changed"));
            Set<String> before = Set.copyOf(objects(s).keySet());
            archive(s, archivist, 200);
            Set<String> lost = objects(s).keySet().stream()
                    .filter(name -> name.matches(VOLUME) && !before.contains(name))
                    .collect(Collectors.toSet());
            objects(s).keySet().removeAll(lost);
            s.within(300 * SECOND, "one is back", () -> lost.stream().anyMatch(objects(s)::containsKey));
        });
    }

    @Test
    void aDamagedObjectOfTheDirectoryGetsOneSoundCopy() {
        playArchived((s, archivist) -> {
            String name = first(s, "eras/.*/directory/.*");
            byte[] sound = objects(s).get(name).clone();
            objects(s).get(name)[0] ^= 1;
            archivist.flushAll();
            archivist.flushAll();
            assertEquals(1, objects(s).values().stream().filter(bytes -> Arrays.equals(bytes, sound)).count());
        });
    }

    /** No node remembers the lost bases, and the runs that the volumes ended in have since been completed. */
    @Test
    void archivingGoesOnAfterTheStoreHasLostItsLastWrites() {
        playArchived((s, archivist) -> {
            Set<String> kept = Set.copyOf(objects(s).keySet());
            archive(s, archivist, 70);
            archive(s, archivist, 3);
            Map<String, byte[]> lost = new TreeMap<>(objects(s));
            lost.keySet().removeIf(name -> kept.contains(name) || name.contains("/directory/"));
            objects(s).keySet().removeAll(lost.keySet());
            IntStream.range(0, 70).forEach(_ -> commit(s, s.newAppend()));
            restart(s, members(s));

            archivist.flushAll();
            lost.forEach((name, bytes) -> assertArrayEquals(bytes, objects(s).get(name), name));
        });
    }

    /** A lost base no longer says in which of the two layouts its volume was. */
    @ParameterizedTest
    @ValueSource(strings = {VOLUME, "shards/0/\\w{16}-[1-9]", "shards/0/base-.*", "shards/.*"})
    void volumesFromBothSidesOfTheRiseToLevel4AreWrittenAgain(String object) {
        Archiving.playKeeping(Build.THIRD_LEVEL, (s, archivist) -> {
            archive(s, archivist, 20);
            archive(s, archivist, 3);
            s.operator.raiseLevel();
            s.recover();
            archive(s, archivist, 20);
            archive(s, archivist, 3);
            Map<String, byte[]> lost = new TreeMap<>(objects(s));
            lost.keySet().removeIf(name -> !name.matches(object));
            objects(s).keySet().removeAll(lost.keySet());
            keepNothing(s);
            trimAll(s, 1);
            lost.forEach((name, bytes) -> assertArrayEquals(bytes, objects(s).get(name), name));
            assertEquals(48, s.read(s.a, null).events().size());
        });
    }

    @Test
    void nothingIsTrimmedIntoAStoreThatCannotBeListed() {
        playArchived((s, _) -> {
            s.world.archive.unlist(_ -> true);
            keepNothing(s);
            assertNothingIsTrimmed(s, 0);
            s.world.archive.heal();
            trimAll(s, 1);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVolumeLagsUntilItsCertificateIsPublished(boolean restarts) {
        playArchived((s, archivist) -> {
            Machine leader = s.leader(members(s));
            commit(s, s.newAppend());
            long last = s.committed(leader);
            var _ = leader.boot().engine().archiveFlush(0);
            s.until("a seal is on its way", () -> objects(s).keySet().stream().filter(name -> name.contains("base-"))
                    .count() == 2);
            s.world.archive.set(Fault.FULL, 1);
            s.until("it is certified", () -> s.replica(leader).log().archived().through() >= last);
            if (restarts) {
                members(s).forEach(machine -> {
                    machine.kill();
                    machine.start();
                });
                s.until("its home leads", () -> s.replica(s.a).takesProposals());
            }
            s.run(5 * SECOND);
            ArchiveReport.Shard shard = report(s, s.leader(members(s))).shards().getFirst();
            assertTrue(shard.waitingBytes() > 0 && shard.waitingMillis() >= 5000, shard::toString);

            s.world.archive.heal();
            archivist.flushAll();
            assertEquals(0, report(s, s.leader(members(s))).shards().getFirst().waitingMillis());
        });
    }

    @Test
    void aNewLeaderReportsNoLagUntilItKnowsIt() {
        playArchived((s, _) -> {
            s.world.archive.set(Fault.DOWN, 1);
            commit(s, s.newAppend());
            s.leader(members(s)).kill();
            Machine leader = s.leader(members(s));
            List<ArchiveReport.Shard> shards = List.of();
            for (int asked = 0; shards.isEmpty() && asked < 100; asked++) {
                s.run(SECOND / 10);
                shards = report(s, leader).shards();
            }
            assertTrue(shards.getFirst().waitingBytes() > 0, shards::toString);
        });
    }

    /** A leader looks at its log only once a second, and less often if it is busy. */
    @Test
    void anEventLagsAsSoonAsItIsAcknowledged() {
        playArchived((s, archivist) -> {
            for (int round = 0; round < 3; round++) {
                s.run(60 * SECOND);
                commit(s, s.newAppend());
                ArchiveReport.Shard shard = report(s, s.leader(members(s))).shards().getFirst();
                assertTrue(shard.waitingBytes() > 0 && shard.waitingMillis() > 0 && shard.waitingMillis() < 2000,
                        shard::toString);
                archivist.flushAll();
                shard = report(s, s.leader(members(s))).shards().getFirst();
                assertEquals(0, shard.waitingBytes() + shard.waitingMillis());
            }
        });
    }

    @Test
    void anEventThatAFastClockDatedHidesNoLag() {
        playArchived((s, archivist) -> {
            archivist.flushAll();
            Machine leader = s.leader(members(s));
            leader.setClockError(60_000);
            commit(s, s.newAppend());
            leader.setClockError(0);
            s.run(25 * SECOND);
            long waited = report(s, leader).shards().getFirst().waitingMillis();
            assertTrue(waited > 20_000 && waited < 30_000, waited + " ms");
        });
    }

    /** The sizes of a node's other entries say nothing of these. */
    @Test
    void theLagIsTheSizeOfTheEntriesThatWait() {
        playArchived((s, archivist) -> {
            archive(s, archivist, 300);
            s.world.archive.set(Fault.DOWN, 1);
            IntStream.range(0, 5).forEach(_ -> commit(s, s.newAppend(Request.Append.ANY_VERSION, 10_000)));
            s.run(3 * SECOND);
            assertEquals(50_000.0, (double) report(s, s.leader(members(s))).shards().getFirst().waitingBytes(), 5000);
        });
    }

    /** Its own trim cannot publish the directory, and tries again and again. */
    @Test
    void aMemberThatWaitsForABaseDoesNotWaitForATrim() {
        playArchived((s, _) -> {
            Machine away = followers(s).getFirst();
            s.world.localRetentionBytes = 1;
            restart(s, members(s).stream().filter(member -> !member.equals(away)).toList());
            s.run(3 * SECOND);
            away.kill();
            trimAll(s, 30);
            long end = trimmed(members(s).getFirst());
            Stage.Dam offers = s.dam(Message.BaseOffer.class, away);
            s.world.archive.hide(name -> name.contains("/directory/")).set(Fault.FULL, 1);
            away.start();
            s.run(30 * SECOND);
            assertEquals(0, trimmed(away));
            offers.remove();
            s.within(3 * SECOND, "it has its base", () -> trimmed(away) >= end);
        });
    }

    @Test
    void aFullMemberHoldsUpNoVolume() {
        playArchived((s, _) -> {
            keepNothing(s);
            Machine leader = s.leader(members(s));
            Machine full = followers(s).getFirst();
            trimAll(s, 1);
            full.disk.setCapacity(full.disk.usedBytes());
            while (!isFull(full)) {
                commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
            }
            s.dam(Message.BaseOffer.class, full);
            s.run(20 * SECOND);
            for (int volume = 0; volume < 10; volume++) {
                commit(s, s.newAppend());
                long last = s.committed(leader);
                s.within(10 * SECOND, "it is certified", () -> s.replica(leader).log().archived().through() >= last);
            }
            full.disk.setCapacity(Long.MAX_VALUE);
        });
    }

    /** A restore cannot tell an end under retired keys from a thief's. */
    @Test
    void aQuietShardIsCertifiedAgainAfterARotation() {
        playArchived((s, _) -> {
            long before = s.replica(s.a).log().archived().through();
            s.rotate(s.a, s.b, s.c);
            s.within(30 * SECOND, "it is certified again", () -> s.replica(s.a).log().archived().through() > before);
        });
    }

    @Test
    void theAlarmOfAnOutageEndsWithIt() {
        playArchived((s, _) -> {
            s.world.archive.set(Fault.DOWN, 1);
            keepNothing(s);
            s.within(60 * SECOND, "there is an alarm", () -> hasOutageAlarm(s));
            s.world.archive.heal();
            s.within(45 * SECOND, "it is withdrawn", () -> !hasOutageAlarm(s));
        });
    }

    private static boolean hasOutageAlarm(Stage s) {
        return members(s).stream().anyMatch(member -> member.boot().alarms().toString().contains("archive is failing"));
    }
}
