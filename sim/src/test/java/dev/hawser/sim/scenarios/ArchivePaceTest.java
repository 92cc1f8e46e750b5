package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Appends are slowed for an archive that works and cannot keep up, and for no other. */
class ArchivePaceTest {
    private static final int EVENT_BYTES = 40_000;
    /** Its part of this is less than the least slack. */
    private static final long SMALL_DISK_BYTES = 64 << 20;
    private static final long PERIOD = 20 * MILLI;

    private static void play(BiConsumer<Stage, Machine> script) {
        Stage.play(1, Archiving.THREE_OF_SIX, s -> {
            Archiving.keepNothing(s);
            new Archivist(s.world, s.operator).setArchive();
            s.recover();
            Archiving.trimAll(s, 1);
            members(s).forEach(member -> member.disk.setCapacity(member.disk.usedBytes() + SMALL_DISK_BYTES));
            script.accept(s, s.leader(members(s)));
            s.world.archive.heal();
        });
    }

    @Test
    void aSlowStoreSlowsAppendsWithAnAlarmUntilItHasCaughtUp() {
        play((s, leader) -> {
            s.world.archive.set(Fault.SLOW, 0.1);
            append(s, leader, 10 * SECOND);
            long taken = append(s, leader, 4 * SECOND);
            assertTrue(taken < 4 * SECOND / PERIOD / 3, taken + " appends");
            assertTrue(hasAlarm(s, leader));
            s.world.archive.heal();
            s.within(60 * SECOND, "the alarm ends", () -> !hasAlarm(s, leader));
        });
    }

    /** As when a copy takes the archive's share of the cores for some minutes. */
    @Test
    void aBacklogThatTheDisksHaveAmpleRoomForSlowsNothingHoweverLittleTheyKeep() {
        play((s, leader) -> {
            members(s).forEach(member -> member.disk.setCapacity(1 << 30));
            s.world.archive.set(Fault.SLOW, 0.1);
            append(s, leader, 10 * SECOND);
            assertFalse(hasAlarm(s, leader));
        });
    }

    @Test
    void anOutageAndItsBacklogSlowNothing() {
        play((s, leader) -> {
            s.world.archive.set(Fault.DOWN, 1);
            append(s, leader, 6 * SECOND);
            s.world.archive.heal();
            append(s, leader, 3 * SECOND);
            assertFalse(hasAlarm(s, leader));
        });
    }

    /** No call has failed yet, so the node does not know of an outage. */
    @Test
    void norDoesAStoreThatHangs() {
        play((s, leader) -> {
            leader.boot().delayArchiveTask(3, 6 * SECOND);
            append(s, leader, 8 * SECOND);
            assertFalse(hasAlarm(s, leader));
        });
    }

    @Test
    void aShardThatNoMemberCertifiesIsSoonSlowedNoMore() {
        play((s, leader) -> {
            s.dam((_, _, message) -> message instanceof Message.CertifySeal);
            append(s, leader, 6 * SECOND);
            s.run(15 * SECOND);
            assertTrue(append(s, leader, 2 * SECOND) > 2 * SECOND / PERIOD * 3 / 4);
        });
    }

    /** The leader has room, and every volume is certified at once. */
    @Test
    void membersWhoseTrimsFallBehindSlowTheirLeaderBeforeTheirDisksFill() {
        playWithSlowTrims(2, (s, leader) -> {
            append(s, leader, 12 * SECOND);
            assertTrue(hasAlarm(s, leader));
        });
    }

    /** They only read, and so know of no outage. The pace would hold all of their leader's shards, and give them no room. */
    @Test
    void membersThatFillWhileTheStoreTakesNoWritesSlowNothing() {
        playWithSlowTrims(2, (s, leader) -> {
            s.world.archive.set(Fault.FULL, 1);
            Machine small = Archiving.followers(s).getFirst();
            for (int seconds = 0; seconds < 30 && !Archiving.isFull(small); seconds++) {
                for (int i = 0; i < SECOND / PERIOD && !Archiving.isFull(small); i++) {
                    s.send(leader, s.newAppend(Request.Append.ANY_VERSION, EVENT_BYTES));
                    s.run(PERIOD);
                }
                assertFalse(hasAlarm(s, leader));
            }
            assertTrue(Archiving.isFull(small));
            s.world.archive.heal();
        });
    }

    @Test
    void oneThatTheMajorityCanDoWithoutSlowsNothing() {
        playWithSlowTrims(1, (s, leader) -> {
            Machine slow = Archiving.followers(s).getFirst();
            for (int seconds = 0; seconds < 30 && !Archiving.isFull(slow); seconds++) {
                append(s, leader, SECOND);
            }
            assertTrue(Archiving.isFull(slow));
            assertFalse(hasAlarm(s, leader));
        });
    }

    @Test
    void theirLeadersShardOnOtherDisksIsNotSlowed() {
        playWithSlowTrims(Shape.plain(6, 3, 2), 2, (s, leader) -> {
            List<Machine> others = s.allBut(members(s).toArray(Machine[]::new));
            s.operator.move(1, Stage.ids(leader, others.get(0), others.get(1)));
            s.operator.createTenant("beside", 1, _ -> {});
            s.until("it leads both",
                    () -> leader.boot().leads(1) && leader.boot().engine().directory().tenant("beside") != null);
            s.assume(s.world.history.directory().tenant("beside").shards().contains(1));
            s.endChecks();
            append(s, leader, 12 * SECOND);
            long began = s.world.scheduler.now();
            for (int i = 0; i < 3; i++) {
                assertInstanceOf(Reply.Appended.class,
                        s.ask(leader, new Request.Append(s.world.keys.adminKey(), "beside", "s",
                                i, List.of(Event.binary("e" + i, "", new byte[200_000])))));
            }
            long took = (s.world.scheduler.now() - began) / MILLI;
            KnownBug.shows("they took", () -> assertTrue(took < 500, "they took " + took + " ms"));
        });
    }

    private static void playWithSlowTrims(int followers, BiConsumer<Stage, Machine> script) {
        playWithSlowTrims(Archiving.THREE_OF_SIX, followers, script);
    }

    private static void playWithSlowTrims(Shape shape, int followers, BiConsumer<Stage, Machine> script) {
        Stage.play(1, shape, s -> {
            SlowOldVolumes store = new SlowOldVolumes(s.world, 40 * MILLI);
            s.nodes.forEach(node -> node.ownStore = store);
            new Archivist(s.world, s.operator).setArchive();
            s.recover();
            Archiving.followers(s).subList(0, followers)
                    .forEach(member -> member.disk.setCapacity(member.disk.usedBytes() + (16 << 20)));
            script.accept(s, s.leader(members(s)));
            store.delayNanos = 0;
            s.within(60 * SECOND, "the alarm ends", () -> members(s).stream().noneMatch(node -> hasAlarm(s, node)));
            members(s).forEach(member -> member.disk.setCapacity(Long.MAX_VALUE));
        });
    }

    /** Offers 2 MB a second, one append at a time, and returns how many were made. */
    private static long append(Stage s, Machine leader, long nanos) {
        long count = 0;
        for (long end = s.world.scheduler.now() + nanos; s.world.scheduler.now() < end; count++) {
            assertInstanceOf(Reply.Appended.class, s.ask(leader, s.newAppend(Request.Append.ANY_VERSION, EVENT_BYTES)));
            s.run(PERIOD);
        }
        return count;
    }

    private static boolean hasAlarm(Stage s, Machine node) {
        return s.report(node).alarms().stream().anyMatch(alarm -> alarm.contains("archiving cannot keep up"));
    }
}
