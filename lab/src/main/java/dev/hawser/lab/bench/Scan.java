package dev.hawser.lab.bench;

import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import org.jspecify.annotations.Nullable;

/** Reads one stream from its start, page by page, and checks that it is whole and holds only its own events. */
final class Scan {
    /** Given each event in order; returns what is wrong with it, or null. */
    interface Visitor {
        @Nullable
        String visit(int sequence, long version);
    }

    /** Given the last reply, and what was wrong, if anything. */
    interface Ending {
        void ended(Reply last, @Nullable String problem);
    }

    private final Driver driver;
    private final Streams streams;
    private final int stream;
    private final Visitor visitor;
    private final Ending ending;
    private long next = 1;

    Scan(Driver driver, Streams streams, int stream, Visitor visitor, Ending ending) {
        this.driver = driver;
        this.streams = streams;
        this.stream = stream;
        this.visitor = visitor;
        this.ending = ending;
    }

    void start(@Nullable String token) {
        driver.send(streams.read(stream, next, Limits.PAGE_EVENTS, false, token), this::received);
    }

    private void received(Reply reply) {
        if (!(reply instanceof Reply.Page page)) {
            ending.ended(reply, null);
            return;
        }
        String problem = check(page);
        if (problem != null || page.next() == 0) {
            ending.ended(page, problem);
        } else {
            start(page.token());
        }
    }

    private @Nullable String check(Reply.Page page) {
        for (StoredEvent stored : page.events()) {
            int sequence = streams.payloads().sequenceOf(stream, stored.event());
            if (stored.version() != next || sequence == 0) {
                return "version " + next + " is missing, or is not an event that was written";
            }
            String problem = visitor.visit(sequence, next++);
            if (problem != null) {
                return problem;
            }
        }
        boolean joins = page.next() == 0 ? page.head() == next - 1 : page.next() == next && !page.events().isEmpty();
        return joins
                ? null
                : "a page ends at version " + (next - 1) + " of " + page.head() + " and leads to " + page.next();
    }
}
