package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Directory;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What becomes of acknowledged events that a recovery without an archive gives up. The directory and the shard begin on A, B and C. */
class GivenUpEventsTest {
    private static final String LATE_TENANT = "globex";

    private static void play(Consumer<Stage> script) {
        Stage.play(Shape.plain(6, 3, 1), s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.b, s.c));
            s.recover();
            s.run(2 * SECOND);
            s.endChecks();
            s.endsDown();
            script.accept(s);
        });
    }

    @Test
    void aReturningNodeSetsThemAsideThoughTheShardHasMovedAway() {
        play(s -> {
            Machine[] far = farSide(s);
            s.operator.move(DIRECTORY, Stage.ids(far));
            s.settle();
            s.c.kill();
            s.commit();
            s.run(2 * SECOND);
            Runnable findDisk = s.a.copyWithBundle();
            List.of(s.a, s.b).forEach(Machine::wipe);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            s.acceptLoss(0);
            assertEquals(2, s.commit().version());
            s.moveAndWait(far);

            findDisk.run();
            s.a.start();
            assertTrue(stored(s.a).stream().anyMatch(GivenUpEventsTest::hasASecondEvent),
                    "the found disk has the event");
            s.until("A has dropped its copy", () -> stored(s.a).isEmpty());
            KnownBug.shows("the event is set aside", () -> s.until("the event is set aside",
                    () -> s.a.setAside.stream().anyMatch(GivenUpEventsTest::hasASecondEvent)));
        });
    }

    @Test
    void aTenantThatIsCreatedAgainHasItsEventsOrTheyAreSetAside() {
        play(s -> {
            Machine[] far = farSide(s);
            s.moveAndWait(far);
            s.settle();
            s.run(2 * SECOND);
            Runnable recoverDirectory = leaveCBehind(s);
            s.commit(List.of(far), new Request.Append(createTenant(s), LATE_TENANT, Stage.STREAM, 0,
                    List.of(Event.json("first", "", "1"), Event.json("second", "", "2"))));
            s.run(2 * SECOND);
            recoverDirectory.run();
            s.until("the creation is given up",
                    () -> s.nodes.stream().allMatch(node -> copy(node).tenant(LATE_TENANT) == null));

            Reply.Appended next = s.commit(List.of(far), new Request.Append(createTenant(s), LATE_TENANT, Stage.STREAM,
                    Request.Append.ANY_VERSION, List.of(Event.json("third", "", "3"))));
            assertEquals(1, s.read(s.d, null).head(), "the shard has lost nothing of another tenant's");
            KnownBug.shows("the events are kept or set aside", () -> s.until("the events are kept or set aside",
                    () -> next.version() == 3 || Stream.of(far).flatMap(node -> node.setAside.stream())
                            .anyMatch(GivenUpEventsTest::hasASecondEvent)));
        });
    }

    /** Stops C. The result empties A and B, and recovers the directory from C's copy, as {@code --from} does. */
    private static Runnable leaveCBehind(Stage s) {
        LogPosition known = copy(s.c).position();
        s.c.kill();
        return () -> {
            for (Machine lost : List.of(s.a, s.b)) {
                lost.wipe();
                lost.giveUpDirectory(known, 0);
            }
            List.of(farSide(s)).forEach(node -> node.giveUpDirectory(known, 0));
            s.c.start();
            s.run(5 * SECOND);
            s.acceptLoss(DIRECTORY);
        };
    }

    private static String createTenant(Stage s) {
        List<String> key = new ArrayList<>();
        s.operator.createTenant(LATE_TENANT, 1, key::add);
        s.until("the tenant is created", () -> !key.isEmpty());
        return key.getFirst();
    }

    private static Machine[] farSide(Stage s) {
        return s.allBut(s.a, s.b, s.c).toArray(Machine[]::new);
    }

    private static Directory copy(Machine node) {
        return node.boot().engine().directory();
    }

    private static List<Entry> stored(Machine node) {
        return LongStream.iterate(1, index -> index + 1)
                .mapToObj(index -> assertDoesNotThrow(() -> node.boot().store().entry(0, index)))
                .takeWhile(Objects::nonNull).toList();
    }

    private static boolean hasASecondEvent(Entry entry) {
        return entry.body() instanceof EventBatch batch && batch.lastVersion() == 2;
    }
}
