package dev.hawser.client;

import dev.hawser.api.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Which page of a stream to read.
 *
 * @param from the first version to return; 0 is the start, or the newest event when reading backward
 * @param token from an append or an earlier read, which this read then includes; without one the read is linearizable
 */
public record ReadOptions(long from, int limit, boolean descending, @Nullable String token) {
    private static final int DEFAULT_LIMIT = 100;

    /** Oldest first, from the start. */
    public static ReadOptions forward() {
        return new ReadOptions(0, DEFAULT_LIMIT, false, null);
    }

    /** Newest first, from the end. */
    public static ReadOptions backward() {
        return new ReadOptions(0, DEFAULT_LIMIT, true, null);
    }

    public ReadOptions withFrom(long version) {
        return new ReadOptions(version, limit, descending, token);
    }

    public ReadOptions withLimit(int events) {
        return new ReadOptions(from, events, descending, token);
    }

    public ReadOptions withToken(@Nullable String commitToken) {
        return new ReadOptions(from, limit, descending, commitToken);
    }

    /** The options for the page that follows {@code page}, or null if that was the last. */
    public @Nullable ReadOptions after(Reply.Page page) {
        return page.next() == 0 ? null : new ReadOptions(page.next(), limit, descending, page.token());
    }
}
