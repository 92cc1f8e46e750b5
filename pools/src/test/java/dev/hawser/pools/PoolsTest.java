package dev.hawser.pools;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PoolsTest {
    private static final int MIB = 1 << 20;
    private static final Payer HOG = Payer.tenant("hog");

    private final Pools pools = new Pools(resource -> resource == Resource.BYTES ? 128 * MIB : 1600);

    @Test
    void eachPayerGetsThreeQuartersOfWhatTheOthersLeave() {
        assertEquals(List.of(1125, 281, 70),
                IntStream.range(0, 3).mapToObj(i -> fill(Payer.tenant("t" + i), Resource.STREAMS, 1)).toList());
    }

    @Test
    void operatorsKeepAReserveHoweverManyTenantsAsk() {
        IntStream.range(0, 2000).forEach(i -> fill(Payer.tenant("t" + i), Resource.CALLS, 1));
        assertEquals(1500, pools.get(Resource.CALLS).used());
        assertEquals(75, fill(Payer.OPERATORS, Resource.CALLS, 1));
    }

    @Test
    void smallRequestsGoOnWhileLargeOnesAreRefused() {
        assertEquals(84, fill(HOG, Resource.BYTES, MIB));
        assertEquals(6 * 1024, fill(HOG, Resource.BYTES, 1024));
    }

    @Test
    void aTenantGainsNoLargeRequestsByAlsoPosingAsAStranger() {
        fill(HOG, Resource.BYTES, MIB);
        assertEquals(0, fill(Payer.STRANGERS, Resource.BYTES, MIB));
    }

    @Test
    void aRequestLargerThanThePoolRunsAlone() {
        assertEquals(1, fill(HOG, Resource.BYTES, 1024 * MIB));
    }

    @Test
    void onlyAPayerThatHasFilledItsOwnShareIsOutOfMemoryAndOnlyUntilItGivesBack() {
        Reservation first = pools.open(HOG);
        assertTrue(first.add(Resource.BYTES, 2 * MIB));
        fill(HOG, Resource.BYTES, MIB);
        Reservation neighbour = pools.open(Payer.tenant("neighbour"));
        assertTrue(neighbour.add(Resource.BYTES, 1024) && !neighbour.add(Resource.BYTES, 50 * MIB));
        assertEquals(List.of(true, false), List.of(first.isPayerOutOfMemory(), neighbour.isPayerOutOfMemory()));
        first.close();
        assertFalse(pools.open(HOG).isPayerOutOfMemory());
    }

    @Test
    void aClosedReservationTakesNothing() {
        Reservation reservation = pools.open(HOG);
        assertTrue(reservation.add(Resource.BYTES, MIB));
        reservation.close();
        assertFalse(reservation.add(Resource.BYTES, 1));
        assertEquals(0, pools.get(Resource.BYTES).used());
    }

    @Test
    void manyThreadsNeverOverdrawAPoolAndLeaveNothingBehind() {
        Pool pool = pools.get(Resource.READS);
        IntStream.range(0, 200_000).parallel().forEach(i -> {
            try (Reservation reservation = pools.open(Payer.tenant("t" + i % 3))) {
                reservation.add(Resource.READS, ThreadLocalRandom.current().nextInt(900));
                reservation.resize(Resource.READS, ThreadLocalRandom.current().nextInt(900));
                assertTrue(pool.used() <= 1500);
            }
        });
        assertEquals(List.of(0L, 0L), List.of(pool.used(), pool.largestHolding()));
    }

    /** How many such reservations the payer gets. */
    private int fill(Payer payer, Resource resource, long each) {
        int count = 0;
        while (pools.open(payer).add(resource, each)) {
            count++;
        }
        return count;
    }
}
