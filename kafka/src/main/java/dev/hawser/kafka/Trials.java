package dev.hawser.kafka;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.source.SourceRecord;

/**
 * Holds back a stream's next record, and whatever follows that, until Kafka has taken the one before. Kafka may refuse any record, and
 * outside a transaction the later ones would be written ahead of it.
 */
final class Trials {
    /** Whatever their topics, which a transformation may join. */
    private record Stream(String tenant, Object key) {
        Stream(SourceRecord record) {
            this(((CursorOffset) record.sourceOffset()).tenant(), record.key());
        }
    }

    private final ArrayDeque<SourceRecord> waiting = new ArrayDeque<>();
    private final Set<Stream> onTrial = new HashSet<>();
    private boolean ended;

    synchronized boolean isEmpty() {
        return waiting.isEmpty();
    }

    synchronized void add(List<SourceRecord> records) {
        waiting.addAll(records);
    }

    /** Returns how many records it held back. */
    synchronized int discard() {
        int count = waiting.size();
        waiting.clear();
        return count;
    }

    /** Those that may be sent now. It waits so long for the first. */
    synchronized List<SourceRecord> next(long waitNanos) throws InterruptedException {
        for (long end = System.nanoTime() + waitNanos; isHeld() && end - System.nanoTime() > 0;) {
            TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
        }
        List<SourceRecord> records = new ArrayList<>();
        while (!waiting.isEmpty() && (ended || onTrial.add(new Stream(waiting.element())))) {
            records.add(waiting.remove());
        }
        return records;
    }

    private boolean isHeld() {
        return !waiting.isEmpty() && onTrial.contains(new Stream(waiting.element()));
    }

    /** Holds nothing back from now on. */
    synchronized void end() {
        ended = true;
        onTrial.clear();
    }

    /** From any thread: Kafka has taken the record, or a transformation has left it out. Of a refusal, Connect fails the task. */
    synchronized void settle(SourceRecord record) {
        if (onTrial.remove(new Stream(record))) {
            notifyAll();
        }
    }
}
