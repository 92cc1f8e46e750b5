package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.Lapse;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.TimeMark;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry under wrong wall clocks, judged by true time. */
class WrongClocksTest {
    private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

    /** A shard with a retention, whose first event has been marked by right clocks. No event may ever expire early. */
    private static final class Ages {
        private final Stage s;
        private final Removing r;
        private final long ageSeconds;
        /** By index, when the append was sent. */
        private final TreeMap<Long, Long> sentAt = new TreeMap<>();

        Ages(Stage s, Removing r, long ageSeconds) {
            this.s = s;
            this.r = r;
            this.ageSeconds = ageSeconds;
            append();
            assertNull(r.order(new Change.SetRetention(TENANT, "", ageSeconds)));
            s.until("the time is marked", () -> !r.committed(TimeMark.class).isEmpty());
        }

        void append() {
            long now = s.world.scheduler.now();
            s.commit();
            sentAt.put(s.world.history.log(0).reversed().stream().map(fact -> fact.entry)
                    .filter(entry -> entry.body() instanceof EventsBody).findFirst().orElseThrow().index(), now);
        }

        void setClocks(long errorMillis) {
            s.world.machines().forEach(machine -> machine.setClockError(errorMillis));
        }

        void pass(long seconds) {
            for (long left = seconds; left > 0; left--) {
                s.run(SECOND);
                Map.Entry<Long, Long> youngest = sentAt.floorEntry(expiredThrough());
                assertTrue(youngest == null || s.world.scheduler.now() - youngest.getValue() >= ageSeconds * SECOND,
                        () -> "entry " + youngest.getKey() + " expires early");
            }
        }

        void assertAllExpireWithin(long seconds) {
            pass(seconds);
            assertTrue(expiredThrough() >= sentAt.lastKey(),
                    () -> "entry " + sentAt.lastKey() + " outlives its retention, after " + r.committed(Ruling.class));
        }

        private long expiredThrough() {
            return r.committed(Removal.class).stream().mapToLong(Removal::through).max().orElse(0);
        }
    }

    /** To the nodes, this is just what follows a spell of fast clocks. */
    @Test
    void eventsExpireOnTimeWhileTheNewestMarkLiesAhead() {
        Removing.play((s, r) -> {
            Ages ages = new Ages(s, r, 40);
            ages.setClocks(-19 * DAY_MILLIS);
            ages.append();
            ages.assertAllExpireWithin(40 + 7);
            assertEquals(List.of(), s.report(s.leader(s.nodes)).alarms());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void whatIsAppendedInASlowSpellDoesNotAgeWhenTheClocksJumpForward(int daysStillSlow) {
        Removing.play((s, r) -> {
            Ages ages = new Ages(s, r, 60);
            ages.setClocks(-19 * DAY_MILLIS);
            ages.append();
            ages.pass(10);
            ages.setClocks(-daysStillSlow * DAY_MILLIS);
            ages.assertAllExpireWithin(60);
        });
    }

    @Test
    void aShortSpellOfFastClocksExpiresNothing() {
        Removing.play((s, r) -> {
            Ages ages = new Ages(s, r, 3200);
            ages.setClocks(DAY_MILLIS);
            ages.pass(60);
            ages.setClocks(0);
            ages.pass(10);
        });
    }

    @Test
    void norDoesOneThatPausedNodesWakeTo() {
        Removing.play((s, r) -> {
            Ages ages = new Ages(s, r, 640);
            s.nodes.forEach(node -> node.boot().pause(true));
            s.run(25 * SECOND);
            ages.setClocks(DAY_MILLIS);
            s.nodes.forEach(node -> node.boot().pause(false));
            ages.pass(15);
            ages.setClocks(0);
        });
    }

    /** The newest mark is older than the clocks are slow, so it does not lie ahead of them. */
    @Test
    void norDoesAShortSpellOfSlowClocksOnAQuietShard() {
        Removing.play((s, r) -> {
            Ages ages = new Ages(s, r, 40);
            ages.assertAllExpireWithin(60);
            ages.setClocks(-45_000);
            ages.append();
            ages.pass(6);
            ages.setClocks(0);
            ages.assertAllExpireWithin(45);
        });
    }

    /** To the nodes, that is a suspension or an outage of a day. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butOneThatLastsOrSpansARestartDoes(boolean restarts) {
        Removing.play((s, r) -> {
            Ages ages = new Ages(s, r, restarts ? 3200 : 320);
            s.endChecks();
            ages.setClocks(DAY_MILLIS);
            Archiving.restart(s, restarts ? s.nodes : List.of());
            KnownBug.shows("expires early", () -> ages.pass(40));
        });
    }

    @Test
    void aRestartOfEveryNodeLosesLittleOfAnAge() {
        Removing.play((s, r) -> {
            Ages ages = new Ages(s, r, 60);
            ages.setClocks(-DAY_MILLIS);
            ages.append();
            ages.pass(45);
            new Archivist(s.world, s.operator).flushAll();
            s.nodes.forEach(Machine::kill);
            s.nodes.forEach(Machine::start);
            ages.assertAllExpireWithin(30);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void eventsExpireThoughTheLeadersClockIsADayOff(int days) {
        Removing.play((s, r) -> {
            Ages ages = new Ages(s, r, 10);
            r.missetLeadersClock(days * DAY_MILLIS);
            ages.append();
            ages.assertAllExpireWithin(45);
            ages.append();
            ages.assertAllExpireWithin(10 + 7);
        });
    }

    /** Only a majority of fast clocks can age a mark that right ones made, so these are slow or right. */
    @Test
    void noHistoryOfClocksAndRestartsExpiresAnEventEarlyOrKeepsItForGood() {
        Stage.play(Integer.getInteger("plays", 8), Shape.plain(5, 5, 1), s -> {
            new Archivist(s.world, s.operator).setArchive();
            Dice dice = s.world.dice;
            Ages ages = new Ages(s, new Removing(s), dice.nextInt(10, 60));
            for (int step = 0; step < 20; step++) {
                long error = dice.oneIn(4) ? 0 : -dice.nextLong(DAY_MILLIS / 24, 400 * DAY_MILLIS);
                switch (dice.nextInt(5)) {
                    case 0, 1 -> ages.setClocks(error);
                    case 2 -> dice.pick(s.nodes).setClockError(error);
                    case 3 -> Archiving.restart(s, s.nodes.stream().filter(_ -> dice.nextBoolean()).toList());
                    default -> ages.append();
                }
                ages.pass(dice.nextInt(12));
            }
            ages.setClocks(dice.oneIn(2) ? 0 : -DAY_MILLIS);
            ages.append();
            ages.assertAllExpireWithin(ages.ageSeconds + 20);
        });
    }

    @Test
    void aMemberApprovesOnlyTheTimeThatItHasSeenPass() {
        Removing.play((s, r) -> {
            Ages ages = new Ages(s, r, 600);
            ages.setClocks(-DAY_MILLIS);
            s.until("the stopwatch starts", () -> !r.committed(Lapse.class).isEmpty());
            ages.pass(5);
            long after = s.b.boot().store().rulings(0).lastMark();
            long committed = s.committed(s.b);
            Lapse honest = new Lapse(after, committed, 3000);
            Stage.Dam approvals = s.dam(Message.Approval.class, s.a);
            for (Lapse asked : List.of(new Lapse(after, committed, 30_000), new Lapse(after, committed + 100, 3000),
                    new Lapse(after + 100, committed, 3000), honest)) {
                s.deliver(s.a, s.b, new Message.ApprovalRequest(0, s.replica(s.a).term(),
                        s.replica(s.a).log().committedControlIndex(), asked, null));
            }
            s.run(SECOND);
            assertEquals(List.of(honest),
                    approvals.held.stream().map(held -> ((Message.Approval) held.message()).ruling()).toList());
        });
    }

    @Test
    void belowTheFifthLevelAnAlarmSaysThatExpiryWaits() {
        Stage.playAtLevel(Build.FOURTH_LEVEL, Shape.plain(5, 5, 1), s -> {
            new Archivist(s.world, s.operator).setArchive();
            Ages ages = new Ages(s, new Removing(s), 20);
            ages.setClocks(-DAY_MILLIS);
            ages.append();
            ages.pass(5);
            assertTrue(s.report(s.leader(s.nodes)).alarms().toString().contains("do not expire until then"));
            s.operator.raiseLevel(Build.FIFTH_LEVEL);
            ages.assertAllExpireWithin(30);
        });
    }
}
