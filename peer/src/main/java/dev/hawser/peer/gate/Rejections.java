package dev.hawser.peer.gate;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts refused messages by sender and reason, so that a flood grows a number and not a log file. Thread-safe. */
public final class Rejections {
    /** One counter's name. */
    public record Source(int sender, Rejection reason) {}

    private final Map<Source, LongAdder> counts = new ConcurrentHashMap<>();

    public void count(int sender, Rejection reason) {
        counts.computeIfAbsent(new Source(sender, reason), _ -> new LongAdder()).increment();
    }

    public Map<Source, Long> snapshot() {
        Map<Source, Long> snapshot = new TreeMap<>(
                Comparator.comparingInt(Source::sender).thenComparing(Source::reason));
        counts.forEach((source, count) -> snapshot.put(source, count.sum()));
        return snapshot;
    }

    public long total(Rejection reason) {
        return counts.entrySet().stream().filter(count -> count.getKey().reason == reason)
                .mapToLong(count -> count.getValue().sum()).sum();
    }
}
