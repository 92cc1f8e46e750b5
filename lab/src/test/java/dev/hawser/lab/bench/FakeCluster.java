package dev.hawser.lab.bench;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A correct cluster in a map, whose answers a test can tamper with. */
final class FakeCluster implements Driver {
    final Map<String, List<Event>> streams = new HashMap<>();
    BiFunction<Request, Supplier<Reply>, Reply> tamper = (_, honest) -> honest.get();

    @Override
    public void send(Request request, Consumer<Reply> onReply) {
        onReply.accept(tamper.apply(request, () -> switch (request) {
            case Request.Append append -> append(append);
            case Request.Batch batch -> new Reply.Batch(
                    IntStream.range(0, batch.appends().size()).mapToObj(place -> append(batch.item(place))).toList());
            case Request.Read read -> read(read);
            default -> throw new IllegalArgumentException("unexpected " + request);
        }));
    }

    private Reply append(Request.Append append) {
        List<Event> events = streams.computeIfAbsent(append.stream(), _ -> new ArrayList<>());
        int repeat = events.indexOf(append.events().getFirst()) + 1;
        if (repeat > 0) {
            return new Reply.Appended(repeat, "t" + repeat, 0);
        }
        if (append.expectedVersion() >= 0 && append.expectedVersion() != events.size()) {
            return new Reply.Failure(ErrorCode.VERSION_CONFLICT, "conflict", 0, events.size());
        }
        events.addAll(append.events());
        return new Reply.Appended(events.size(), "t" + events.size(), 1);
    }

    /** Forward pages hold at most seven events, so that scans take several. */
    private Reply read(Request.Read read) {
        List<Event> events = streams.getOrDefault(read.stream(), List.of());
        int from = read.backward() ? Math.max(events.size(), 1) : (int) read.from();
        int to = Math.min(events.size(), from + Math.min(read.limit(), 7) - 1);
        return new Reply.Page(IntStream.rangeClosed(from, to).mapToObj(
                version -> new StoredEvent(read.tenant(), read.stream(), version, version, 0, events.get(version - 1)))
                .toList(), to < events.size() ? to + 1 : 0, events.size(), "t", 1);
    }
}
