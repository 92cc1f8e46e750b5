package dev.hawser.directory.accounts;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyedTableTest {
    private int keysRead;

    @Test
    void aPartOfTheListCostsOnlyItsOwnValuesAndShowsTheirLatest() {
        KeyedTable<Integer, Map.Entry<Integer, String>> table = new KeyedTable<>(entry -> {
            keysRead++;
            return entry.getKey();
        });
        for (int key = 100_000; key > 0; key--) {
            table.put(Map.entry(key, "first"));
        }
        table.put(Map.entry(50_000, "second"));

        keysRead = 0;
        assertEquals(List.of(Map.entry(50_001, "first"), Map.entry(50_000, "second"), Map.entry(49_999, "first")),
                List.copyOf(table.values().subList(49_999, 50_002)));
        assertTrue(keysRead <= 6, keysRead + " keys were read");
        assertEquals(100_000, table.values().size());
    }
}
