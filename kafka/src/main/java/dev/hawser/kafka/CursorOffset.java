package dev.hawser.kafka;

import dev.hawser.client.feed.FeedBatch;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;

/**
 * Connect's offset for one event: the cursor just after it. Every record needs one, but Connect reads only those that it
 * commits. So the cursor, which can be 55 KB long, is made only when it is read.
 */
final class CursorOffset extends AbstractMap<String, String> {
    /** The same for every feed: a connector that is turned to another one has its cursor refused, and does not start over. */
    static final Map<String, String> PARTITION = Map.of("feed", "hawser");
    static final String KEY = "cursor";
    /** See {@link CopiedHistory}. It is left out while it is the original. */
    static final String HISTORY = "history";

    private final FeedBatch batch;
    private final int position;
    private final String history;

    CursorOffset(FeedBatch batch, int position, String history) {
        this.history = history;
        this.batch = batch;
        this.position = position;
    }

    String tenant() {
        return batch.events().get(position).tenant();
    }

    @Override
    public Set<Map.Entry<String, String>> entrySet() {
        Map.Entry<String, String> cursor = Map.entry(KEY, batch.cursorAfter(position));
        return history.equals(Histories.ORIGINAL) ? Set.of(cursor) : Set.of(cursor, Map.entry(HISTORY, history));
    }
}
