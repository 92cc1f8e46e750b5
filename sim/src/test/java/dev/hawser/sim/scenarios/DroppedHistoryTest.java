package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.purge.Purge;
import dev.hawser.protocol.Shards;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A purge leaves the certificates of a history that it drops. */
class DroppedHistoryTest {
    /** Only that history had a removal, so the purge swept nothing. */
    @Test
    void itsMissingBasesStopNoRecovery() {
        Archiving.playArchived((s, _) -> {
            Removing r = new Removing(s);
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            s.run(2 * SECOND);
            List<Runnable> copies = Stream.of(s.a, s.b, s.c).map(Machine::copyWithBundle).toList();
            IntStream.range(0, 40).forEach(_ -> s.commit());
            r.erase(Stage.STREAM);
            s.endChecks();
            s.endsDown();
            copies.forEach(Runnable::run);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            Salvager salvager = new Salvager(s.world, s.operator, true, List.of());
            assertNotNull(salvager.recover(0));
            s.run(5 * SECOND);
            assertNull(PurgeRecordsTest.purge(s, Purge.Drops.LOST_HISTORY, (_, _) -> {}));
            assertEquals("", salvager.heeding(new Catalog(s.world.archive, 0)).doubt(0));
        });
    }
}
