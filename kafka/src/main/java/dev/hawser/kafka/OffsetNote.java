package dev.hawser.kafka;

import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What the sink commits beside a partition's offset. Moving or resetting the offset erases it. Kafka stores it, so the form can never
 * change: {@code hawser1 CLUSTER TOPIC_ID MEMO}, and then each condemned offset as its distance from the one before.
 *
 * @param memo see {@link TopicClaims#memo}
 * @param condemned offsets of bad records that may be in the dead letter topic already
 */
record OffsetNote(String clusterId, String topicId, String memo, NavigableSet<Long> condemned) {
    private static final String FORM = "hawser1";

    /** Null if something else committed it. */
    static @Nullable OffsetNote of(OffsetAndMetadata committed) {
        if (!committed.metadata().matches(FORM + " \\S+ \\S+ \\S+( \\d{1,18})*+")) {
            return null;
        }
        String[] words = committed.metadata().split(" ", -1);
        NavigableSet<Long> condemned = new TreeSet<>();
        long offset = committed.offset();
        for (int i = 4; i < words.length; i++) {
            offset += Long.parseLong(words[i]);
            condemned.add(offset);
        }
        return new OffsetNote(words[1], words[2], words[3], condemned);
    }

    OffsetAndMetadata at(long offset, String latestMemo) {
        StringBuilder text = new StringBuilder(FORM + " " + clusterId + " " + topicId + " " + latestMemo);
        long before = offset;
        for (long next : condemned.tailSet(offset)) {
            text.append(' ').append(next - before);
            before = next;
        }
        return new OffsetAndMetadata(offset, text.toString());
    }
}
