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

    private final Resource resource;
    private final long capacity;
    private final Reply.Failure refusal;
    private final AtomicLong used = new AtomicLong();
    private final Map<Payer, Holdings> holders;
    private final Map<Payer, Refused> lastRefused = new ConcurrentHashMap<>();
    private final LongAdder refusals = new LongAdder();

    Pool(Resource resource, long capacity, Map<Payer, Holdings> holders) {
        this.resource = resource;
        this.holders = holders;
        this.capacity = capacity;
        refusal = Reply.Failure.of(ErrorCode.OVERLOADED,
                "this caller is using its whole share of this node's " + resource.noun + "; slow down and retry");
    }

    /**
     * Takes all of the amount or none. A payer that holds nothing may take whatever is free.
     *
     * @param headroom how much of the pool to treat as not there
     */
    boolean take(Holdings holdings, long amount, long headroom) {
        Payer payer = holdings.payer;
        long own = holdings.of(resource);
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
        holdings.add(resource, amount);
        return true;
    }

    private boolean fits(Payer payer, long own, long amount, long taken) {
        long reserve = payer.kind() == Payer.Kind.OPERATORS ? 0 : capacity / OPERATORS_PART;
        long free = capacity - reserve - taken - amount;
        return free >= 0 && (own == 0 || own + amount <= HELD_PER_FREE * free);
    }

    void give(Holdings holdings, long amount) {
        if (holdings.add(resource, -amount) == 0 && !lastRefused.isEmpty()) {
            lastRefused.remove(holdings.payer);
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
        Holdings holdings = holders.get(payer);
        return holdings == null ? 0 : holdings.of(resource);
    }

    /** The most that any one payer holds. */
    public long largestHolding() {
        return holders.values().stream().mapToLong(each -> each.of(resource)).max().orElse(0);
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
