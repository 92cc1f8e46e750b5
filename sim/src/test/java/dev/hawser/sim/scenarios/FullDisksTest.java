package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.TrimmingTest.commit;
import static dev.hawser.sim.scenarios.TrimmingTest.members;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which full disks only an operator can end. Nothing is lost once room is made. */
class FullDisksTest {
    @Test
    void k14AMemberWhoseLastReserveCannotHoldTheHeadsStaysFull() {
        playOutage(1, 600, true, FullDisksTest::staysFull);
    }

    /** It takes in the certificates' entries, which it cannot write, and its base must wait behind them. */
    @Test
    void k14AMemberWhoseLastReserveCannotHoldItsQueuedEntriesStaysFull() {
        playOutage(1, 1, false, FullDisksTest::staysFull);
    }

    /** The certificate that would let them trim cannot commit. */
    @Test
    void k14AMajorityThatCanWriteNothingBeforeItIsArchivedStaysFull() {
        playOutage(2, 1, false, FullDisksTest::staysFull);
    }

    @Test
    void aMinorityThatHasLittleToWriteEmptiesByItself() {
        playOutage(1, 1, true, FullDisksTest::awaitRoom);
    }

    private static void staysFull(Stage s, List<Machine> full) {
        KnownBug.shows("a full disk has room", () -> awaitRoom(s, full));
    }

    private static void awaitRoom(Stage s, List<Machine> full) {
        s.within(60 * SECOND, "a full disk has room", () -> !full.stream().allMatch(TrimmingTest::isFull));
    }

    /** While the archive is down, some of three members fill up until they have no room even for orders. */
    private static void playOutage(int filling, int streams, boolean fallsBehind,
            BiConsumer<Stage, List<Machine>> afterwards) {
        Stage.play(1, Shape.plain(6, 3, 1), s -> {
            new Archivist(s.world, s.operator).setArchive();
            s.recover();
            s.world.archive.set(Fault.DOWN, 1);
            Machine leader = s.leader(members(s));
            for (int i = 0; i < 600; i++) {
                Request.Append any = s.newAppend();
                commit(s, new Request.Append(any.key(), any.tenant(), "stream-" + i % streams, any.expectedVersion(),
                        any.events()));
            }
            Reply.Appended x = commit(s, s.newAppend());
            List<Machine> full = members(s).stream().filter(member -> !member.equals(leader)).limit(filling).toList();
            full.forEach(each -> each.disk.setCapacity(each.disk.usedBytes()));
            for (int order = 0, unwritten = 0; unwritten < 2; order++) {
                List<Long> before = synced(full);
                s.operator.createTenant("late-" + order, 1, _ -> {});
                s.run(2 * SECOND);
                unwritten = synced(full).equals(before) ? unwritten + 1 : 0;
            }
            if (fallsBehind) {
                x = commit(s, s.newAppend());
            }

            s.world.archive.heal();
            afterwards.accept(s, full);
            full.forEach(each -> each.disk.setCapacity(Long.MAX_VALUE));
            for (Machine each : full) {
                assertEquals(x.version(), s.read(each, x.token()).head());
            }
        });
    }

    private static List<Long> synced(List<Machine> machines) {
        return machines.stream().map(each -> each.boot().store().synced()).toList();
    }

    /** Three members are up and have room, but the restarted one counts only once three others have seated it. */
    @Test
    void k14AShardWithAMemberDownOneFullAndOneRestartedTakesNoWrites() {
        Stage.play(s -> {
            s.d.disk.setCapacity(s.d.disk.usedBytes() + (8 << 10));
            s.run(2 * SECOND);
            IntStream.range(0, 300).forEach(_ -> s.commit(s.a, s.b, s.c));
            s.e.cutPower();
            Reply.Appended x = s.commit(s.a, s.b, s.c);
            s.c.cutPower();
            s.c.start();
            s.run(2 * SECOND);
            KnownBug.shows("C counts", () -> s.until("C counts",
                    () -> s.replica(s.c).incarnation().recoveryStatus() == RecoveryStatus.RECOVERED));
            Request.Append next = s.newAppend();
            Call call = s.send(s.a, next);
            s.never(5 * SECOND, "it commits", () -> call.reply() instanceof Reply.Appended);
            s.d.disk.setCapacity(Long.MAX_VALUE);
            assertEquals(x.version() + 1, s.commit(s.allBut(s.e), next).version());
        });
    }
}
