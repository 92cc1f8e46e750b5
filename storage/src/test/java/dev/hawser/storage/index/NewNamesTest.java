package dev.hawser.storage.index;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import dev.hawser.protocol.ids.Id128;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NewNamesTest {
    private static final int ROWS = 1 << 16;

    private final NewNames names = new NewNames(new Keys(7, -1), ROWS);

    /** The strides give rising, falling and scattered names. */
    @ParameterizedTest
    @CsvSource({"1, 1", "1, -1", "1, 20011", "4096, 20011"})
    void eachTenantGetsItsOwnNamesInOrder(int tenants, int stride) {
        for (int i = 0; i < ROWS; i++) {
            int number = Math.floorMod(i * stride, ROWS);
            add(number % tenants, number);
            if (i % 1000 == 0) {
                assertEquals(List.of(name(number)), list(number % tenants, name(number), 1));
            }
        }
        for (int tenant = 0; tenant < tenants; tenant++) {
            assertEquals(
                    IntStream.iterate(tenant, n -> n < ROWS, n -> n + tenants).mapToObj(NewNamesTest::name).toList(),
                    list(tenant, "", ROWS + 1));
        }
        assertEquals(List.of(), list(tenants, "", 1));
    }

    /** The node would stand still while the collector copied them. */
    @Test
    void theFirstListingMakesNoObjectForEachName() {
        IntStream.range(0, ROWS).forEach(number -> add(number % 100, number));
        // Loads the classes.
        NameScan.names(List.of(new NewNames(new Keys(7, -1), 1)), 1, new Id128(0, 0), new byte[0], 1);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        List<String> first = list(5, "", 1);
        long bytes = threads.getCurrentThreadAllocatedBytes() - before;
        assertEquals(List.of(name(5)), first);
        assertTrue(bytes < 32L * ROWS, bytes + " bytes");
    }

    private void add(int tenant, int number) {
        names.add(1, number, NameRows.row(new Id128(tenant, 0), 1, name(number).getBytes(StandardCharsets.UTF_8), 0),
                0);
    }

    private List<String> list(int tenant, String from, int limit) {
        return NameScan.names(List.of(names), 1, new Id128(tenant, 0), from.getBytes(StandardCharsets.UTF_8), limit);
    }

    private static String name(int number) {
        return Integer.toString(1_000_000 + number);
    }
}
