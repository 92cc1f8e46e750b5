package dev.hawser.client;

import dev.hawser.api.Event;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import java.util.List;

/**
 * Copies of what a caller could change after its call has returned. A request is encoded later, on an I/O thread, and
 * again for each retry.
 */
final class Snapshots {
    private Snapshots() {}

    /** Other kinds of request hold only strings and numbers. */
    static Request of(Request request) {
        if (request instanceof Request.Append append) {
            return new Request.Append(append.key(), append.tenant(), append.stream(), append.expectedVersion(),
                    of(append.events()), append.guard());
        }
        if (request instanceof Request.Batch batch) {
            return new Request.Batch(batch.key(), batch.tenant(), batch.appends().stream().map(Snapshots::of).toList(),
                    batch.guard());
        }
        if (request instanceof Request.Atomic atomic) {
            return new Request.Atomic(atomic.key(), atomic.tenant(),
                    atomic.appends().stream().map(Snapshots::of).toList());
        }
        return request instanceof Request.Call call
                ? new Request.Call(call.key(), call.operation(), call.body().clone())
                : request;
    }

    private static StreamAppend of(StreamAppend append) {
        return new StreamAppend(append.stream(), append.expectedVersion(), of(append.events()));
    }

    private static List<Event> of(List<Event> given) {
        Event[] events = given.toArray(Event[]::new);
        for (int i = 0; i < events.length; i++) {
            events[i] = of(events[i]);
        }
        return List.of(events);
    }

    static Event of(Event event) {
        return new Event(event.id(), event.type(), event.data().clone(), event.json(),
                event.hasMetadata() ? event.metadata().clone() : event.metadata(), event.occurredAt());
    }
}
