package dev.hawser.api.pools;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * A fixed amount of one resource, shared by a dynamic threshold: a payer may hold three times what it leaves free. So
 * a lone payer gets three quarters, and the heaviest is always the first to be refused. Nothing here waits. Thread-safe.
 */
public final class Pool {
    private static final int HELD_PER_FREE = 3;
    private static final int OPERATORS_PART = 16;

    private final long capacity;
    private final Reply.Failure refusal;
    private final AtomicLong used = new AtomicLong();
    /** Only payers that hold something, so the capacity bounds this too. */
    private final Map<Payer, Long> held = new ConcurrentHashMap<>();
    private final LongAdder refusals = new LongAdder();

    Pool(Resource resource, long capacity) {
        this.capacity = capacity;
        refusal = Reply.Failure.of(ErrorCode.OVERLOADED,
                "this caller is using its whole share of this node's " + resource.noun + "; slow down and retry");
    }

    /**
     * Takes all of the amount or none. A payer that holds nothing may take whatever is free.
     *
     * @param headroom how much of the pool to treat as not there
     */
    boolean take(Payer payer, long amount, long headroom) {
        long limit = capacity - headroom - (payer.kind() == Payer.Kind.OPERATORS ? 0 : capacity / OPERATORS_PART);
        long own = heldBy(payer);
        long before;
        do {
            before = used.get();
            long free = limit - before - amount;
            if (free < 0 || (own > 0 && own + amount > HELD_PER_FREE * free)) {
                refusals.increment();
                return false;
            }
        } while (!used.compareAndSet(before, before + amount));
        held.merge(payer, amount, Long::sum);
        return true;
    }

    void give(Payer payer, long amount) {
        held.computeIfPresent(payer, (same, own) -> own == amount ? null : own - amount);
        used.addAndGet(-amount);
    }

    public long heldBy(Payer payer) {
        return held.getOrDefault(payer, 0L);
    }

    /** The most that any one payer holds. */
    public long largestHolding() {
        return held.values().stream().mapToLong(Long::longValue).max().orElse(0);
    }

    public long capacity() {
        return capacity;
    }

    public long used() {
        return used.get();
    }

    public long refusals() {
        return refusals.sum();
    }

    /** What to tell a caller whom this pool has refused. */
    public Reply.Failure refusal() {
        return refusal;
    }
}
