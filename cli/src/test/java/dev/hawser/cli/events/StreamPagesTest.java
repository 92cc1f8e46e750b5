package dev.hawser.cli.events;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.ReadOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamPagesTest {
    private static final int HEAD = 20_000;

    @ParameterizedTest
    @CsvSource({"false, 0, 99999, 1, 20000", "false, 700, 5555, 700, 5555", "true, 0, 99999, 20000, 20000",
            "true, 30000, 4001, 20000, 4001", "true, 9000, 9000, 9000, 9000", "false, 20001, 5, 0, 0"})
    void pagesThatEndEarlyLeaveNoGapOrRepeat(boolean backward, long from, long limit, long first, long count) {
        Random random = new Random(from);
        StreamPages pages = new StreamPages(options -> CompletableFuture.completedFuture(page(options, random)),
                (backward ? ReadOptions.backward() : ReadOptions.forward()).withFrom(from), limit);
        List<Long> versions = new ArrayList<>();
        while (pages.hasNext()) {
            pages.next().events().forEach(event -> versions.add(event.version()));
        }
        assertEquals(LongStream.range(0, count).mapToObj(i -> backward ? first - i : first + i).toList(), versions);
    }

    private static Reply.Page page(ReadOptions options, Random random) {
        int step = options.descending() ? -1 : 1;
        long version = step < 0
                ? Math.min(HEAD, options.from() == 0 ? HEAD : options.from())
                : Math.max(1, options.from());
        int room = Math.min(options.limit(), 1 + random.nextInt(1500));
        Event event = Event.binary("e", "", new byte[random.nextInt(8000)]);
        List<StoredEvent> events = new ArrayList<>();
        for (; version >= 1 && version <= HEAD && events.size() < room; version += step) {
            events.add(new StoredEvent("t", "s", version, version, 0, event));
        }
        return new Reply.Page(events, version > HEAD ? 0 : version, HEAD, "token", 1);
    }
}
