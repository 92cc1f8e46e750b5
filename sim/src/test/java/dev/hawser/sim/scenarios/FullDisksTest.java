package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.followers;
import static dev.hawser.sim.scenarios.Archiving.isFull;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.play;
import static dev.hawser.sim.scenarios.Archiving.playKeeping;
import static dev.hawser.sim.scenarios.Archiving.trimAll;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Machine;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Full disks empty by themselves once the archive has their entries. Nothing is lost meanwhile. */
class FullDisksTest {
    @Test
    void aMemberWhoseLastReserveCannotHoldTheHeadsEmptiesByItself() {
        playOutage(1, 600, true);
    }

    /** If it took the certificates' entries, which it cannot write, its base would wait behind them. */
    @Test
    void aMemberThatHasEveryEventEmptiesByItself() {
        playOutage(1, 1, false);
    }

    /** The certificate that lets them trim needs an election and a commit. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aMajorityThatCanWriteNothingBeforeItIsArchivedEmptiesByItself(int filling) {
        playOutage(filling, 1, false);
    }

    @Test
    void aMinorityThatHasLittleToWriteEmptiesByItself() {
        playOutage(1, 1, true);
    }

    /** While the archive is down, some of three members fill up until they have no room even for orders. */
    private static void playOutage(int filling, int streams, boolean fallsBehind) {
        Stage.play(Archiving.THREE_OF_SIX, s -> {
            new Archivist(s.world, s.operator).setArchive();
            s.recover();
            s.world.archive.set(Fault.DOWN, 1);
            for (int i = 0; i < 600; i++) {
                Request.Append any = s.newAppend();
                commit(s, new Request.Append(any.key(), any.tenant(), "stream-" + i % streams, any.expectedVersion(),
                        any.events()));
            }
            Reply.Appended x = commit(s, s.newAppend());
            List<Machine> full = filling == 3 ? members(s) : followers(s).subList(0, filling);
            fillUntilNothingIsWritten(s, full);
            if (fallsBehind) {
                x = commit(s, s.newAppend());
            }

            s.world.archive.heal();
            s.within(60 * SECOND, "the full disks have room", () -> full.stream().noneMatch(Archiving::isFull));
            full.forEach(each -> each.disk.setCapacity(Long.MAX_VALUE));
            for (Machine each : full) {
                assertEquals(x.version(), s.read(each, x.token()).head());
            }
        });
    }

    private static void fillUntilNothingIsWritten(Stage s, List<Machine> full) {
        full.forEach(each -> each.disk.setCapacity(each.disk.usedBytes()));
        for (int order = 0, unwritten = 0; unwritten < 2; order++) {
            List<Long> before = synced(full);
            s.operator.createTenant("late-" + order, 1, _ -> {});
            s.run(2 * SECOND);
            unwritten = synced(full).equals(before) ? unwritten + 1 : 0;
        }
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

    private static Machine shrinkAFollowersDiskInAnOutage(Stage s) {
        s.world.archive.set(Fault.DOWN, 1);
        Machine small = followers(s).getFirst();
        small.disk.setCapacity(small.disk.usedBytes() + (600 << 10));
        return small;
    }

    /** The others keep all that they have, so nothing but its full disk makes the leader offer it a base. */
    @Test
    void aMemberThatFilledUpAloneEmptiesByItself() {
        playKeeping((s, archivist) -> {
            Machine small = shrinkAFollowersDiskInAnOutage(s);
            Machine leader = s.leader(members(s));
            for (int more = 20; more > 0; more -= isFull(small) ? 1 : 0) {
                commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
            }

            s.world.archive.heal();
            archivist.flushAll();
            awaitRoom(s, small);
            assertEquals(0, trimmed(leader));
            small.disk.setCapacity(Long.MAX_VALUE);
        });
    }

    /** The archive's backlog may take hours to pass the end of its log. */
    @Test
    void aFullMemberTrimsUnderCertificatesThatItWasOnlyOffered() {
        play(s -> {
            s.recover();
            Machine small = shrinkAFollowersDiskInAnOutage(s);
            Machine leader = s.leader(members(s));
            long before = s.committed(leader) + 5;
            IntStream.range(0, 50).forEach(_ -> commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000)));
            long first = s.committed(leader);
            s.dam((_, _, message) -> message instanceof Message.CertifyRequest request
                    && request.statement().end().index() > first);
            Stage.Dam seals = s.dam(Message.CertifySeal.class, leader);
            s.world.archive.heal();
            s.within(20 * SECOND, "a volume is sealed", () -> !seals.held.isEmpty());
            while (!isFull(small)) {
                commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
            }
            s.never(3 * SECOND, "it trims", () -> squeeze(List.of(small)) && trimmed(small) > before);
            commit(s, s.newAppend());
            long last = s.last(small).index();
            seals.remove();
            s.within(20 * SECOND, "it trims", () -> squeeze(List.of(small)) && trimmed(small) > before);
            assertEquals(last, s.last(small).index());
            small.cutPower();
            assertNotNull(small.start());
            small.disk.setCapacity(Long.MAX_VALUE);
        });
    }

    /** Orders go on coming while the archive is down, until the member has no room left even for those. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberThatCanWriteNothingEmptiesByItself(boolean restarts) {
        playKeeping((s, archivist) -> {
            Machine small = shrinkAFollowersDiskInAnOutage(s);
            while (!isFull(small)) {
                commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
            }
            for (int order = 0, unwritten = 0; unwritten < 2; order++) {
                long synced = small.boot().store().synced();
                s.operator.createTenant("late-" + order, 1, _ -> {});
                s.run(2 * SECOND);
                unwritten = small.boot().store().synced() == synced ? unwritten + 1 : 0;
            }
            if (restarts) {
                small.cutPower();
                assertNotNull(small.start());
            }
            commit(s, s.newAppend());

            s.world.archive.heal();
            archivist.flushAll();
            awaitRoom(s, small);
            small.disk.setCapacity(Long.MAX_VALUE);
        });
    }

    /** They take all of the last reserve, which the first compaction needed. */
    @Test
    void aMemberWithOrdersQueuedBeforeItsBaseEmptiesByItself() {
        playQueuedOrders(10, FullDisksTest::awaitRoom);
    }

    @Test
    void k14AMemberThatHasQueuedMoreThanItsReservesHoldTrimsButStaysFull() {
        playQueuedOrders(32, (s, small) -> KnownBug.shows("it has room", () -> awaitRoom(s, small)));
    }

    /** The member's first base frees nothing, so it is not written until a later one does. */
    private static void playQueuedOrders(int orders, BiConsumer<Stage, Machine> then) {
        playKeeping((s, archivist) -> {
            commit(s, s.newAppend());
            archivist.flushAll();
            Stage.Dam requests = s.dam((_, _, message) -> message instanceof Message.CertifyRequest);
            s.world.archive.set(Fault.DOWN, 1);
            IntStream.range(0, 300).forEach(_ -> commit(s, s.newAppend(Request.Append.ANY_VERSION, 20)));
            Machine small = followers(s).getFirst();
            fillUntilNothingIsWritten(s, List.of(small));
            for (int order = 0; order < orders; order++) {
                s.operator.createTenant("queued-" + order, 1, _ -> {});
                s.run(2 * SECOND);
            }
            commit(s, s.newAppend());

            s.world.archive.heal();
            s.within(60 * SECOND, "it trims", () -> trimmed(small) > 0);
            s.run(3 * SECOND);
            requests.remove();
            s.within(60 * SECOND, "it trims the backlog", () -> trimmed(small) > 300);
            then.accept(s, small);
            small.disk.setCapacity(Long.MAX_VALUE);
        });
    }

    private static void awaitRoom(Stage s, Machine small) {
        s.within(120 * SECOND, "it has room, and has caught up",
                () -> !isFull(small) && s.last(small).equals(s.last(s.leader(members(s)))));
    }

    @Test
    void disksThatFilledDuringAnOutageEmptyByThemselves() {
        play(s -> {
            trimAll(s, 5);
            s.world.archive.set(Fault.DOWN, 1);
            members(s).forEach(member -> member.disk.setCapacity(member.disk.usedBytes() + (600 << 10)));
            Machine leader = s.leader(members(s));
            int written = 0;
            while (s.ask(leader, s.newAppend(Request.Append.ANY_VERSION, 2000)) instanceof Reply.Appended) {
                written++;
            }
            assertTrue(written > 100);
            s.until("a disk is full", () -> members(s).stream().anyMatch(Archiving::isFull));
            s.run(5 * SECOND);

            s.world.archive.heal();
            s.within(120 * SECOND, "every disk has room", () -> members(s).stream().noneMatch(Archiving::isFull));
            trimAll(s, 5);
            assertTrue(s.read(leader, null).head() >= written + 11);
        });
    }

    /** Another program takes the room that is given back. */
    @Test
    void theBacklogOfFullDisksIsArchivedWithoutPauses() {
        play(s -> {
            trimAll(s, 5);
            s.world.archive.set(Fault.DOWN, 1);
            IntStream.range(0, 80).forEach(_ -> commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000)));
            Machine leader = s.leader(members(s));
            long last = s.committed(leader);
            s.until("all are full", () -> squeeze(members(s)) && members(s).stream().allMatch(Archiving::isFull));
            long before = trimmed(leader);
            s.world.archive.heal();
            s.within(30 * SECOND, "it trims", () -> squeeze(members(s)) && trimmed(leader) > before);
            s.within(5 * SECOND, "all ten volumes are archived",
                    () -> squeeze(members(s)) && s.replica(leader).log().archived().through() >= last);
            members(s).forEach(member -> member.disk.setCapacity(Long.MAX_VALUE));
        });
    }

    /** Keeps their disks full, whatever they give back. */
    private static boolean squeeze(List<Machine> members) {
        members.forEach(member -> member.disk.setCapacity(member.disk.usedBytes() + (15 << 10)));
        return true;
    }
}
