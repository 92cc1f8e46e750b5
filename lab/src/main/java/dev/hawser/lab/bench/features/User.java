package dev.hawser.lab.bench.features;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Group;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Uses the features through one interface, as its manual describes them. A refusal is an exception. */
interface User {
    /** Events as they arrived. Decoding is the caller's work, so it waits until the clock has stopped. */
    interface Delivery {
        List<StoredEvent> decode() throws IOException;
    }

    interface Subscription extends AutoCloseable {
        /** Waits for the next {@code count} events. */
        Delivery take(int count) throws IOException;

        @Override
        void close() throws IOException;
    }

    String name();

    Reply.Appended append(String tenant, String stream, long expectedVersion, Event event)
            throws IOException, InterruptedException;

    Delivery newest(String tenant, String stream, String token) throws IOException, InterruptedException;

    Delivery scan(String tenant, String stream) throws IOException, InterruptedException;

    /** All that the feed holds after the cursor, in pages. */
    Delivery feed(FeedScope scope, @Nullable String cursor) throws IOException, InterruptedException;

    /** The cursor after all that the feed holds. */
    String end(FeedScope scope) throws IOException, InterruptedException;

    /** Joins the group, handles this many events, saves and leaves. */
    Delivery work(Group group, int count) throws IOException, InterruptedException;

    Subscription follow(String tenant) throws IOException, InterruptedException;

    /** Follows a tenant from its start for this many events. */
    default Delivery catchUp(String tenant, int count) throws IOException, InterruptedException {
        try (Subscription feed = follow(tenant)) {
            return feed.take(count);
        }
    }

    /** Loads a position that is kept in {@code tenant}, reads one event from there, and saves it again. */
    Delivery step(FeedScope scope, String tenant, String position) throws IOException, InterruptedException;

    byte[] receipt(String tenant, String stream, long version) throws IOException, InterruptedException;
}
