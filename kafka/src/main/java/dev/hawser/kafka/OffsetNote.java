package dev.hawser.kafka;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What the sink commits beside a partition's offset. Moving or resetting the offset erases it. Kafka stores it, so the form can never
 * change: {@code hawser1 CLUSTER TOPIC_ID MEMO}, then {@code @MARK} if it has a {@link WriteMark}, and then each condemned offset as its distance from the one before.
 *
 * @param memo see {@link TopicClaims#memo}
 * @param condemned offsets of bad records that may be in the dead letter topic already
 */
record OffsetNote(String clusterId, String topicId, String memo, NavigableSet<Long> condemned) {
    private static final Pattern FORM = Pattern.compile("hawser1 (\\S+) (\\S+) (\\S+)(?: @(\\S+))?((?: \\d{1,18})*+)");

    /** Null if something else committed it. */
    static @Nullable OffsetNote of(OffsetAndMetadata committed) {
        Matcher note = FORM.matcher(committed.metadata());
        if (!note.matches()) {
            return null;
        }
        NavigableSet<Long> condemned = new TreeSet<>();
        long offset = committed.offset();
        for (String distance : note.group(5).isEmpty() ? new String[0] : note.group(5).strip().split(" ", -1)) {
            offset += Long.parseLong(distance);
            condemned.add(offset);
        }
        return new OffsetNote(note.group(1), note.group(2), note.group(3), condemned);
    }

    static @Nullable WriteMark markOf(OffsetAndMetadata committed) {
        Matcher note = FORM.matcher(committed.metadata());
        return note.matches() && note.group(4) != null ? new WriteMark(note.group(4)) : null;
    }

    OffsetAndMetadata at(long offset, String latestMemo, @Nullable WriteMark mark) {
        StringBuilder text = new StringBuilder(
                "hawser1 " + clusterId + " " + topicId + " " + latestMemo + (mark == null ? "" : " @" + mark.text()));
        long before = offset;
        for (long next : condemned.tailSet(offset)) {
            text.append(' ').append(next - before);
            before = next;
        }
        return new OffsetAndMetadata(offset, text.toString());
    }
}
