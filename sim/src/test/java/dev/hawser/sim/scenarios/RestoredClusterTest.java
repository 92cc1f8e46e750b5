package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hawser.api.Reply;
import dev.hawser.protocol.Shards;
import dev.hawser.sim.checks.Check;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old machines and first bundles that turn up after a restore. */
class RestoredClusterTest {
    private static void play(BiConsumer<Stage, Archivist> script) {
        Stage.play(1, Archiving.THREE_OF_SIX, s -> {
            Archivist archivist = new Archivist(s.world, s.operator);
            archivist.setArchive();
            s.recover();
            Archiving.archive(s, archivist, 5);
            script.accept(s, archivist);
            s.endsDown();
        });
    }

    private static List<Machine> restore(Stage s, Archivist archivist) {
        archivist.restore();
        Check.installAll(s.world);
        return s.world.machines().stream().filter(machine -> !s.nodes.contains(machine)).toList();
    }

    /** The same seed gives the same cluster twice: here to restore it, and then to go on beside that restore's objects. */
    private static Map<String, byte[]> objectsOfARestore() {
        Map<String, byte[]> restored = new HashMap<>();
        play((s, archivist) -> {
            restore(s, archivist).forEach(Machine::start);
            s.recover();
            archivist.flushAll();
            restored.putAll(Archiving.objects(s));
        });
        return restored;
    }

    @Test
    void aClusterThatRunsOnUploadsNoVolume() {
        Map<String, byte[]> restored = objectsOfARestore();
        play((s, _) -> {
            s.endChecks();
            s.run(3 * SECOND);
            s.commit();
            Archiving.objects(s).putAll(restored);
            Set<String> before = Set.copyOf(Archiving.objects(s).keySet());
            var _ = s.leader(Archiving.members(s)).boot().engine().archiveFlush(0);
            s.never(20 * SECOND, "it uploads", () -> Archiving.objects(s).keySet().stream()
                    .anyMatch(name -> name.startsWith("shards/") && !before.contains(name)));
        });
    }

    /** The new cluster's purge may have deleted it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItsScrubWriteAnObjectAgain(boolean isReplaced) {
        Map<String, byte[]> restored = isReplaced ? objectsOfARestore() : Map.of();
        play((s, _) -> {
            s.endChecks();
            s.run(3 * SECOND);
            List<String> bodies = Archiving.objects(s).keySet().stream().filter(name -> name.matches("shards/0/\\w+-1"))
                    .toList();
            Archiving.objects(s).putAll(restored);
            bodies.forEach(Archiving.objects(s)::remove);
            s.run(130 * SECOND);
            assertEquals(!isReplaced, bodies.stream().anyMatch(Archiving.objects(s)::containsKey));
        });
    }

    @Test
    void oldMachinesFollowNoLeaderThatWasOnlyPaused() {
        Map<String, byte[]> restored = objectsOfARestore();
        play((s, _) -> {
            s.endChecks();
            // By now it has made its one search as a leader.
            s.run(3 * SECOND);
            Machine leader = s.leader(Archiving.members(s));
            leader.boot().pause(true);
            s.allBut(leader).forEach(Machine::cutPower);
            Archiving.objects(s).putAll(restored);
            s.allBut(leader).forEach(Machine::start);
            s.run(20 * MILLI);
            leader.boot().pause(false);
            s.run(2 * SECOND);
            assertFalse(s.ask(leader, s.newAppend()) instanceof Reply.Appended);
        });
    }

    @Test
    void membersThatAreRebuiltFromItsBundlesWaitForARecovery() {
        play((s, archivist) -> {
            List<Machine> nodes = restore(s, archivist);
            Map<Machine, Runnable> bundles = nodes.stream()
                    .collect(Collectors.toMap(node -> node, Machine::copyWithBundle));
            nodes.forEach(Machine::start);
            s.recover();
            List<Machine> members = Archiving.members(s);
            s.operator.move(Shards.DIRECTORY,
                    nodes.stream().filter(node -> !members.contains(node)).map(node -> node.node).toList());
            s.recover();
            s.endChecks();
            // Otherwise the archive would show what they have lost.
            Archiving.objects(s).keySet()
                    .removeIf(name -> name.contains("/certificates/") && !name.contains("eras/0000000000000000/"));
            members.stream().map(bundles::get).forEach(Runnable::run);
            members.forEach(Machine::start);
            s.never(20 * SECOND, "it begins again", () -> members.stream().anyMatch(node -> node.boot().leads(0)));
        });
    }
}
