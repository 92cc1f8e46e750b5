package dev.hawser.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandshakeBudgetTest {
    private final HandshakeBudget budget = new HandshakeBudget();
    private final List<Caller> evicted = new ArrayList<>();

    @Test
    void failedHandshakesUseUpTheRateAndTimeRestoresIt() {
        assertEquals(64 + HandshakeBudget.BURST, IntStream.range(0, 1000).filter(i -> fail(1, 0)).count());
        assertEquals(50, IntStream.range(0, 1000).filter(i -> fail(1, TimeUnit.SECONDS.toNanos(1))).count());
    }

    @Test
    void hostsThatFloodShutOutNoNewcomerThatCallsSeldom() {
        for (long millis = 0; millis < 60_000; millis += 10) {
            long now = TimeUnit.MILLISECONDS.toNanos(millis);
            IntStream.rangeClosed(1, 12).filter(host -> !budget.isSpent(new Caller(host).source(), now))
                    .forEach(host -> fail(host, now));
            // For their first 64 tries they pass for callers.
            assertTrue(millis < 1000 || millis % 250 != 0 || fail(100, now), "at " + millis + " ms");
        }
        assertTrue(IntStream.range(0, 64).allMatch(i -> fail(101, TimeUnit.MINUTES.toNanos(1))));
    }

    @ParameterizedTest
    @CsvSource({"25, 250", "100, 1000", "500, 5000"})
    void hostsThatEachTrySlowlyShutOutNoNewcomer(int hosts, int periodMillis) {
        for (int millis = 0; millis < 60_000; millis += periodMillis / hosts) {
            long now = TimeUnit.MILLISECONDS.toNanos(millis);
            fail(1 + millis % periodMillis * hosts / periodMillis, now);
            assertTrue(millis < 20_000 || millis % 500 != 0 || fail(10_000 + millis / 500, now),
                    "at " + millis + " ms");
        }
    }

    @Test
    void aNewcomersPoolLeavesAFloodsQueueAtItsFirstSuccess() {
        IntStream.range(0, 1000).forEach(i -> fail(1, 0));
        List<Caller> pool = IntStream.range(0, 200).mapToObj(i -> new Caller(2)).toList();
        pool.forEach(caller -> budget.reserve(caller, 0, TimeUnit.SECONDS.toNanos(4)));
        assertTrue(budget.waitNanos(pool.get(199), 0) > 0);
        budget.start(pool.get(0));
        budget.succeeded(pool.get(0));
        assertEquals(0, budget.waitNanos(pool.get(199), 0));
    }

    @Test
    void strangersTogetherHaveABoundHoweverManyTheyAre() {
        assertEquals(HandshakeBudget.BURST, IntStream.range(0, 1000).filter(i -> fail(1 + i, 0)).count());
        assertEquals(HandshakeBudget.BURST, IntStream.range(0, 100_000).filter(i -> fail(1 + i % 1000, 0)).count());
    }

    @Test
    void aKnownHostsBurstGetsItsTurnsAsThoseBeforeSucceed() {
        assertTrue(succeed(1));
        List<Caller> burst = IntStream.range(0, 2000).mapToObj(i -> new Caller(1)).toList();
        burst.forEach(caller -> assertTrue(budget.reserve(caller, 0, TimeUnit.SECONDS.toNanos(4)) >= 0));
        assertTrue(budget.waitNanos(burst.get(HandshakeBudget.BURST), 0) > 0);
        for (Caller caller : burst) {
            assertEquals(0, budget.waitNanos(caller, 0));
            budget.start(caller);
            budget.succeeded(caller);
        }
    }

    @Test
    void thoseWhoWillWaitGetTurnsAtTheRateUntilTheirPatienceEnds() {
        IntStream.range(0, 64 + HandshakeBudget.BURST).forEach(i -> fail(1, 0));
        long patience = TimeUnit.MILLISECONDS.toNanos(60);
        assertEquals(List.of(20_000_000L, 40_000_000L, 60_000_000L, HandshakeBudget.REFUSED),
                IntStream.range(0, 4).mapToObj(i -> budget.reserve(new Caller(1), 0, patience)).toList());
    }

    @Test
    void successfulHandshakesCostATenth() {
        assertTrue(succeed(1));
        assertEquals(10 * HandshakeBudget.BURST - 9, IntStream.range(0, 5000).filter(i -> succeed(1)).count());
    }

    @Test
    void aFloodFromOtherHostsLeavesAKnownHostItsOwnRate() {
        assertTrue(succeed(1));
        IntStream.range(0, 1000).forEach(i -> fail(2 + i % 200, 0));
        assertFalse(succeed(2));
        assertTrue(budget.isSpent(new Caller(2).source(), 0));
        assertFalse(budget.isSpent(new Caller(1).source(), 0));
        assertTrue(succeed(1));
    }

    @Test
    void silentConnectionsEvictOnlyEachOtherOldestFirst() {
        Caller shaking = arrive(1);
        assertTrue(budget.begin(shaking, 0));
        List<Caller> silent = IntStream.range(0, HandshakeBudget.MAX_WAITING + 3).mapToObj(i -> arrive(1)).toList();
        assertEquals(silent.subList(0, 3), evicted);
    }

    private boolean fail(int host, long now) {
        Caller caller = arrive(host);
        boolean begun = budget.begin(caller, now);
        budget.left(caller);
        return begun;
    }

    private boolean succeed(int host) {
        Caller caller = arrive(host);
        return budget.begin(caller, 0) && budget.succeeded(caller) == 0;
    }

    private Caller arrive(int host) {
        Caller caller = new Caller(host);
        budget.arrived(caller);
        return caller;
    }

    /** Only a value: no socket is opened. */
    private final class Caller implements HandshakeBudget.Waiter {
        private final int host;

        Caller(int host) {
            this.host = host;
        }

        @Override
        public InetAddress source() {
            return Addresses.resolve("127.0." + host / 256 + "." + host % 256 + ":1").getAddress();
        }

        @Override
        public void refuse(Refusal refusal) {
            assertEquals(Refusal.TOO_MANY_CONNECTIONS, refusal);
            evicted.add(this);
        }
    }
}
