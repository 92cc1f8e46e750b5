package dev.hawser.node.runtime;

import dev.hawser.transport.Refusal;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How many connections a node has refused or cut off, by reason. Thread-safe. */
public final class RefusalCounts implements Consumer<Refusal> {
    private final AtomicLongArray counts = new AtomicLongArray(Refusal.values().length);

    @Override
    public void accept(Refusal refusal) {
        counts.incrementAndGet(refusal.ordinal());
    }

    public long count(Refusal refusal) {
        return counts.get(refusal.ordinal());
    }

    /** The counts above zero, by {@link Refusal#code()}. */
    public Map<String, Long> byCode() {
        return Stream.of(Refusal.values()).filter(refusal -> count(refusal) > 0)
                .collect(Collectors.toMap(Refusal::code, this::count, Long::sum, TreeMap::new));
    }
}
