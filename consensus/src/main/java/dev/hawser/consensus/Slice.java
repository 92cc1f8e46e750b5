package dev.hawser.consensus;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import java.util.ArrayList;
import java.util.List;

/** What one read of the store gives for a member that is behind: consecutive entries of one shard. */
public record Slice(List<Stretch> parts) {
    public static final Slice NONE = new Slice(List.of());

    public boolean isEmpty() {
        return parts.isEmpty();
    }

    public long bytes() {
        return parts.stream().mapToLong(Stretch::weight).sum();
    }

    public long entries() {
        return isEmpty() ? 0 : end().index() - parts.getFirst().firstIndex() + 1;
    }

    /** The time of its last entry, or 0 if that has none. */
    public long timeMillis() {
        return isEmpty() ? 0 : parts.getLast().timeMillis();
    }

    LogPosition end() {
        return parts.getLast().end();
    }

    /** A message for each run, and one for all the sealed batches between two runs. */
    List<Message> messages(int shard, long term) {
        List<Message> messages = new ArrayList<>();
        List<SealedBatch> batches = new ArrayList<>();
        for (Stretch part : parts) {
            if (part instanceof Run run) {
                messages.add(new Message.Copy(shard, term, run));
                batches = new ArrayList<>();
            } else if (part instanceof SealedBatch batch) {
                if (batches.isEmpty()) {
                    messages.add(new Message.Append(shard, term, batches));
                }
                batches.add(batch);
            }
        }
        return messages;
    }
}
