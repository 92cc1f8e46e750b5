package dev.hawser.engine.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.engine.loop.Settings;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Reservation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Leaders in front of replica sets with slow disks or long links. A set carries 20 appends a millisecond, whoever leads. */
class SlowCommitsTest {
    private static final long MILLI = 1_000_000;
    private static final int BYTES = 3400;
    private static final int CAPACITY = 20;

    private static final class ReplicaSet {
        final List<Integer> voters;
        final ArrayDeque<Append> pipe = new ArrayDeque<>();
        /** When what is proposed in a given millisecond commits, if nothing queues. */
        LongUnaryOperator commitsAt = at -> at + 2;
        /** When the next append can enter, counted in appends. */
        long freeAt;

        ReplicaSet(Integer... voters) {
            this.voters = List.of(voters);
        }
    }

    private final class Leader {
        final Pools pools = Pools.forMemory(512 << 20);
        final FairQueue queue = new FairQueue(Settings.of(1, 600, 600_000, 512 << 20, 4), () -> now * MILLI, () -> true,
                _ -> roundTrip * MILLI, later::add);
        final Admission admission = new Admission(queue, 0);
    }

    private static final class Load {
        final String name;
        final int tenants;
        final List<FairQueue.Lane> lanes = Stream.generate(FairQueue.Lane::new).limit(5).toList();
        final List<Long> times = new ArrayList<>();
        int refused;

        Load(String name, int tenants) {
            this.name = name;
            this.tenants = tenants;
        }

        long percentile(int percent) {
            return times.stream().sorted().skip((times.size() - 1L) * percent / 100).findFirst().orElseThrow();
        }

        @Override
        public String toString() {
            return "%s: %d served, %d refused, p50 %d, p99 %d, longest %d".formatted(name, times.size(), refused,
                    percentile(50), percentile(99), percentile(100));
        }
    }

    private final class Append implements FairQueue.Waiter {
        final int place = random.nextInt(leaders.size());
        final Leader leader = leaders.get(place);
        final long arrivedAt = now;
        final Load load;
        final ReplicaSet set;
        final Payer tenant;
        final FairQueue.Lane lane;
        FairQueue.Account account;
        final Reservation reservation;
        long proposedAt;
        long commitsAt;

        Append(Load load, ReplicaSet set) {
            this.load = load;
            this.set = set;
            tenant = Payer.tenant(load.name + random.nextInt(load.tenants));
            lane = load.lanes.get(place);
            reservation = leader.pools.open(tenant);
        }

        @Override
        public void proceed(long waitedNanos) {
            proposedAt = now;
            leader.queue.place(lane, set.voters);
            account = leader.queue.proposed(tenant, lane, BYTES);
            set.freeAt = Math.max(set.freeAt, now * CAPACITY);
            commitsAt = set.commitsAt.applyAsLong(set.freeAt++ / CAPACITY);
            set.pipe.add(this);
        }

        @Override
        public void refuse(Reply.Failure refusal) {
            load.refused++;
            reservation.close();
        }

        void commit() {
            leader.queue.committed(account, lane, BYTES, (now - proposedAt) * MILLI);
            reservation.close();
            load.times.add(now - arrivedAt);
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final ArrayDeque<Runnable> later = new ArrayDeque<>();
    private final ReplicaSet usual = new ReplicaSet(1, 2, 3);
    private final ReplicaSet other = new ReplicaSet(1, 4, 5);
    private final Load busy = new Load("busy", 1);
    private final Load light = new Load("light", 40);
    private long now;
    private long roundTrip;
    private List<Leader> leaders = List.of(new Leader());

    private LongUnaryOperator slowness(String kind, int millis) {
        roundTrip = kind.startsWith("disk") ? 0 : millis;
        return switch (kind) {
            case "link" -> at -> at + millis;
            // A lost packet holds up all that follows it for one more round trip.
            case "lossy" -> at -> at + (at % 97 == 0 ? 2L * millis : millis);
            case "disks in step" -> at -> (at / millis + 2) * millis;
            // Five disks sync without a break, each at its own pace, and the third to hold an append commits it.
            default -> at -> LongStream.range(0, 5).map(disk -> millis * (100 + disk))
                    .map(sync -> (at * 100 / sync + 2) * sync / 100).sorted().skip(2).findFirst().orElseThrow();
        };
    }

    private void offer(Load load, ReplicaSet set, double perMilli) {
        for (double at = random.nextExponential(); at < perMilli; at += random.nextExponential()) {
            Append append = new Append(load, set);
            Reply.Failure refusal = append.leader.admission.admit(append.tenant, append.lane, append.reservation, BYTES,
                    now * MILLI);
            if (refusal == null) {
                append.leader.queue.submit(append.tenant, append.lane, BYTES, append);
            } else {
                append.refuse(refusal);
            }
        }
    }

    /** Only the times of this run are kept. */
    private void run(int millis, double busyRate, double lightRate, ReplicaSet lightSet) {
        busy.times.clear();
        light.times.clear();
        for (int i = 0; i < millis; i++) {
            now++;
            for (ReplicaSet set : List.of(usual, other)) {
                while (!set.pipe.isEmpty() && set.pipe.peek().commitsAt <= now) {
                    set.pipe.remove().commit();
                }
            }
            offer(busy, usual, busyRate);
            offer(light, lightSet, lightRate);
            while (!later.isEmpty()) {
                later.remove().run();
            }
            if (now % 50 == 0) {
                leaders.forEach(leader -> leader.admission.tick(now * MILLI));
            }
            if (now % 1000 == 0) {
                leaders.forEach(leader -> leader.queue.eachSecond());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"disk, 10, 1.2", "disk, 20, 1.2", "disk, 60, 1.2", "link, 70, 1.2", "lossy, 70, 1.2", "link, 200, 1.2",
            "disks in step, 10, 1.2", "disks in step, 60, 1.2", "disks in step, 20, 9", "disk, 10, 15", "disk, 20, 15",
            "disk, 60, 9", "link, 70, 15", "lossy, 70, 8"})
    void aBusyTenantIsServedBesideLightOnesWhenCommitsBecomeSlow(String kind, int millis, double rate) {
        run(2000, rate, 0.02, usual);
        usual.commitsAt = slowness(kind, millis);
        run(15_000, rate, 0.02, usual);
        run(15_000, rate, 0.02, usual);
        assertEquals(0, busy.refused + light.refused);
        assertTrue(busy.percentile(99) <= (kind.equals("link") ? millis : 2 * millis) + 10, busy::toString);
    }

    @Test
    void aFarSetIsNotJudgedByANearOne() {
        usual.commitsAt = slowness("link", 70);
        run(5000, 1.2, 0.005, other);
        run(10_000, 1.2, 0.005, other);
        assertEquals(0, busy.refused);
        assertTrue(busy.percentile(99) <= 80, busy::toString);
    }

    /** The flood has the nodes to itself at first, and later meets a slow spell. Neither may make its queue the norm. */
    @ParameterizedTest
    @CsvSource({"link, 2, 1", "link, 2, 5", "link, 30, 1", "link, 70, 5", "disk, 10, 1", "disk, 20, 5"})
    void aFloodGetsTheRestAndKeepsOnlyAShortQueue(String kind, int millis, int leaderCount) {
        leaders = Stream.generate(Leader::new).limit(leaderCount).toList();
        usual.commitsAt = slowness(kind, millis);
        run(3000, 40, 0, usual);
        run(3000, 40, 1, usual);
        usual.commitsAt = slowness(kind, millis + 50);
        run(800, 40, 1, usual);
        usual.commitsAt = slowness(kind, millis);
        run(10_000, 40, 1, usual);
        run(30_000, 40, 1, usual);
        long unqueued = kind.equals("link") ? millis : 2 * millis;
        assertEquals(0, light.refused);
        assertTrue(light.percentile(50) <= unqueued * 5 / 4 + 7, light::toString);
        assertTrue(light.percentile(99) <= (kind.equals("link") ? 1.6 : 4) * millis + 10, light::toString);
        assertTrue(busy.times.size() > 30_000 * (CAPACITY - 1) * (kind.equals("link") ? 0.95 : 0.8), busy::toString);
    }
}
