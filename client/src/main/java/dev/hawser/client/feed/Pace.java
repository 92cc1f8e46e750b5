package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a slow handler from being taken for a dead one. Batches are sized by how long the last one took. If one event
 * takes longer than the patience, every worker that gets it is replaced before it can save. So one that was replaced asks
 * for twice the time that it needed, until the group has saved past that batch's oldest event.
 */
final class Pace {
    private static final int FIRST_BATCH = 16;
    /** A batch is sized to take this part of the patience. */
    private static final int PATIENCE_PARTS = 5;

    /** An entry of one of the feed's shards. */
    record Mark(int slot, long index) {}

    /**
     * @param oldest the oldest event of the last batch, or while {@code stuck}, of the batch that was lost
     * @param neededMillis the patience that the worker asks for, if that is more than its group's
     */
    record Delay(Mark oldest, long neededMillis, boolean stuck) {}

    private final Group group;
    private int batchSize = FIRST_BATCH;
    private long tookMillis;
    private @Nullable Delay delay;

    Pace(Group group) {
        this.group = group;
    }

    void resume(int size, @Nullable Delay known) {
        batchSize = Math.max(1, size);
        delay = known;
    }

    int batchSize() {
        return batchSize;
    }

    @Nullable
    Delay delay() {
        return delay;
    }

    int patienceMillis() {
        long needed = delay == null ? 0 : Math.min(delay.neededMillis, Group.MOST_PATIENCE.toMillis());
        return (int) Math.max(group.patience().toMillis(), needed);
    }

    void handedOut(FeedBatch batch) {
        if (!batch.events().isEmpty() && (delay == null || !delay.stuck)) {
            delay = new Delay(batch.oldest(), delay == null ? 0 : delay.neededMillis, false);
        }
    }

    void handled(int events, long millis) {
        if (events > 0) {
            long aim = group.patience().toMillis() / PATIENCE_PARTS;
            tookMillis = Math.max(1, millis);
            // A handler may take as long for one event as for many, which only a larger batch can show.
            long least = tookMillis <= 2 * aim ? events + 1L : 1;
            batchSize = (int) Math.min(group.limit(), Math.max(least, events * aim / tookMillis));
        }
    }

    void idle() {
        tookMillis = 0;
    }

    /** Others have taken over before the last batch was saved. */
    void replaced() {
        batchSize = 1;
        if (delay != null) {
            delay = new Delay(delay.oldest, Math.max(delay.neededMillis, 2 * tookMillis), true);
        }
        // That time may have been a pause, which must not count once the group has got past the batch.
        tookMillis = 0;
    }

    /** The group has begun anew, so its old places say nothing. */
    void forget() {
        delay = null;
    }

    /** Once the group is past the lost batch, the worker keeps only as much patience as its batches still need. */
    void review(Cursor saved) {
        if (delay != null && (!delay.stuck || saved.place(delay.oldest.slot).after() >= delay.oldest.index)) {
            delay = new Delay(delay.oldest, Math.min(delay.neededMillis, 2 * tookMillis), false);
        }
    }
}
