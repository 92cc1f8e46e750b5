package dev.hawser.pools;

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

    private record Refused(long amount, long headroom) {}

    private final long capacity;
    private final Reply.Failure refusal;
    private final AtomicLong used = new AtomicLong();
    /** Only payers that hold something, so the capacity bounds this too. */
    private final Map<Payer, Long> held = new ConcurrentHashMap<>();
    private final Map<Payer, Refused> lastRefused = new ConcurrentHashMap<>();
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
        long own = heldBy(payer);
        long before;
        do {
            before = used.get();
            if (!fits(payer, own, amount, before + headroom)) {
                refusals.increment();
                if (own >= amount) {
                    lastRefused.put(payer, new Refused(amount, headroom));
                }
                return false;
            }
        } while (!used.compareAndSet(before, before + amount));
        held.merge(payer, amount, Long::sum);
        return true;
    }

    private boolean fits(Payer payer, long own, long amount, long taken) {
        long reserve = payer.kind() == Payer.Kind.OPERATORS ? 0 : capacity / OPERATORS_PART;
        long free = capacity - reserve - taken - amount;
        return free >= 0 && (own == 0 || own + amount <= HELD_PER_FREE * free);
    }

    void give(Payer payer, long amount) {
        if (held.merge(payer, -amount, (own, change) -> own + change == 0 ? null : own + change) == null) {
            lastRefused.remove(payer);
        }
        used.addAndGet(-amount);
    }

    /** Whether what the payer itself holds has had it refused, and the same would be refused again. Counts as a refusal. */
    boolean isStillRefusing(Payer payer) {
        Refused last = lastRefused.get(payer);
        long own = last == null ? 0 : heldBy(payer);
        if (last == null || own < last.amount() || fits(payer, own, last.amount(), used.get() + last.headroom())) {
            return false;
        }
        refusals.increment();
        return true;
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
