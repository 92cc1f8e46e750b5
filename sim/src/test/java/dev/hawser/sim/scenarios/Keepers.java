package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.VOLUME;
import static dev.hawser.sim.scenarios.Archiving.archive;
import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.isFull;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.objects;
import static dev.hawser.sim.scenarios.Archiving.playArchived;
import static dev.hawser.sim.scenarios.Archiving.restart;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import dev.hawser.archive.volume.ChainPage;
import dev.hawser.directory.placement.KeptLogs;
import dev.hawser.engine.archive.ArchiveReport;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import dev.hawser.wire.WireReader;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** What the scripts about the copies of a damaged volume share. */
final class Keepers {
    private Keepers() {}

    static void keepLittle(Stage s, Archivist archivist, List<Machine> trimming) {
        s.world.localRetentionBytes = 40 << 10;
        restart(s, trimming);
        while (trimming.stream().anyMatch(member -> trimmed(member) == 0)) {
            commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
            s.run(SECOND / 2);
        }
        archivist.flushAll();
    }

    /** Pauses a member until the leader has trimmed past its last entry, which it returns. */
    static long leaveBehind(Stage s, Machine member, Machine leader) {
        long last = s.committed(leader);
        member.boot().pause(true);
        while (trimmed(leader) <= last + 20) {
            s.commit(List.of(leader), s.newAppend(Request.Append.ANY_VERSION, 2000));
            s.run(SECOND / 2);
        }
        return last;
    }

    /** Fills a member's disk, and archives more than it has. */
    static void fill(Stage s, Machine member) {
        member.disk.setCapacity(member.disk.usedBytes());
        while (!isFull(member)) {
            commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
        }
        archive(s, new Archivist(s.world, s.operator), 5);
    }

    static String damageNextVolume(Stage s, Archivist archivist) {
        Set<String> before = Set.copyOf(objects(s).keySet());
        archive(s, archivist, 3);
        String name = objects(s).keySet().stream().filter(each -> each.matches(VOLUME) && !before.contains(each))
                .findFirst().orElseThrow();
        flipABit(s, name);
        return name;
    }

    static void flipABit(Stage s, String name) {
        objects(s).get(name)[objects(s).get(name).length / 2] ^= 1;
    }

    /** The script gets the name of a sound volume that has been read back, and that nobody has trimmed. */
    static void playReadAhead(BiConsumer<Stage, String> script) {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.world.localRetentionBytes = 0;
            restart(s, members(s));
            String volume = damageNextVolume(s, archivist);
            flipABit(s, volume);
            s.run(130 * SECOND);
            script.accept(s, volume);
        });
    }

    /** Every member keeps the volume, however little it wants to keep, until it has been written again. */
    static void assertAllKeep(Stage s, String damaged) {
        s.recover();
        Archiving.keepNothing(s);
        s.run(15 * SECOND);
        flipABit(s, damaged);
        byte[] sound = objects(s).remove(damaged);
        long first = ChainPage.read(s.world.cluster(), new WireReader(sound)).firstIndex();
        members(s).forEach(member -> assertTrue(trimmed(member) < first, member + " has given its copy up"));
        Archiving.trimAll(s, 1);
        assertArrayEquals(sound, objects(s).get(damaged));
    }

    /** For a member that needs a base. The operator mends the volume by moving it out of the archive. */
    static void assertKeepsUntilMended(Stage s, Machine member, String damaged) {
        byte[] sound = objects(s).get(damaged).clone();
        sound[sound.length / 2] ^= 1;
        long first = ChainPage.read(s.world.cluster(), new WireReader(sound)).firstIndex();
        s.never(20 * SECOND, "it gives its copy up", () -> trimmed(member) >= first);
        objects(s).remove(damaged);
        s.within(30 * SECOND, "it starts from a base", () -> trimmed(member) >= first);
        assertArrayEquals(sound, objects(s).get(damaged));
    }

    /** Whether {@code node remove} would let its disk go. */
    static boolean mayGo(Stage s, Machine machine) {
        return kept(s, machine).lastCopies(machine.node, s.world.history.directory().topology(),
                node -> kept(s, s.world.machine(node))).isEmpty();
    }

    private static KeptLogs kept(Stage s, Machine machine) {
        CompletableFuture<ArchiveReport> report = machine.boot().engine().archiveReport();
        s.until("the node reports", report::isDone);
        return report.join().kept();
    }

    static boolean hasCopy(Machine machine) {
        return machine.boot().store().trims().base(0) != null;
    }

    static boolean counts(Stage s, Machine member) {
        return trimmed(member) > 0 && s.replica(member).answers();
    }

    static boolean votes(Stage s, Machine machine) {
        return s.world.history.configuration(0).voters().contains(machine.node);
    }
}
