package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import dev.hawser.consensus.LogResets;
import dev.hawser.engine.loop.Counters;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.sim.checks.NoFalseAlarms;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** History is copied in runs, of up to four entries here, so replicas cut the same log in different places. */
class CopiedRunsTest {
    /** An append, and the index that it got. */
    private record Written(Request.Append append, long index) {}

    private static List<Written> write(Stage s, int entries) {
        return IntStream.range(0, entries).mapToObj(_ -> write(s, s.newAppend())).toList();
    }

    private static Written write(Stage s, Request.Append append) {
        s.commit(s.nodes, append);
        return new Written(append, s.world.history.log(0).size());
    }

    /** Until its links have closed, so that they deliver nothing later. */
    private static void cutOff(Stage s, Machine... side) {
        s.isolate(side);
        s.run(3 * SECOND);
    }

    private static Store.Span span(Machine machine, Written entry) {
        return machine.boot().store().span(0, entry.index);
    }

    /** After a restart, so that the node has no good copy in memory. */
    private static void damage(Stage s, Machine machine, Written entry) {
        machine.kill();
        machine.start();
        s.flipBits(machine, Spot.find(machine, entry.append));
    }

    private static long repaired(Machine machine) {
        return machine.boot().engine().counters().get(Counters.Kind.ENTRIES_REPAIRED);
    }

    private static void assertServesAll(Stage s, Machine machine) {
        assertEquals(s.world.history.stream(TENANT, STREAM), s.read(machine, null).events());
    }

    /** The second entry of a whole run. */
    private static Written insideARun(List<Written> written) {
        return written.stream().skip(8).filter(entry -> entry.index % 4 == 2).findFirst().orElseThrow();
    }

    @Test
    void historyGoesFromCopyToCopyPastLargeEntriesTermsAndKeys() {
        Stage.play(10, 1, s -> {
            write(s, 10);
            Written large = write(s, s.newAppend(Request.Append.ANY_VERSION, Run.MAX_ENTRY_WEIGHT));
            write(s, 10);
            s.rotate(s.a);
            write(s, 10);
            s.a.kill();
            List<Written> later = write(s, 20);
            s.a.start();
            Machine[] others = s.nodes.subList(5, 10).toArray(Machine[]::new);
            s.moveAndWait(others);
            s.settle();
            s.until("B has deleted its copy", () -> s.b.boot().store().slot(0, 1) == null);
            s.moveAndWait(s.a, s.b, s.c, s.d, s.e);
            s.settle();

            Written inside = insideARun(later);
            assertEquals(new Store.Span(inside.index - 1, inside.index + 2), span(s.b, inside));
            assertEquals(new Store.Span(large.index, large.index), span(s.b, large));
            assertServesAll(s, s.b);
        });
    }

    @Test
    void aMemberThatHoldsPartOfTheLeadersRunTakesTheRest() {
        Stage.play(s -> {
            cutOff(s, s.a);
            while (write(s, 1).getFirst().index % 4 != 2 || s.last(s.e).index() < 12) {
                s.run(10 * MILLI);
            }
            s.run(10 * MILLI);
            s.e.kill();
            write(s, 10);
            s.network.heal();
            s.until("A leads again", () -> s.replica(s.a).takesProposals());
            // As a leader sends it to a member whose log may have diverged.
            s.dam(Message.Append.class, s.e);
            s.e.start();
            long held = s.last(s.e).index();
            s.until("E knows the term", () -> s.replica(s.e).leader() == s.a.node
                    && s.replica(s.e).term() == s.replica(s.a).term());
            s.assume(held % 4 == 2 && s.a.boot().store().span(0, held).last() == held + 2);
            s.deliver(s.a, s.e, new Message.Append(0, s.replica(s.a).term(), List.of(s.a.boot().store().run(0, held))));
            s.until("E takes the rest", () -> s.last(s.e).index() == held + 2);
        });
    }

    @Test
    void aDamagedRunIsRepairedByPeersThatHoldItsEntriesApart() {
        Stage.play(s -> {
            cutOff(s, s.b);
            Written victim = insideARun(write(s, 60));
            s.network.heal();
            s.settle();
            assertEquals(victim.index + 2, span(s.b, victim).last());
            assertEquals(victim.index, span(s.a, victim).last());

            damage(s, s.b, victim);
            s.until("the run is repaired", () -> repaired(s.b) == 4);
            assertServesAll(s, s.b);
        });
    }

    /** As if in memory, before the checksum was taken: a multiple of CRC-32C's polynomial leaves that as it was. */
    private static void spoil(Stage s, Machine machine, List<Spot> spots) {
        s.assume(!spots.isEmpty());
        machine.markRotten();
        for (Spot spot : spots) {
            BitSet.valueOf(new long[]{0x105EC76F1L}).stream()
                    .forEach(bit -> machine.disk.flipBit(spot.file(), spot.offset() + bit / 8, bit % 8));
        }
    }

    /** Only a copy reads the entry. In the middle of a run it breaks the chain, and at the end it fails the seal. */
    @ParameterizedTest
    @ValueSource(strings = {"inside", "end", "seal"})
    void aRecordThatWasSpoiltBeforeItsChecksumIsMendedWhenItIsCopied(String where) {
        Stage.play(6, 1, s -> {
            List<Written> written = write(s, 60);
            Written inside = insideARun(written);
            Written victim = where.equals("inside") ? inside : written.get(written.indexOf(inside) + 2);
            s.settle();
            SealedBatch sound = s.a.boot().store().run(0, victim.index);
            s.run(30 * SECOND);
            s.a.kill();
            spoil(s, s.a,
                    where.equals("seal") ? Spot.find(s.a, sound.seal().signature()) : Spot.find(s.a, victim.append));
            s.a.start();
            s.until("A leads again", () -> s.replica(s.a).takesProposals());
            Machine added = s.nodes.get(5);
            s.moveAndWait(s.a, s.b, s.c, s.d, added);
            assertTrue(repaired(s.a) > 0);
            s.within(60 * SECOND, "its segment is written again", () -> !s.a.boot().store().hasDamage());
            s.a.killAndDeleteManifest();
            s.a.start();
            SealedBatch mended = s.a.boot().store().run(0, victim.index);
            assertEquals(sound.end(), mended.end());
            assertArrayEquals(sound.seal().signature(), mended.seal().signature());
            assertServesAll(s, added);
        });
    }

    /** A rebuilt index would take the spoilt entry's hash for true, since the run's end still links to the next. */
    @Test
    void aRunThatWasSpoiltInsideIsNotTakenAtAStart() {
        Stage.play(s -> {
            cutOff(s, s.b);
            Written victim = insideARun(write(s, 60));
            s.network.heal();
            s.settle();
            assertEquals(victim.index + 2, span(s.b, victim).last());
            s.b.killAndDeleteManifest();
            spoil(s, s.b, Spot.find(s.b, victim.append));
            s.b.start();
            s.settle();
            assertServesAll(s, s.b);
            s.b.killAndDeleteManifest();
            s.b.start();
            s.settle();
            assertServesAll(s, s.b);
        });
    }

    /** No later entry links to it, so only its seal can tell that this node, and not the leader, is at fault. */
    @ParameterizedTest
    @ValueSource(strings = {"alone", "in a block", "ending a run", "undecodable"})
    void aSpoiltLastEntryIsNotTakenAtAStartAndAccusesNobody(String how) {
        Stage.play(s -> {
            s.world.watch(new NoFalseAlarms(s.world));
            Request.Append victim = s.newAppend();
            if (how.equals("ending a run")) {
                cutOff(s, s.b);
                write(s, 20);
                while (s.last(s.a).index() % 4 != 3) {
                    write(s, 1);
                }
                long index = write(s, victim).index;
                write(s, 40);
                s.network.heal();
                s.settle();
                assertEquals(new Store.Span(index - 3, index), s.b.boot().store().span(0, index));
            } else {
                if (how.equals("in a block")) {
                    s.send(s.a, s.newAppend());
                }
                s.send(s.a, victim);
                write(s, 5);
                s.settle();
            }
            long term = s.replica(s.a).term();
            s.b.killAndDeleteManifest();
            spoil(s, s.b, how.equals("undecodable")
                    ? Spot.find(s.b, STREAM.getBytes(StandardCharsets.UTF_8)).stream()
                            .map(name -> new Spot(name.file(), name.offset() - 1)).skip(1).limit(1).toList()
                    : Spot.find(s.b, victim));
            for (int start = 0; start < 2; start++) {
                s.b.start();
                s.settle();
                assertServesAll(s, s.b);
                assertEquals(term, s.replica(s.b).term());
                s.b.killAndDeleteManifest();
            }
            s.b.start();
        });
    }

    /** Both read whole runs, which the store checks only by their records' checksums. */
    @ParameterizedTest
    @CsvSource({"export, 0", "export, 2", "archive, 0", "archive, 2"})
    void aSpoiltRecordIsMendedAndReachesNoExportOrArchive(String reader, int pastInside) {
        Stage.play(s -> {
            List<Written> written = write(s, 60);
            Written victim = written.get(written.indexOf(insideARun(written)) + pastInside);
            s.run(30 * SECOND);
            s.a.kill();
            spoil(s, s.a, Spot.find(s.a, victim.append));
            s.a.start();
            s.until("A leads again", () -> s.replica(s.a).takesProposals());
            assertEquals(0, repaired(s.a));
            if (reader.equals("export")) {
                assertThrows(DamagedException.class, () -> {
                    for (long next = 1; next <= victim.index;) {
                        next = s.a.boot().engine().histories().local.scan(0, next).getLast().index() + 1;
                    }
                });
            } else {
                Archivist archivist = new Archivist(s.world, s.operator);
                archivist.setArchive();
                s.until("the archive is set", () -> s.a.boot().archive() != null);
                archivist.flushAll();
                assertTrue(s.replica(s.a).log().archived().through() >= victim.index);
            }
            s.until("it is repaired", () -> repaired(s.a) > 0);
            assertServesAll(s, s.a);
        });
    }

    @Test
    void anEntryWhoseSealNoPeerKeptIsRepairedAndSurvivesARebuildOfTheIndex() {
        Stage.play(9, 1, s -> {
            Written victim = insideARun(write(s, 60));
            List<Machine> fresh = s.nodes.subList(5, 9);
            s.moveAndWait(s.a, fresh.get(0), fresh.get(1), fresh.get(2), fresh.get(3));
            s.settle();
            fresh.forEach(peer -> assertEquals(victim.index + 2, span(peer, victim).last()));

            damage(s, s.a, victim);
            s.until("the entry is repaired", () -> repaired(s.a) == 1);
            s.run(3 * SECOND);
            s.a.kill();
            s.a.disk.truncate("snapshot", 0);
            s.a.start();
            assertFalse(s.replica(s.a).hardState().lostData(), "the log is whole");
            assertServesAll(s, s.a);
        });
    }

    /** Only A has them, from an earlier term, so B and C can prove none before they hold all. */
    private static List<Written> spillOnB(Stage s, int entries) {
        cutOff(s, s.b, s.c);
        List<Written> written = write(s, entries);
        s.d.kill();
        s.e.kill();
        s.run(3 * SECOND);
        Stage.Dam toC = s.dam(Message.Append.class, s.c);
        s.network.heal();
        s.until("B holds the backlog", () -> s.last(s.b).index() > written.getLast().index);
        s.run(100 * MILLI);
        long spilledFrom = s.b.boot().store().committableNow(0, written.getLast().index) + 1;
        assertTrue(spilledFrom < written.get(40).index, "B holds it in memory through " + spilledFrom);
        toC.remove();
        return written;
    }

    @Test
    void aBacklogThatCannotBeProvedAndExceedsTheRationIsSpilled() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            spillOnB(s, 1200);
            s.commit(s.a, s.b, s.c);
            assertEquals(List.of(), s.b.boot().alarms());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSpilledTailOutlivesARestart(boolean rebuildsIndex) {
        Stage.play(s -> {
            Written last = spillOnB(s, 100).getLast();
            s.isolate(s.c);
            s.b.cutPower();
            if (rebuildsIndex) {
                s.b.disk.truncate("snapshot", 0);
            }
            s.b.start();
            assertTrue(s.b.boot().store().committableNow(0, last.index) < last.index - 40, "it is spilled again");
            s.a.kill();
            s.d.start();
            s.e.start();
            s.a.start();
            s.network.heal();
            s.untilReached(Landmark.SPILLED_RUN_READ_BACK);
            assertServesAll(s, s.b);
        });
    }

    @Test
    void aSpilledRunThatIsDamagedIsRepairedBeforeItCommits() {
        Stage.play(s -> {
            Written victim = insideARun(spillOnB(s, 100).subList(50, 100));
            s.isolate(s.c);
            damage(s, s.b, victim);
            s.until("the run is repaired", () -> repaired(s.b) == 4);
            assertTrue(s.b.boot().store().committableNow(0, victim.index) < victim.index - 4, "it is still spilled");
            s.network.heal();
            s.d.start();
            s.e.start();
            assertServesAll(s, s.b);
        });
    }

    /** B has acked the entries after it, which a base would take the place of. */
    @Test
    void aSpilledEntryThatCannotBeReadIsNotTakenForAnother() {
        Stage.play(s -> {
            Written victim = insideARun(spillOnB(s, 100).subList(50, 70));
            LogPosition end = s.replica(s.a).log().position(victim.index);
            s.isolate(s.b);
            damage(s, s.b, victim);
            s.until("B cannot read it", () -> s.replica(s.b).log().position(victim.index) == null);
            assertFalse(LogResets.mayStartFrom(s.replica(s.b), end));
            s.network.heal();
            s.d.start();
            s.e.start();
            assertServesAll(s, s.b);
        });
    }

    @Test
    void aLiarsSpilledRunsStopAtItsRationAndGiveWayToTheNextLeader() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            s.dam((from, _, message) -> from.machine.equals(s.a) && message instanceof Message.ForShard bound
                    && bound.shard() == 0);
            for (int sent = 0; sent < 600; sent++) {
                Run run = s.forger.run(s.a.signer(), 0, s.last(s.b).term(), s.last(s.b),
                        Collections.nCopies(2, s.forger.eventBatch(TENANT, STREAM)));
                run.batch().entries().forEach(s.world.history::tolerate);
                s.deliver(s.a, s.b, new Message.Copy(0, s.last(s.b).term(), run));
                s.run(3 * MILLI);
            }
            long runs = (s.last(s.b).index() - s.committed(s.b)) / 2;
            assertTrue(runs > 300 && runs < 400, "B took " + runs);

            s.isolate(s.b);
            s.a.kill();
            IntStream.range(0, 10).forEach(_ -> s.commit(s.c, s.d, s.e));
            s.network.heal();
            assertServesAll(s, s.b);
        });
    }
}
