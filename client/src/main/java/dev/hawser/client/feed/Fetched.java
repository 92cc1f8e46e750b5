package dev.hawser.client.feed;

import dev.hawser.api.Reply;
import dev.hawser.client.HawserException;

/** What is kept of a shard's answer. Its page is let go as it arrives, since a reader may wait long for the others. */
sealed interface Fetched permits Slice, Tally, Fetched.Refused {
    record Refused(Reply.Failure failure) implements Fetched {}

    /** Throws a refusal. */
    default <T extends Fetched> T expect(Class<T> type) {
        if (this instanceof Refused refused) {
            throw HawserException.of(refused.failure);
        }
        return type.cast(this);
    }
}
