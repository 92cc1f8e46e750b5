package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MICRO;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.engine.archive.Archiver;
import dev.hawser.engine.loop.Settings;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Shape;
import dev.hawser.testkit.KnownBug;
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
            List<Integer> led = ledByA(s, SHARDS);
            s.assume(led.size() >= 4);
            long one = flush(s, led.subList(0, 1));
            long four = flush(s, led.subList(0, 4));
            assertTrue(four < 3 * one / 2, four / MILLI + " ms against " + one / MILLI);
        });
    }

    /** The lanes are four wide here. An erasure whose flush takes over 5 s has an unknown outcome. */
    @Test
    void dozensAtOnceOutlastAnErasuresWaitWithASlowStore() {
        Stage.play(1, Shape.plain(5, 3, 100), s -> {
            Archivist archivist = new Archivist(s.world, s.operator);
            archivist.setArchive();
            s.recover();
            archivist.flushAll();
            s.run(5 * SECOND);
            List<Integer> led = ledByA(s, 100);
            s.world.archive.set(Fault.SLOW, 0.4);
            assertTrue(flush(s, led.subList(0, 1)) < 5 * SECOND);
            long all = flush(s, led);
            KnownBug.shows("the last is late", () -> assertTrue(all < 5 * SECOND, "the last is late: " + all / MILLI));
            s.world.archive.heal();
        });
    }

    /** A purge sweeps every shard, and a rotation has each cut a volume. Those go one at a time, however small they are. */
    @Test
    void aShardThatIsBehindDoesNotWaitForTheVolumesOfAllTheOthers() {
        Stage.play(1, Shape.plain(5, 3, 100), s -> {
            Archivist archivist = new Archivist(s.world, s.operator);
            archivist.setArchive();
            s.recover();
            archivist.flushAll();
            s.world.archive.set(Fault.SLOW, 0.2);
            List<CompletableFuture<Void>> sweeps = ledByA(s, 100).stream().filter(shard -> shard != 0)
                    .map(shard -> s.a.boot().engine().archiveFlush(shard, Archiver.Depth.SWEEP)).toList();
            s.run(SECOND);
            long before = s.committed(s.a);
            IntStream.range(0, 4).forEach(_ -> s.ask(s.a, s.newAppend(Request.Append.ANY_VERSION, 20_000)));
            s.within(60 * SECOND, "the busy shard is archived",
                    () -> s.replica(s.a).log().archived().through() > before);
            long swept = sweeps.stream().filter(CompletableFuture::isDone).count();
            assertTrue(swept < sweeps.size() / 2, "it came after " + swept + " of " + sweeps.size());
            s.world.archive.heal();
            s.within(60 * SECOND, "all are swept", () -> sweeps.stream().allMatch(CompletableFuture::isDone));
        });
    }

    private static List<Integer> ledByA(Stage s, int shards) {
        return IntStream.range(0, shards)
                .filter(shard -> s.world.history.configuration(shard).voters().getFirst() == s.a.boot().node())
                .boxed().toList();
    }

    private static long flush(Stage s, List<Integer> shards) {
        long began = s.world.scheduler.now();
        List<CompletableFuture<Void>> flushes = shards.stream()
                .map(shard -> s.a.boot().engine().archiveFlush(shard, Archiver.Depth.VOLUME)).toList();
        s.within(60 * SECOND, "they are flushed", () -> flushes.stream().allMatch(CompletableFuture::isDone));
        flushes.forEach(CompletableFuture::join);
        return s.world.scheduler.now() - began;
    }
}
