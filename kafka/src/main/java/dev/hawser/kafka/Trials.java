package dev.hawser.kafka;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.header.Header;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/**
 * Holds back whatever follows a record that Kafka may refuse, until Kafka has taken that one. Outside a transaction, the later ones
 * would be written ahead of it. A record is on trial if it is larger than any that its topic has taken, as each topic's first is.
 */
final class Trials {
    /** Above this, one record's size says little of another's, since the limit applies after compression. */
    static final int ALWAYS_BYTES = 256 << 10;
    private static final int HEADER_FRAME_BYTES = 4;

    private final ArrayDeque<SourceRecord> waiting = new ArrayDeque<>();
    private final Map<String, Long> largestTaken = new HashMap<>();
    private @Nullable SourceRecord onTrial;
    private boolean ended;

    synchronized boolean isEmpty() {
        return waiting.isEmpty();
    }

    synchronized void add(List<SourceRecord> records) {
        waiting.addAll(records);
    }

    /** Those that may be sent now. It waits so long for the verdict on a trial. */
    synchronized List<SourceRecord> next(long waitNanos) throws InterruptedException {
        for (long end = System.nanoTime() + waitNanos; onTrial != null && end - System.nanoTime() > 0;) {
            TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
        }
        List<SourceRecord> records = new ArrayList<>();
        while (onTrial == null && !waiting.isEmpty()) {
            SourceRecord record = waiting.remove();
            records.add(record);
            if (!ended && size(record) > Math.min(ALWAYS_BYTES,
                    largestTaken.getOrDefault(record.topic(), 0L))) {
                onTrial = record;
            }
        }
        return records;
    }

    /** Holds nothing back from now on. */
    synchronized void end() {
        ended = true;
        onTrial = null;
    }

    /** From any thread. A record is not {@code taken} if a transformation has left it out. Of a refusal, Connect fails the task. */
    @SuppressWarnings("ReferenceEquality")
    synchronized void settle(SourceRecord record, boolean taken) {
        if (record == onTrial) {
            if (taken) {
                largestTaken.merge(record.topic(), size(record), Math::max);
            }
            onTrial = null;
            notifyAll();
        }
    }

    /** About how many bytes it has in Kafka. */
    private static long size(SourceRecord record) {
        long size = size(record.key()) + size(record.value());
        for (Header header : record.headers()) {
            size += size(header.key()) + size(header.value()) + HEADER_FRAME_BYTES;
        }
        return size;
    }

    private static long size(@Nullable Object part) {
        return (part instanceof byte[] bytes ? bytes : String.valueOf(part).getBytes(StandardCharsets.UTF_8)).length;
    }
}
