package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MICRO;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.engine.archive.Archiver;
import dev.hawser.engine.loop.Settings;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Shape;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each erasure waits for a flush of its shard, which is a score of calls to the store, one after another. */
class SmallFlushesTest {
    private static final int SHARDS = 24;
    /** Each step of work on the archive takes as long as a sync. */
    private static final Shape SLOW_STEPS = new Shape(6, 3, SHARDS, 200 * MICRO, 10 * MILLI, 64,
            Settings.DEFAULT_REPAIR_GRACE_MILLIS, false, false, false);

    @Test
    void theFlushesOfOneLeadersShardsDoNotWaitForEachOther() {
        Stage.play(1, SLOW_STEPS, s -> {
            Archivist archivist = new Archivist(s.world, s.operator);
            archivist.setArchive();
            s.recover();
            archivist.flushAll();
            s.run(5 * SECOND);
            List<Integer> led = IntStream.range(0, SHARDS)
                    .filter(shard -> s.world.history.configuration(shard).voters().getFirst() == s.a.boot().node())
                    .boxed().toList();
            s.assume(led.size() >= 4);
            long one = flush(s, led.subList(0, 1));
            long four = flush(s, led.subList(0, 4));
            assertTrue(four < 3 * one / 2, four / MILLI + " ms against " + one / MILLI);
        });
    }

    private static long flush(Stage s, List<Integer> shards) {
        long began = s.world.scheduler.now();
        List<CompletableFuture<Void>> flushes = shards.stream()
                .map(shard -> s.a.boot().engine().archiveFlush(shard, Archiver.Depth.VOLUME)).toList();
        s.until("they are flushed", () -> flushes.stream().allMatch(CompletableFuture::isDone));
        flushes.forEach(CompletableFuture::join);
        return s.world.scheduler.now() - began;
    }
}
