package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.storage.Store;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.SimulatedDisk;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that are damaged, full or failing. */
class DiskFaultsTest {
    /** With few entries the damage is met during the restart; with many it is behind a snapshot, and met later. */
    @ParameterizedTest
    @ValueSource(ints = {3, 60})
    void aFlippedBitOnTwoReplicasIsRepairedFromPeers(int laterEntries) {
        Stage.play(s -> {
            Request.Append victim = s.newAppend();
            s.commit(s.nodes, victim);
            for (int i = 0; i < laterEntries; i++) {
                s.commit();
            }
            s.settle();
            for (Machine damaged : List.of(s.a, s.b)) {
                damaged.kill();
                s.flipBits(damaged, Spot.find(damaged, victim));
                damaged.start();
            }
            for (Machine damaged : List.of(s.a, s.b)) {
                assertEquals(victim.events().getFirst(), s.read(damaged, null).events().get(1).event());
            }
            assertEquals(s.a, s.leader(List.of(s.a)));
        });
    }

    /** Each is mended before the next, so only a minority is ever damaged. */
    @Test
    void damageThatAMajorityHasMendedInTurnCostsNothingInARebuildOfAll() {
        Stage.play(s -> {
            for (int i = 0; i < 60; i++) {
                s.commit();
            }
            Reply.Appended x = s.commit();
            s.settle();
            for (Machine node : List.of(s.a, s.b, s.c)) {
                String first = zeroFirstSegment(node);
                s.until(node + " has written its segment again", () -> !node.disk.names().contains(first));
                assertTrue(s.report(node).alarms().stream().anyMatch(alarm -> alarm.startsWith(first)));
            }
            s.nodes.forEach(Machine::killAndDeleteManifest);
            s.nodes.forEach(Machine::start);
            s.nodes.forEach(node -> assertEquals(x.version(), s.read(node, x.token()).head()));
        });
    }

    /** A copy of an entry is checked against its term's first, which here is found damaged after many others. */
    @Test
    void repairEndsWhenTheTermsFirstEntryIsFoundDamagedLast() {
        Stage.play(s -> {
            List<String> early = segments(s.c);
            for (int i = 0; i < 120; i++) {
                s.commit();
            }
            s.settle();
            Stage.Dam copies = s.dam(Message.RepairResponse.class, s.c);
            List<String> all = segments(s.c);
            s.c.markRotten();
            all.subList(early.size(), all.size() - 2).forEach(file -> zero(s.c, file));
            s.until("many entries are asked for", () -> copies.held.size() > 32);
            early.forEach(file -> zero(s.c, file));
            copies.remove();
            Stage.Dam firstCopies = s.dam((_, _, message) -> message instanceof Message.RepairResponse response
                    && response.shard() == 0 && response.batch().first().body() instanceof ControlEntry);
            s.until("a copy of the term's first entry is lost", () -> !firstCopies.held.isEmpty());
            s.run(SECOND);
            firstCopies.remove();
            s.until("all is repaired", () -> Collections.disjoint(segments(s.c), early) && !s.report(s.c).damaged());
            LongStream.rangeClosed(1, s.last(s.c).index())
                    .forEach(index -> assertNotNull(s.c.boot().store().run(0, index)));
        });
    }

    @Test
    void damageThatAStartFindsIsAnAlarm() {
        Stage.play(s -> {
            Request.Append victim = s.newAppend();
            s.commit(s.nodes, victim);
            s.settle();
            s.c.kill();
            s.flipBits(s.c, Spot.find(s.c, victim));
            s.c.start();
            s.run(SECOND);
            assertTrue(s.report(s.c).alarms().stream().anyMatch(alarm -> alarm.contains("has lost data")));
        });
    }

    private static List<String> segments(Machine node) {
        return node.disk.names().stream().filter(name -> name.startsWith("log-")).toList();
    }

    private static String zeroFirstSegment(Machine node) {
        String first = segments(node).getFirst();
        node.markRotten();
        zero(node, first);
        return first;
    }

    private static void zero(Machine node, String file) {
        IntStream.range(1, Math.ceilDiv(node.disk.usedBytes(file), Disk.SECTOR_BYTES))
                .forEach(sector -> node.disk.harm(file, sector, SimulatedDisk.Harm.ZEROS));
    }

    @Test
    void aFileCutAtARecordBoundaryShortensNoHealthyLog() {
        Stage.play(s -> {
            String file = s.a.disk.names().stream().filter(name -> name.startsWith("log-")).toList().getLast();
            byte[] before = s.a.disk.contents(file);
            s.isolate(s.d, s.e);
            Reply.Appended x = s.commit(s.a);
            int boundary = Arrays.mismatch(before, s.a.disk.contents(file));
            s.assume(boundary >= 0);
            s.a.kill();
            s.a.disk.truncate(file, boundary);
            s.a.markRotten();
            s.a.start();
            assertTrue(s.last(s.a).index() < s.last(s.b).index());

            s.network.heal();
            s.isolate(s.b, s.c);
            s.never(10 * SECOND, "A votes as if it never had X", () -> s.anyLeads(s.a, s.d, s.e));
            s.network.heal();
            assertEquals(x.version(), s.read(s.a, x.token()).head());
        });
    }

    @Test
    void aDamagedDirectoryCopyDeletesNoShard() {
        Stage.play(7, 1, s -> {
            List<Machine> damaged = s.nodes.subList(5, 7);
            s.moveAndWait(damaged.getFirst(), damaged.getLast(), s.a, s.b, s.c);
            Reply.Appended x = s.commit();
            s.settle();
            s.until("D and E have deleted theirs",
                    () -> s.d.boot().store().slot(0, 1) == null && s.e.boot().store().slot(0, 1) == null);
            long dropped = s.world.timesReached(Landmark.REPLICA_DROPPED);
            for (Machine node : damaged) {
                node.kill();
                s.flipBits(node, Spot.find(node, "operator".getBytes(StandardCharsets.UTF_8)));
                s.isolate(node);
                node.start();
                s.run(2 * SECOND);
                assertFalse(node.boot().engine().directory().hosts(0, node.node), "its copy has lost the move");
                assertTrue(s.last(node).index() > 0, "it keeps the shard");
            }
            s.network.heal();
            damaged.forEach(node -> assertEquals(x.version(), s.read(node, x.token()).head()));
            assertEquals(dropped, s.world.timesReached(Landmark.REPLICA_DROPPED));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFullDiskShedsLeadershipRestartsAndCatchesUp(boolean onLeader) {
        Stage.play(s -> {
            Machine full = onLeader ? s.a : s.b;
            full.disk.setCapacity(full.disk.usedBytes());
            for (int i = 0; i < 20; i++) {
                s.commit();
                s.run(100 * MILLI);
            }
            assertFalse(s.anyLeads(full));
            full.kill();
            assertNotNull(full.start(), "it starts while full");
            Reply.Appended x = s.commit();
            s.run(2 * SECOND);
            assertEquals(Store.Health.FULL, full.boot().store().health());
            assertFalse(s.report(full).diskTrouble().isEmpty());

            full.disk.setCapacity(Long.MAX_VALUE);
            assertEquals(x.version(), s.read(full, x.token()).head());
        });
    }

    @Test
    void aFailedSyncIsNeverTakenForASave() {
        Stage.play(s -> {
            s.isolate(s.d, s.e);
            s.a.disk.failNextSync();
            Call x = s.send(s.a, s.newAppend());
            s.never(2 * SECOND, "two synced copies commit", () -> x.reply() instanceof Reply.Appended);
            assertEquals(Store.Health.FAILED, s.a.boot().store().health());
            s.network.heal();
            s.commit(s.b, s.c, s.d, s.e);
        });
    }

    @Test
    void aLeaderGivesUpAnUncommittedEntryThatOnlyItHeldAndItsDiskHasDamaged() {
        Stage.play(s -> {
            Stage.Dam entries = s.dam(Message.Append.class, s.b, s.c, s.d, s.e);
            Request.Append victim = s.newAppend();
            Call x = s.send(s.a, victim);
            // Enough after it to push it out of the cache.
            for (int i = 0; i < 10; i++) {
                s.run(10 * MILLI);
                s.send(s.a, s.newAppend(Request.Append.ANY_VERSION, 2000));
            }
            s.run(10 * MILLI);
            s.flipBits(s.a, Spot.find(s.a, victim));
            entries.remove();

            assertRefused(s.await(x), ErrorCode.OUTCOME_UNKNOWN);
            assertFalse(s.commit(s.nodes, victim).duplicate());
        });
    }
}
