package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.directory.Build;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.Store;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** What the scripts with an archive share. Shard 0 is on three of six nodes. */
final class Archiving {
    static final Shape THREE_OF_SIX = Shape.plain(6, 3, 1);
    static final String VOLUME = "shards/0/\\w{16}-0";

    private Archiving() {}

    /** Every node keeps as little as it may. */
    static void play(Consumer<Stage> script) {
        Stage.play(THREE_OF_SIX, s -> {
            s.world.localRetentionBytes = 1;
            restart(s, s.nodes);
            new Archivist(s.world, s.operator).setArchive();
            s.until("the archive is set", () -> s.nodes.stream().allMatch(node -> node.boot().archive() != null));
            script.accept(s);
            s.world.archive.heal();
        });
    }

    /** Every node keeps all that it has room for. */
    static void playKeeping(BiConsumer<Stage, Archivist> script) {
        playKeeping(Build.CURRENT.newestLevel(), script);
    }

    static void playKeeping(int level, BiConsumer<Stage, Archivist> script) {
        Stage.playAtLevel(level, THREE_OF_SIX, s -> {
            Archivist archivist = new Archivist(s.world, s.operator);
            archivist.setArchive();
            s.recover();
            script.accept(s, archivist);
            s.world.archive.heal();
        });
    }

    /** The same, with 21 events in the archive and none trimmed. */
    static void playArchived(BiConsumer<Stage, Archivist> script) {
        playKeeping((s, archivist) -> {
            archive(s, archivist, 20);
            script.accept(s, archivist);
        });
    }

    static void archive(Stage s, Archivist archivist, int events) {
        IntStream.range(0, events).forEach(_ -> commit(s, s.newAppend()));
        archivist.flushAll();
    }

    static List<Machine> followers(Stage s) {
        Machine leader = s.leader(members(s));
        return members(s).stream().filter(member -> !member.equals(leader)).toList();
    }

    static List<Machine> members(Stage s) {
        return s.world.history.configuration(0).voters().stream().map(s.world::machine)
                .filter(machine -> machine.boot() != null).toList();
    }

    static long trimmed(Machine machine) {
        return machine.boot().store().trims().trimmed(0);
    }

    static Reply.Appended commit(Stage s, Request.Append append) {
        return s.commit(members(s), append);
    }

    /** Commits some events, and waits until every running member has trimmed them all. */
    static void trimAll(Stage s, int events) {
        IntStream.range(0, events).forEach(_ -> commit(s, s.newAppend()));
        // A certificate can commit together with the last event, and needs no volume of its own.
        long last = s.world.history.log(0).reversed().stream().map(fact -> fact.entry)
                .filter(entry -> entry.body() instanceof EventBatch).findFirst().orElseThrow().index();
        s.within(60 * SECOND, "all is trimmed", () -> members(s).stream().allMatch(member -> trimmed(member) >= last));
    }

    static void assertNothingIsTrimmed(Stage s, long before) {
        s.never(15 * SECOND, "a replica trims", () -> members(s).stream().anyMatch(member -> trimmed(member) > before));
    }

    static Map<String, byte[]> objects(Stage s) {
        return ((MemoryStore) s.world.archive.faultless()).objects();
    }

    static boolean isFull(Machine machine) {
        return machine.boot().store().health() == Store.Health.FULL;
    }

    static void restart(Stage s, List<Machine> machines) {
        for (Machine machine : machines) {
            machine.kill();
            machine.start();
            s.recover();
        }
    }

    static void keepNothing(Stage s) {
        s.world.localRetentionBytes = 1;
        restart(s, members(s));
    }
}
