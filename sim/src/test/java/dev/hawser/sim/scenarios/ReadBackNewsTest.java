package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.VOLUME;
import static dev.hawser.sim.scenarios.Archiving.archive;
import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.playArchived;
import static dev.hawser.sim.scenarios.Archiving.restart;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One member reads a volume back, and tells the others. That lets a new member skip the volume, but nobody trim it. */
class ReadBackNewsTest {
    @Test
    void oneMembersReadingLetsNoOtherTrim() {
        playArchived((s, archivist) -> {
            long end = s.replica(s.a).log().archived().through();
            s.world.localRetentionBytes = 200 << 10;
            restart(s, List.of(s.b, s.c));
            s.world.localRetentionBytes = 1;
            restart(s, List.of(s.a));
            archive(s, archivist, 1);
            s.until("A trims", () -> trimmed(s.a) >= end);
            s.world.archive.hide(name -> name.matches(VOLUME));
            IntStream.range(0, 120).forEach(_ -> commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000)));
            s.never(15 * SECOND, "another trims", () -> trimmed(s.b) + trimmed(s.c) > 0);
            s.world.archive.heal();
            s.until("the others trim", () -> trimmed(s.b) >= end && trimmed(s.c) >= end);
        });
    }

    @Test
    void newsOfAReadingCountsOnlyFromAMemberForThisLogAndWithoutAGap() {
        playWithAnUnreadVolume((s, end) -> {
            s.deliver(s.d, s.a, new Message.ReadBack(0, store(s), false, 0, end));
            long read = s.world.history.log(0).stream()
                    .map(fact -> fact.entry.body() instanceof ControlEntry control ? control.archived() : null)
                    .filter(Objects::nonNull).mapToLong(each -> each.through()).filter(through -> through < end.index())
                    .max().orElse(0);
            s.deliver(s.b, s.a, new Message.ReadBack(0, store(s), false, read + 1, end));
            s.deliver(s.b, s.a,
                    new Message.ReadBack(0, store(s), false, 0, new LogPosition(end.term(), end.index(), Hash.ZERO)));
        });
    }

    @Test
    void newsOfTheOldStoreDoesNotCountAfterTheArchiveHasMoved() {
        playWithAnUnreadVolume((s, end) -> {
            ArchiveLocation old = store(s);
            s.operator.order(new Change.SetArchive(ArchiveLocation.folder("/another")));
            s.run(3 * SECOND);
            s.deliver(s.b, s.a, new Message.ReadBack(0, old, false, 0, end));
        });
    }

    /** The script gives the leader news that must not count. An emptied member skips the volume only after news that does. */
    private static void playWithAnUnreadVolume(BiConsumer<Stage, LogPosition> script) {
        playArchived((s, archivist) -> {
            Keepers.keepLittle(s, archivist, Archiving.members(s));
            s.until("A leads", () -> s.replica(s.a).takesProposals());
            String volume = Keepers.damageNextVolume(s, archivist);
            LogPosition end = s.replica(s.a).log().archived().statement().end();
            script.accept(s, end);
            assertTrue(baseOfAnEmptiedMember(s) < end.index());
            Keepers.flipABit(s, volume);
            s.world.archive.hide(volume::equals);
            s.deliver(s.b, s.a, new Message.ReadBack(0, store(s), false, 0, end));
            assertEquals(end.index(), baseOfAnEmptiedMember(s));
        });
    }

    private static long baseOfAnEmptiedMember(Stage s) {
        s.run(SECOND);
        s.c.wipe();
        s.c.start();
        s.until("it counts", () -> Keepers.counts(s, s.c));
        return trimmed(s.c);
    }

    private static ArchiveLocation store(Stage s) {
        return s.world.history.directory().archive();
    }
}
