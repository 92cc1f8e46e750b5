package dev.hawser.engine.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.engine.loop.Settings;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import dev.hawser.testkit.KnownBug;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Admission and its queue, in front of a pipe that takes 3 ms and carries five appends of 10 KB a millisecond. */
class AdmissionTest {
    private static final long MILLI = 1_000_000;
    private static final int BYTES = 10_000;
    private static final int CAPACITY = 5;

    /** Some tenants, and what became of their appends. */
    private static final class Load {
        final IntSupplier tenants;
        final List<Integer> committed = new ArrayList<>();
        int offered;
        int refused;
        int toldToRetry;
        long longestWait;

        Load(IntSupplier tenants) {
            this.tenants = tenants;
        }
    }

    private final class Append implements FairQueue.Waiter {
        final Load load;
        final int number;
        final Payer tenant;
        final FairQueue.Lane lane;
        final Reservation reservation;
        final long arrivedAt = now;
        long proposedAt;
        FairQueue.Account account;

        Append(Load load) {
            this.load = load;
            number = load.offered++;
            int id = load.tenants.getAsInt();
            tenant = Payer.tenant("t" + id);
            lane = id < 0 ? stalledLane : lanes.get(id % shards);
            reservation = pools.open(tenant);
        }

        @Override
        public void proceed(long waitedNanos) {
            proposedAt = now;
            queue.place(lane, List.of(1, 2, 3));
            account = queue.proposed(tenant, lane, BYTES);
            if (!lane.equals(stalledLane)) {
                pipe.add(this);
            }
        }

        @Override
        public void refuse(Reply.Failure refusal) {
            load.toldToRetry += refusal.isBurst() ? 1 : 0;
            load.refused += refusal.isBurst() ? 0 : 1;
            reservation.close();
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final Load one = new Load(() -> 1);
    private final Load neighbour = new Load(() -> 2);
    private final Load many = new Load(() -> 10 + random.nextInt(5000));
    private final ArrayDeque<Runnable> later = new ArrayDeque<>();
    private final ArrayDeque<Append> pipe = new ArrayDeque<>();
    private final List<FairQueue.Lane> lanes = Stream.generate(FairQueue.Lane::new).limit(64).toList();
    private final FairQueue.Lane stalledLane = new FairQueue.Lane();
    private Pools pools = Pools.forMemory(4L << 30);
    private long now;
    private int shards = lanes.size();
    private int capacity = CAPACITY;
    private long commitNanos = 3 * MILLI;
    private FairQueue queue = queueWith(8);
    private Admission admission = new Admission(queue, 0);

    private FairQueue queueWith(int cores) {
        return new FairQueue(Settings.of(1, 600, 600_000, 4L << 30, cores), () -> now, () -> true, _ -> 0, later::add);
    }

    private void offer(Load load, int count) {
        for (int i = 0; i < count; i++) {
            Append append = new Append(load);
            Reply.Failure refusal = admission.admit(append.tenant, append.lane, append.reservation, BYTES, now);
            if (refusal == null) {
                queue.submit(append.tenant, append.lane, BYTES, append);
            } else {
                append.refuse(refusal);
            }
        }
    }

    private void run(int millis, Runnable eachMilli) {
        for (int i = 0; i < millis; i++) {
            now += MILLI;
            for (int n = 0; n < capacity && !pipe.isEmpty() && now - pipe.peek().proposedAt >= commitNanos; n++) {
                Append append = pipe.remove();
                queue.committed(append.account, append.lane, BYTES, now - append.proposedAt);
                append.reservation.close();
                append.load.committed.add(append.number);
                append.load.longestWait = Math.max(append.load.longestWait, now - append.arrivedAt);
            }
            eachMilli.run();
            while (!later.isEmpty()) {
                later.remove().run();
            }
            if (now % (50 * MILLI) == 0) {
                admission.tick(now);
            }
            if (now % (1000 * MILLI) == 0) {
                queue.eachSecond();
            }
        }
    }

    private static void assertAllServed(Load load) {
        assertEquals(List.of(0, 0, load.offered), List.of(load.refused, load.toldToRetry, load.committed.size()));
    }

    @Test
    void aReplicaSetIsForgottenOnceNoLaneIsInIt() {
        Set<Integer> asked = new TreeSet<>();
        queue = new FairQueue(Settings.of(1, 600, 600_000, 4L << 30, 8), () -> now, () -> true,
                node -> asked.add(node) ? 1 : 0, later::add);
        queue.place(lanes.get(0), List.of(1, 2, 3));
        queue.place(lanes.get(1), List.of(1, 4, 5));
        queue.place(lanes.get(2), List.of(1, 4, 5));
        queue.place(lanes.get(3), List.of(1, 6, 7));

        queue.place(lanes.get(0), List.of(1, 2, 8));
        queue.retire(lanes.get(2));
        queue.retire(lanes.get(3));
        queue.eachSecond();
        assertEquals(Set.of(1, 2, 4, 5, 8), asked);
    }

    @Test
    void anOrdinaryTenantDoesNotQueueWhileASmallNodeCommitsSlowly() {
        queue = queueWith(1);
        admission = new Admission(queue, 0);
        Runnable load = () -> offer(now % (20 * MILLI) == 0 ? one : neighbour, now % (10 * MILLI) == 0 ? 1 : 0);
        run(2000, load);
        commitNanos = 200 * MILLI;
        run(8000, load);
        run(201, () -> {});
        assertAllServed(one);
        assertEquals(commitNanos, one.longestWait);
    }

    /** At four fifths of capacity: a stall, and then three seconds with two fifths of the CPU stolen. */
    @ParameterizedTest
    @ValueSource(ints = {600, 1500})
    void aFailoverAPauseOrAStolenCpuRefusesNothing(int stallMillis) {
        run(1000, () -> offer(many, 4));
        capacity = 0;
        run(stallMillis, () -> offer(many, 4));
        capacity = CAPACITY;
        run(8000, () -> offer(many, 4));
        capacity = 3;
        run(3000, () -> offer(many, 4));
        capacity = CAPACITY;
        run(5000, () -> offer(many, 4));
        run(100, () -> {});
        assertAllServed(many);
    }

    @Test
    void threeSecondsOfWorkAtOnceAfterIdlenessAreServedInOrder() {
        run(10_000, () -> {});
        offer(one, 3000 * CAPACITY);
        run(3100, () -> {});
        assertAllServed(one);
        assertEquals(one.committed.stream().sorted().toList(), one.committed);
    }

    @Test
    void aBurstThatDoesNotFitIsToldToRetry() {
        pools = Pools.forMemory(0);
        offer(one, 1000);
        run(1000, () -> {});
        assertEquals(0, one.refused);
        assertEquals(1000, one.toldToRetry + one.committed.size());
        assertTrue(one.toldToRetry > 0);
    }

    @ParameterizedTest
    @CsvSource({"2, 64", "10, 64", "2, 1", "2, 4"})
    void overloadIsRefusedOnArrivalAndLeavesNothingBehind(int times, int shardsInUse) {
        shards = shardsInUse;
        run(8000, () -> offer(many, times * CAPACITY));
        int retries = many.toldToRetry;
        run(4000, () -> offer(many, times * CAPACITY));
        assertTrue(many.committed.size() > 12_000 * CAPACITY * 0.99, "served " + many.committed.size());
        assertEquals(retries, many.toldToRetry);
        assertTrue(many.refused > 0);

        run(1000, () -> offer(many, 2));
        run(1000, () -> offer(neighbour, 2));
        assertTrue(neighbour.longestWait <= 5 * MILLI, "waited " + neighbour.longestWait);
        offer(one, 1000 * CAPACITY);
        run(1100, () -> {});
        assertAllServed(neighbour);
        assertAllServed(one);
        assertEquals(0, pools.get(Resource.APPENDS).used());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4})
    void aFloodGetsWhatItsNeighboursLeaveAndDoesNotDelayThem(int theirs) {
        run(12_000, () -> {
            offer(many, theirs);
            offer(one, 12);
        });
        assertTrue(one.refused > 0);
        assertEquals(0, many.refused + many.toldToRetry);
        assertTrue(many.longestWait <= 15 * MILLI, "waited " + many.longestWait);
        assertTrue(one.committed.size() > 12_000 * (CAPACITY - theirs) * 0.98, "served " + one.committed.size());
        assertEquals(one.committed.stream().sorted().toList(), one.committed);
    }

    @Test
    void aNeighboursBurstIsAbsorbedWhileAFloodIsRefused() {
        run(8000, () -> offer(one, 12));
        run(200, () -> {
            offer(one, 12);
            offer(neighbour, 10);
        });
        run(2000, () -> offer(one, 12));
        assertAllServed(neighbour);
    }

    @Test
    void manyTenantsQueueMoreThanAFailureTimeoutInAThinLink() {
        capacity = 1;
        run(10_000, () -> offer(many, 2));
        KnownBug.shows("ms of appends", () -> assertTrue(pipe.size() < 600, pipe.size() + " ms of appends"));
    }

    @Test
    void aShardThatHasStalledLeavesRoomForTheOthers() {
        Load stalled = new Load(() -> -1 - random.nextInt(100));
        run(12_000, () -> {
            offer(stalled, 2);
            offer(many, 2);
        });
        assertTrue(stalled.refused > 0);
        assertEquals(0, many.refused + many.toldToRetry);
        assertTrue(many.longestWait <= 5 * MILLI, "waited " + many.longestWait);
    }
}
