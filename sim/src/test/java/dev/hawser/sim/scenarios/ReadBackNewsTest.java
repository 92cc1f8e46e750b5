package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.VOLUME;
import static dev.hawser.sim.scenarios.Archiving.archive;
import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.playArchived;
import static dev.hawser.sim.scenarios.Archiving.restart;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.Request;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One member reads a volume back, and tells the others. */
class ReadBackNewsTest {
    @Test
    void oneMembersReadingServesAll() {
        playArchived((s, archivist) -> {
            long end = s.replica(s.a).log().archived().through();
            s.world.localRetentionBytes = 200 << 10;
            restart(s, List.of(s.b, s.c));
            s.world.localRetentionBytes = 1;
            restart(s, List.of(s.a));
            archive(s, archivist, 1);
            s.until("A trims", () -> trimmed(s.a) >= end);
            assertEquals(0, trimmed(s.b) + trimmed(s.c));
            s.world.archive.hide(name -> name.matches(VOLUME));
            IntStream.range(0, 120).forEach(_ -> commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000)));
            s.until("the others trim", () -> trimmed(s.b) >= end && trimmed(s.c) >= end);
        });
    }

    @Test
    void newsOfAReadingCountsOnlyFromAMemberForThisLogAndWithoutAGap() {
        playArchived((s, _) -> {
            s.world.archive.hide(name -> name.matches(VOLUME));
            Archiving.keepNothing(s);
            LogPosition end = s.replica(s.b).log().archived().statement().end();
            s.deliver(s.d, s.b, new Message.ReadBack(0, store(s), false, 0, end));
            s.deliver(s.a, s.b, new Message.ReadBack(0, store(s), false, 1, end));
            s.deliver(s.a, s.b,
                    new Message.ReadBack(0, store(s), false, 0, new LogPosition(end.term(), end.index(), Hash.ZERO)));
            Archiving.assertNothingIsTrimmed(s, 0);
            s.deliver(s.a, s.b, new Message.ReadBack(0, store(s), false, 0, end));
            s.until("it trims", () -> trimmed(s.b) > 0);
        });
    }

    @Test
    void newsOfTheOldStoreDoesNotCountAfterTheArchiveHasMoved() {
        playArchived((s, _) -> {
            ArchiveLocation old = store(s);
            s.world.archive.hide(name -> name.matches(VOLUME));
            Archiving.keepNothing(s);
            s.operator.order(new Change.SetArchive(ArchiveLocation.folder("/another")));
            s.run(3 * SECOND);
            LogPosition end = s.replica(s.b).log().archived().statement().end();
            s.deliver(s.a, s.b, new Message.ReadBack(0, old, false, 0, end));
            Archiving.assertNothingIsTrimmed(s, 0);
            s.deliver(s.a, s.b, new Message.ReadBack(0, store(s), false, 0, end));
            s.until("it trims", () -> trimmed(s.b) > 0);
        });
    }

    private static ArchiveLocation store(Stage s) {
        return s.world.history.directory().archive();
    }
}
