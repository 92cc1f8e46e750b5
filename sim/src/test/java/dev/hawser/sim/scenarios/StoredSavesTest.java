package dev.hawser.sim.scenarios;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Cursor;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.PartialSave;
import dev.hawser.api.Request;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.sim.world.Shape;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Saves that no leader takes now, and that an earlier release has stored. */
class StoredSavesTest {
    private static final String POSITION = Limits.POSITION_PREFIX + "p";

    @Test
    void thoseThatNameOneShardOverAndOverAreReadOneAtATime() {
        Stage.play(1, Shape.plain(5, 3, 1), s -> {
            s.endChecks();
            String whole = Cursor.start(new Cursor.Feed(s.world.cluster().toString(), Stage.TENANT, null), 1).text();
            store(s, 1, whole);
            for (int depth = 1; depth <= PartialSave.MOST_DEPTH; depth++) {
                store(s, depth + 1,
                        new PartialSave(depth, 0, 0, Collections.nCopies(1 << 16, new Cursor.Place(0, 0, 0, 0, 0)))
                                .text());
            }
            List<Long> live = new ArrayList<>(List.of(liveBytes()));
            AtomicInteger reads = new AtomicInteger();
            s.a.boot().store().beforeEachEntry(() -> {
                if (reads.incrementAndGet() % 20 == 0) {
                    live.add(liveBytes());
                }
            });
            assertEquals(PartialSave.MOST_DEPTH + 2, s.commit(List.of(s.a), new Request.Append(s.key, Stage.TENANT,
                    POSITION, Request.Append.ANY_VERSION, save("new", whole))).version());
            s.a.boot().store().beforeEachEntry(() -> {});
            // Decoded, they take 170 MB in all.
            assertTrue(live.size() > 3 && Collections.max(live) - live.getFirst() < 80 << 20, live::toString);
        });
    }

    private static long liveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static List<Event> save(String id, String text) {
        return List.of(Event.binary(id, Limits.POSITION_TYPE, text.getBytes(StandardCharsets.US_ASCII)));
    }

    /** Past the leader's checks. */
    private static void store(Stage s, long version, String text) {
        LogPosition at = s.replica(s.a).row().propose(new EventBatch(version, s.world.trueMillis(),
                new UnsequencedAppend(s.world.history.directory().tenant(Stage.TENANT).id(), Stage.TENANT, POSITION,
                        Id128.random(s.world.dice), save("s" + version, text))));
        s.until("the save commits", () -> s.committed(s.a) >= at.index());
    }
}
