package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.log.Removal;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The stored figures of usage are exact, or there is no answer. */
class StoredUsageTest {
    @Test
    void theFirstAnswerAfterALargeRemovalIsExact() {
        Stage.play(1, Shape.plain(5, 3, 1), s -> {
            s.endChecks();
            new Archivist(s.world, s.operator).setArchive();
            Removing r = new Removing(s);
            for (int batch = 0; batch < 11; batch++) {
                append(s, IntStream.range(1000 * batch, 1000 * (batch + 1)).mapToObj(i -> "user-" + i), "e");
            }
            long written = s.committed(s.a);
            assertNull(r.order(new Change.SetRetention(TENANT, "", 1)));
            s.until("all expires", () -> r.committed(Removal.class).stream().anyMatch(all -> all.through() >= written));
            assertEquals(0, usage(s).storedEvents());
            s.endsDown();
        });
    }

    @Test
    void theyFollowErasuresAndRetentionsThatOverlap() {
        Removing.play((s, r) -> {
            Dice dice = s.world.dice;
            FeedModel model = new FeedModel(s.world, FeedScope.ofTenant(TENANT));
            List<String> open = new ArrayList<>(Stream.of("a", "ab", "abc", "b")
                    .flatMap(prefix -> IntStream.range(0, 5).mapToObj(i -> prefix + i)).toList());
            List.of("a", "ab", "abc")
                    .forEach(
                            prefix -> assertNull(
                                    r.order(new Change.SetRetention(TENANT, prefix, 10 - 3L * prefix.length()))));
            for (int round = 0; round < 40; round++) {
                append(s, Stream.generate(() -> dice.pick(open)).limit(6).distinct(), "e" + round);
                if (round % 3 == 0) {
                    r.erase(open.remove(dice.nextInt(open.size())));
                }
                s.run(dice.among(10, 1500) * MILLI);
                if (dice.oneIn(2)) {
                    List<StoredEvent> before = kept(model);
                    Reply.Usage usage = usage(s);
                    assertTrue(Stream.of(before, kept(model)).anyMatch(kept -> usage.storedEvents() == kept.size()
                            && usage.storedBytes() == StoredEvent.dataBytes(kept)), usage + " for " + before.size());
                }
            }
        });
    }

    private static List<StoredEvent> kept(FeedModel model) {
        Set<StoredEvent> removed = model.removed();
        return model.committed().stream().filter(event -> !removed.contains(event)).toList();
    }

    private static void append(Stage s, Stream<String> streams, String id) {
        assertInstanceOf(Reply.Batch.class, s.ask(s.leader(s.nodes), new Request.Batch(s.key, TENANT, streams
                .map(stream -> new StreamAppend(stream, List.of(Event.json(id, "", "\"" + stream + "\"")))).toList())));
    }

    private static Reply.Usage usage(Stage s) {
        return assertInstanceOf(Reply.Usage.class, s.ask(s.b, new Request.Usage(s.key, TENANT, 0)));
    }
}
