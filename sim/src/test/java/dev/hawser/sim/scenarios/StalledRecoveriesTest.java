package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.purge.Purge;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.faults.Survey;
import dev.hawser.sim.world.Machine;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Recoveries beside erasures and purges that could leave a shard down. */
class StalledRecoveriesTest {
    private static Salvager heedingTheArchive(Stage s) {
        return new Salvager(s.world, s.operator).heeding(new Catalog(s.world.archive, 0));
    }

    /** C gets a disk from before it, and those of A and B are lost. */
    private static void loseAfter(Stage s, Runnable removal) {
        s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
        s.recover();
        s.run(2 * SECOND);
        Runnable putBack = s.c.copyWithBundle();
        removal.run();
        s.endChecks();
        s.endsDown();
        putBack.run();
        List.of(s.a, s.b).forEach(Machine::wipe);
    }

    /** A must not join meanwhile, since it would not know of them. But without it the restarted founder never counts. */
    @Test
    void aFounderThatRestartsBeforeTheKeptErasuresNeedsASecondRecovery() {
        Archiving.playArchived((s, _) -> {
            loseAfter(s, () -> new Removing(s).erase(STREAM));
            List.of(s.b, s.c).forEach(Machine::start);
            s.run(5 * SECOND);
            Stage.Dam approvals = s.dam(Message.Approval.class, s.a, s.b, s.c);
            assertNotNull(heedingTheArchive(s).recover(0));
            s.run(5 * SECOND);
            s.b.kill();
            approvals.remove();
            List.of(s.a, s.b).forEach(Machine::start);
            s.run(60 * SECOND);
            ClusterStatus status = new Survey(s.world).look();
            KnownBug.shows("the shard needs another recovery",
                    () -> assertFalse(status.needsRecovery(status.shard(0)), "the shard needs another recovery"));

            assertNotNull(heedingTheArchive(s).recover(0));
            s.run(10 * SECOND);
            List.of(s.a, s.b, s.c).forEach(node -> assertRefused(s.ask(node, s.newRead(null)), ErrorCode.ERASED));
        });
    }

    /** C's base is of a purge, and no log takes a purged entry. Its signers' keys are then retired. */
    private static void purgeAndRotate(Stage s, Runnable beforeTheRotation) {
        s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
        s.recover();
        Archiving.commit(s, new Request.Append(s.key, Stage.TENANT, "purged", 0, s.newAppend().events()));
        new Removing(s).erase("purged");
        assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
        beforeTheRotation.run();
        s.rotate(s.a, s.b, s.c);
    }

    private static void recoverFromC(Stage s) {
        s.endChecks();
        s.endsDown();
        s.c.kill();
        List.of(s.a, s.b).forEach(Machine::wipe);
        s.nodes.forEach(Machine::start);
        s.run(5 * SECOND);
        assertNotNull(heedingTheArchive(s).recover(0));
    }

    /** C would read that base back in minutes. */
    @Test
    void emptiedFoundersStartFromANewerBaseAfterAPurgeAndARotation() {
        Archiving.playArchived((s, archivist) -> {
            purgeAndRotate(s, () -> {});
            Archiving.archive(s, archivist, 1);
            // C stores a commit with the next entry.
            Archiving.commit(s, s.newAppend());
            s.run(SECOND);
            recoverFromC(s);
            s.within(20 * SECOND, "it serves", () -> s.replica(s.c).takesProposals());
            assertEquals(23, s.read(s.a, null).head());
        });
    }

    @Test
    void theyCannotIfTheCopyHasNoCertificateFromAfterTheRotation() {
        Archiving.playArchived((s, _) -> {
            purgeAndRotate(s, () -> s.world.archive.set(FaultyStore.Fault.DOWN, 1));
            List.of(s.a, s.b, s.c).forEach(Machine::kill);
            s.world.archive.heal();
            recoverFromC(s);
            KnownBug.shows("it serves",
                    () -> s.within(180 * SECOND, "it serves", () -> s.replica(s.c).takesProposals()));
        });
    }

    /** The purge has deleted what that history's next volume needs, so only a restore mends it. */
    @Test
    void aHistoryThatWentOnWithoutAPurgeIsStillFromBeforeIt() {
        Archiving.playArchived((s, _) -> {
            loseAfter(s, () -> {
                new Removing(s).erase(STREAM);
                assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
            });
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            assertNull(heedingTheArchive(s).recover(0));
            // As with `--without-archive` while the store is down.
            assertNotNull(new Salvager(s.world, s.operator).recover(0));
            IntStream.range(0, 40).forEach(_ -> Archiving.commit(s, s.newAppend()));

            List.of(s.a, s.b).forEach(Machine::wipe);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            assertNull(heedingTheArchive(s).recover(0));
            assertNotNull(new Salvager(s.world, s.operator).recover(0), "only the archive refuses it");
        });
    }

    private static void recoverFromNothing(Stage s, List<Machine> founders) {
        founders.forEach(Machine::wipe);
        s.nodes.forEach(Machine::start);
        s.run(5 * SECOND);
        assertNotNull(new Salvager(s.world, s.operator).recover(0));
        s.leader(founders);
    }

    /** A lost history's first certificate follows their empty log, and the purge has dropped its base. */
    @Test
    void foundersThatWentOnWithoutAPurgeNeedTheOperatorAfterARestart() {
        Archiving.playArchived((s, archivist) -> {
            List<Machine> founders = List.of(s.a, s.b, s.c);
            loseAfter(s, () -> {});
            recoverFromNothing(s, founders);
            Archiving.archive(s, archivist, 40);
            new Removing(s).erase(STREAM);
            assertNull(PurgeRecordsTest.purge(s, Purge.Drops.LOST_HISTORY, (_, _) -> {}));
            recoverFromNothing(s, founders);

            founders.forEach(Machine::kill);
            founders.forEach(Machine::start);
            s.run(30 * SECOND);
            Reply reply = s.ask(s.a, s.newAppend());
            KnownBug.shows("waits for the archive's store",
                    () -> assertFalse(reply instanceof Reply.Failure, reply::toString));

            founders.forEach(founder -> s.operator.goOnWithoutArchive(founder.boot()));
            s.commit(founders, s.newAppend());
        });
    }
}
