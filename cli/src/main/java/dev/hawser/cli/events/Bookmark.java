package dev.hawser.cli.events;

import dev.hawser.api.Reply;
import dev.hawser.client.feed.FeedBatch;
import org.jspecify.annotations.Nullable;

/** Keeps how far {@code read} has come, in a position of its own or of a group. */
interface Bookmark {
    /** The batch has left the process, up to and including this event. */
    void delivered(FeedBatch batch, int event);

    /** The events before this cursor have left the process. */
    default void delivered(String cursor) {}

    /** Moves the saving on, and never waits. */
    default void proceed() {}

    /** Why the last save failed, if it did. */
    Reply.@Nullable Failure trouble();

    /** Saves all that was delivered, or throws. Only the first call does anything. */
    void finish();
}
