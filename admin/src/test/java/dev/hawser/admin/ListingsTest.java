package dev.hawser.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.wire.WireReader;
import java.util.AbstractList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListingsTest {
    private int size = 400_000;
    private int visits;
    private int pages;

    private final List<String> names = new AbstractList<>() {
        @Override
        public String get(int place) {
            visits++;
            return "tenant-" + place;
        }

        @Override
        public int size() {
            return size;
        }
    };

    @Test
    void eachItemIsVisitedOnceThoughTheListGrowsBetweenPages() {
        List<String> fetched = Listings.fetch(request -> {
            size += ++pages < 10 ? 1000 : 0;
            byte[] page = Listings.page(request, names, (name, out) -> out.string(name));
            assertTrue(page.length < Listings.PAGE_BYTES + 32, "a page of " + page.length + " bytes");
            return page;
        }, WireReader::string);

        assertEquals(IntStream.range(0, 409_000).mapToObj(place -> "tenant-" + place).toList(), fetched);
        assertEquals(409_000, visits);
    }
}
