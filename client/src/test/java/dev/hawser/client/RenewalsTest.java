package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RenewalsTest {
    private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    private long millis;

    /** All the nodes ask at once. */
    @ParameterizedTest
    @CsvSource({"450, 0, 1500, 2000", "450, 10, 11000, 12100", "450, 200, 0, 12500", "5, 10, 0, 200"})
    void aThreadThatRunsLateSpreadsItsHandshakesOverTheTimeThatNodesWait(int nodes, int lateness, int soonest,
            int latest) {
        Renewals renewals = new Renewals((Io) Proxy.newProxyInstance(getClass().getClassLoader(),
                new Class<?>[]{Io.class}, (self, method, arguments) -> {
                    if (method.getName().equals("schedule")) {
                        timers.add(() -> millis += (int) arguments[1] + (long) lateness);
                        timers.add((Runnable) arguments[0]);
                    }
                    return millis * 1_000_000;
                }));
        List<Long> starts = new ArrayList<>();
        IntStream.range(0, nodes).forEach(node -> renewals.add(() -> starts.add(millis)));
        while (!timers.isEmpty()) {
            timers.remove().run();
        }
        assertEquals(nodes, starts.size());
        assertEquals(0, starts.get(0));
        long last = starts.get(nodes - 1);
        assertTrue(last >= soonest && last <= latest, "the last began after " + last + " ms");
    }
}
