package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Retirements;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.restore.Cut;
import dev.hawser.restore.CutFinder;
import dev.hawser.restore.EraChoice;
import dev.hawser.restore.HistoryChoice;
import dev.hawser.sim.checks.Check;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A recovery gives up entries that the archive has. */
class AbandonedArchiveTest {
    static Cut cut(Stage s) {
        return new CutFinder(EraChoice.read(s.world.archive, s.world.cluster(), HistoryChoice.NONE), Retirements.NONE,
                HistoryChoice.NONE, true, _ -> {}).find(0);
    }

    @Test
    void aShardThatStaysQuietStillShowsTheArchiveWhereItWentOn() {
        Stage.play(Shape.plain(6, 3, 1), s -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            Archivist archivist = new Archivist(s.world, s.operator);
            archivist.setArchive();
            s.recover();
            s.commit();
            archivist.flushAll();
            s.settle();
            long end = s.last(s.c).index();
            s.c.kill();
            List<String> lost = IntStream.range(0, 20).mapToObj(_ -> s.commit(s.a).token()).toList();
            archivist.flushAll();

            s.nodes.forEach(Machine::kill);
            s.world.history.acceptLoss(0, end);
            // The lost terms are used again.
            s.endChecks();
            Check.installAll(s.world);
            List.of(s.a, s.b).forEach(Machine::wipe);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            // As with --without-archive.
            s.acceptLoss(0);
            s.until("the leader stores the record", () -> !new Catalog(s.world.archive, 0).recoveries(0).isEmpty());
            s.run(10 * SECOND);
            assertEquals(s.replica(s.c).history(), cut(s).certified().base().history());
            // The new log has grown past the first, and not to the last.
            for (String token : List.of(lost.getFirst(), lost.getLast())) {
                Stage.assertRefused(s.ask(s.c, s.newRead(token)), ErrorCode.LOST_IN_RESTORE);
            }

            // Each leader cuts one volume for that, so they must first settle.
            s.run(20 * SECOND);
            int objects = s.world.archive.listAll("shards/", "").size();
            s.run(10 * SECOND);
            assertEquals(objects, s.world.archive.listAll("shards/", "").size());
        });
    }

    /** The store lists nothing past the log that went on, so only the new history calls for a volume. */
    @Test
    void soDoesOneThatLostNothingArchived() {
        Archiving.playArchived((s, archivist) -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            archivist.flushAll();
            s.settle();
            s.endChecks();
            List.of(s.a, s.b).forEach(Machine::wipe);
            List.of(s.a, s.b).forEach(Machine::start);
            s.run(5 * SECOND);
            RecoveryRecord record = s.acceptLoss(0);
            s.leader(s.nodes);
            s.run(10 * SECOND);
            assertEquals(record, cut(s).certified().base().history());
        });
    }

    /** No restore could take a history that lacks the era's first entry. */
    @Test
    void aRestoredShardIsNotFoundedAgainOnEmptyDisks() {
        Archiving.playArchived((s, archivist) -> {
            archivist.restore();
            Check.installAll(s.world);
            s.world.machines().forEach(Machine::start);
            s.recover();
            List<Machine> members = Archiving.members(s);
            s.operator.move(Shards.DIRECTORY, s.world.machines().stream()
                    .filter(node -> node.boot() != null && !members.contains(node)).map(node -> node.node).limit(3)
                    .toList());
            s.recover();

            s.endChecks();
            members.forEach(Machine::wipe);
            members.forEach(Machine::start);
            s.run(5 * SECOND);
            assertNull(new Salvager(s.world, s.operator).recover(0));
            s.never(20 * SECOND, "it goes on", () -> s.anyLeads(members.toArray(Machine[]::new)));
            s.endsDown();
        });
    }

    /** They are as the restore made them, and have lost an event that the third member never had. */
    @Test
    void restoredMachinesThatAreRebuiltCountAsEmpty() {
        Archiving.playArchived((s, archivist) -> {
            archivist.restore();
            Check.installAll(s.world);
            List<Machine> members = s.world.history.configuration(0).voters().stream().map(s.world::machine).toList();
            List<Runnable> rebuilds = members.stream().skip(1).map(Machine::copyWithBundle).toList();
            s.world.machines().forEach(Machine::start);
            s.recover();
            members.getFirst().kill();
            s.commit();
            s.endChecks();
            rebuilds.forEach(Runnable::run);
            members.forEach(Machine::start);
            s.never(20 * SECOND, "it goes on without the event", () -> s.anyLeads(members.toArray(Machine[]::new)));
            assertEquals(RecoveryStatus.EMPTY, s.replica(members.getLast()).incarnation().recoveryStatus());
            s.endsDown();
        });
    }

    /** Its copy of the directory ends before the restore, while its shard's certificates are from after it. */
    @Test
    void aRestoredNodeWithADamagedDirectoryWritesNothingToTheOldEra() {
        Archiving.playArchived((s, archivist) -> {
            s.operator.order(new Change.Remark("a later order"));
            s.recover();
            archivist.flushAll();
            archivist.restore();
            Check.installAll(s.world);
            s.world.machines().forEach(Machine::start);
            s.recover();
            Archiving.archive(s, archivist, 150);
            s.settle();
            Machine damaged = Archiving.followers(s).getFirst();
            damaged.kill();
            s.flipBits(damaged, Spot.find(damaged, "a later order".getBytes(StandardCharsets.UTF_8)));
            Stage.Dam deltas = s.dam((_, to, message) -> to == damaged.node && message instanceof Message.Deltas);
            s.world.localRetentionBytes = 1;
            damaged.start();
            s.run(20 * SECOND);
            s.assume(damaged.boot().engine().directory().eras().all().isEmpty());
            deltas.remove();
            assertEquals(s.world.history.directory().eras().term(),
                    EraChoice.read(s.world.archive, s.world.cluster(), HistoryChoice.NONE).catalog().era());
        });
    }
}
