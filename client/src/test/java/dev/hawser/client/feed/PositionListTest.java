package dev.hawser.client.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamHead;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PositionListTest {
    private final FakeShards shards = new FakeShards(1);
    private final Positions positions = new Feeds(this::send, "key", "c", Runnable::run).positions("acme");

    private CompletableFuture<Reply> send(Request request) {
        if (request instanceof Request.Streams list) {
            return CompletableFuture.completedFuture(new Reply.Streams(
                    Stream.of("a", "b", "c").map(name -> Limits.POSITION_PREFIX + name)
                            .filter(name -> name.compareTo(list.after()) > 0).map(name -> new StreamHead(name, 1))
                            .toList(),
                    false));
        } else if (request instanceof Request.Read read) {
            Event save = Event.binary("id", Limits.POSITION_TYPE, "cursor".getBytes(StandardCharsets.US_ASCII));
            return CompletableFuture.completedFuture(
                    new Reply.Page(List.of(new StoredEvent("acme", read.stream(), 1, 1, 0, save)), 0, 1, "", 1));
        }
        return shards.send(request);
    }

    private static List<String> names(Positions.Page page) {
        return page.positions().stream().map(Positions.Status::name).toList();
    }

    @Test
    void aPageThatIsLateEndsWithWhatItHasAndTheNextGoesOn() {
        Positions.Page first = positions.list(null, 1000, () -> true);
        assertEquals(List.of("a"), names(first));
        assertEquals("a", first.next());

        Positions.Page rest = positions.list(first.next(), 1000);
        assertEquals(List.of("b", "c"), names(rest));
        assertNull(rest.next());
        assertNull(positions.list("b", 1000, () -> true).next());
    }
}
