package dev.hawser.consensus;

import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import java.util.List;

/** What one read of the store gives for a member that is behind: consecutive entries of one shard. */
public record Slice(List<SealedBatch> parts) {
    public static final Slice NONE = new Slice(List.of());

    public boolean isEmpty() {
        return parts.isEmpty();
    }

    public long bytes() {
        return parts.stream().mapToLong(SealedBatch::weight).sum();
    }

    public long entries() {
        return isEmpty() ? 0 : parts.getLast().last().index() - parts.getFirst().first().index() + 1;
    }

    /** The time of its last entry, or 0 if that has none. */
    public long timeMillis() {
        return !isEmpty() && parts.getLast().last().body() instanceof EventBatch last ? last.timeMillis() : 0;
    }
}
