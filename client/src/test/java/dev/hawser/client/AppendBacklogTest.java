package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection to a node that reads and acknowledges a fixed number of appends a millisecond, in order. */
class AppendBacklogTest {
    private static final long MILLI = 1_000_000;

    private record Sent(String tenant, long at) {}

    private final AppendBacklog backlog = new AppendBacklog(0);
    private final ArrayDeque<Sent> sent = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private Supplier<String> tenants = () -> "t" + random.nextInt(5000);
    private long longestWait;
    private long now;
    private long delay;
    private int served;
    private int refused;

    private void run(int millis, int offered, int capacity) {
        for (int i = 0; i < millis; i++) {
            now += MILLI;
            for (int n = 0; n < capacity && !sent.isEmpty() && now - sent.peek().at() >= delay; n++) {
                Sent append = sent.remove();
                backlog.remove(append.tenant());
                backlog.acknowledged(append.tenant(), append.at(), now);
                longestWait = Math.max(longestWait, now - append.at());
                served++;
            }
            for (int n = 0; n < offered; n++) {
                refused += offer(tenants.get()) ? 0 : 1;
            }
        }
    }

    private boolean offer(String tenant) {
        boolean admitted = backlog.admits(tenant, now);
        if (admitted) {
            backlog.add(tenant);
            sent.add(new Sent(tenant, now));
        }
        return admitted;
    }

    @Test
    void aPauseABurstOrASlowSpellRefusesNothing() {
        run(1000, 4, 5);
        run(3000, 4, 0);
        run(13_000, 4, 5);
        run(1, 15_000, 5);
        run(16_000, 4, 5);
        run(3000, 4, 3);
        run(4000, 4, 5);
        assertEquals(0, refused);
    }

    @Test
    void aFailoverInWhichAFewShardsGoOnRefusesNothing() {
        run(1000, 20, 40);
        run(4000, 20, 1);
        run(5000, 20, 40);
        assertEquals(0, refused);
    }

    @Test
    void aNodeThatStaysFarSlowerIsShed() {
        run(1000, 20, 40);
        run(8000, 20, 2);
        assertTrue(refused > 0);
    }

    @Test
    void overloadIsRefusedWhileTheNodeStaysBusyAndLeavesNothingBehind() {
        run(10_000, 10, 5);
        assertTrue(served > 10_000 * 5 * 0.99, "served " + served);
        assertTrue(sent.size() <= 300 * 5, sent.size() + " wait");
        assertTrue(longestWait < 3000 * MILLI, "waited " + longestWait);
        int before = refused;
        run(1500, 2, 5);
        assertEquals(2, sent.size());
        run(1, 5000, 5);
        assertEquals(before, refused);
    }

    @ParameterizedTest
    @CsvSource({"600, 0", "60000, 0", "600, 1"})
    void aBurstAfterHalfASecondOfCalmIsLetIn(int calmMillis, int offered) {
        run(10_250, 10, 5);
        int before = refused;
        run(calmMillis, offered, 5);
        run(1, 5000, 5);
        assertEquals(0, refused - before);
    }

    /** The batches take three quarters of the node's time. */
    @Test
    void refusedBatchesDoNotKeepAnIdleNodeShed() {
        run(10_000, 10, 5);
        int before = refused;
        for (int batch = 0; batch < 20; batch++) {
            run(399, 0, 5);
            run(1, 1500, 5);
        }
        assertEquals(0, refused - before);
    }

    /** Light tenants have kept the line at 300 ms. */
    @Test
    void underZipfsLawRefusalsEndOnceTheLineIsShort() {
        tenants = () -> "t" + (int) Math.pow(40_000, random.nextDouble());
        run(10_000, 10, 5);
        for (int i = 0; i < 200 && sent.size() >= 200 * 5; i++) {
            run(1, 2, 5);
        }
        int before = refused;
        run(5000, 2, 5);
        assertEquals(0, refused - before);
    }

    @Test
    void appendsThatTheNodeHoldsBackDoNotCloseTheConnectionToOthers() {
        run(8000, 10, 5);
        for (int held = 0; held < 5000; held++) {
            backlog.add("held");
        }
        int before = served;
        longestWait = 0;
        run(3000, 10, 5);
        assertTrue(served - before > 3000 * 5 * 0.95, "served " + (served - before));
        assertTrue(longestWait <= 300 * MILLI, "waited " + longestWait);
        assertFalse(backlog.admits("held", now));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 12, 5000})
    void appendsThatWaitForTheArchiveGetNoOtherRefused(int tenantCount) {
        tenants = () -> "t" + random.nextInt(tenantCount);
        ArrayDeque<String> held = new ArrayDeque<>();
        for (int i = 0; i < 25_000; i++) {
            run(1, 1, 5);
            String tenant = tenants.get();
            assertTrue(backlog.admits(tenant, now), "refused after " + i + " ms");
            backlog.add(tenant);
            held.add(tenant);
            if (held.size() > 10_000) {
                backlog.remove(held.remove());
            }
        }
        assertEquals(0, refused);
    }

    @Test
    void aFewHeavyTenantsShareOneShortLine() {
        tenants = () -> "t" + random.nextInt(4);
        run(10_000, 10, 5);
        assertTrue(served > 10_000 * 5 * 0.99, "served " + served);
        assertTrue(sent.size() <= 200 * 5, sent.size() + " wait");
    }

    @Test
    void manyLightTenantsAreServedWhileHeavyOnesAreRefused() {
        tenants = () -> "t" + random.nextInt(20);
        run(8000, 10, 5);
        for (int i = 0; i < 9000; i += 3) {
            run(1, 7, 5);
            assertTrue(offer("light" + i) && offer("light" + (i + 1)) && offer("light" + (i + 2)));
            assertTrue(sent.size() <= 300 * 5, sent.size() + " wait");
        }
    }

    @Test
    void theLightestTenantsAreServedUnderZipfsLaw() {
        tenants = () -> "t" + (int) Math.pow(40_000, random.nextDouble());
        run(8000, 10, 5);
        for (int i = 0; i < 300; i++) {
            run(10, 10, 5);
            assertTrue(offer("light" + i));
        }
    }

    /** At 1.3 times its capacity, under Zipf's law. */
    @Test
    void whereTenantsTakeTurnsTheLightAreServedAndTheHeavyAreSeenThrough() {
        Map<String, ArrayDeque<Long>> turns = new LinkedHashMap<>();
        for (; now < 30_000 * MILLI; now += MILLI) {
            for (int n = 0; n < 5 && !turns.isEmpty(); n++) {
                String tenant = turns.keySet().iterator().next();
                ArrayDeque<Long> own = turns.remove(tenant);
                long at = own.remove();
                longestWait = Math.max(longestWait, now - at);
                backlog.acknowledged(tenant, at, now);
                backlog.remove(tenant);
                if (!own.isEmpty()) {
                    turns.put(tenant, own);
                }
            }
            for (int n = 0; n < 6 + now / MILLI % 2; n++) {
                int rank = (int) Math.pow(40_000, random.nextDouble());
                String tenant = "t" + rank;
                if (backlog.admits(tenant, now)) {
                    backlog.add(tenant);
                    turns.computeIfAbsent(tenant, same -> new ArrayDeque<>()).add(now);
                } else {
                    assertTrue(rank < 20_000 || now < 15_000 * MILLI || turns.containsKey(tenant), tenant);
                }
            }
        }
        assertTrue(longestWait < 10_000 * MILLI, "waited " + longestWait);
        turns.values().forEach(waiting -> assertTrue(now - waiting.element() < 10_000 * MILLI));
    }

    @Test
    void aFlooderThatTheNodeHoldsBackIsRefusedAlone() {
        int held = 0;
        for (int i = 0; i < 10_000; i++) {
            for (int n = 0; n < 10 && backlog.admits("flooder", now); n++) {
                backlog.add("flooder");
                held++;
            }
            run(1, 4, 5);
        }
        assertEquals(0, refused);
        assertTrue(held <= 25_000, held + " were let in");
    }

    @Test
    void aLightTenantIsServedWhileHeavyOnesAreRefused() {
        tenants = () -> "t" + random.nextInt(20);
        run(6000, 10, 5);
        int before = refused;
        for (int i = 0; i < 10; i++) {
            assertTrue(offer("light"));
            run(400, 10, 5);
        }
        assertTrue(refused - before > 4000 * 5 * 0.9);
    }

    @ParameterizedTest
    @ValueSource(ints = {140, 250, 600})
    void anOverloadedNodeIsKeptBusyHoweverLongItsCommitsTake(int millis) {
        delay = millis * MILLI;
        run(10_000, 10, 5);
        int before = served;
        longestWait = 0;
        run(10_000, 10, 5);
        assertTrue(served - before > 10_000 * 5 * 0.99, "served " + (served - before));
        assertTrue(longestWait <= 4 * delay, "waited " + longestWait);
    }

    @Test
    void sheddingEndsOnAPathThatIsOnlyLong() {
        delay = 600 * MILLI;
        run(6000, 10, 5);
        assertTrue(refused > 0);
        run(20_000, 2, 5);
        int before = refused;
        run(5000, 2, 5);
        assertEquals(before, refused);
    }
}
