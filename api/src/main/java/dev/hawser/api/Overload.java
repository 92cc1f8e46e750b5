package dev.hawser.api;

import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells overload from a burst, and whose appends to shed, for a node's queue and for a client's connection alike. A
 * burst's backlog jumps and then shrinks. Overload's has grown for two seconds, and is more than was served in them. One
 * thread reviews, and any may ask who is shed.
 *
 * @param <T> what names a tenant
 */
public final class Overload<T> {
    public static final long PERIOD_NANOS = 500_000_000;
    private static final int PERIODS = 4;
    private static final int FEW_REFUSALS = 32;
    private static final int MOST_FLOODERS = 8;

    private final long[] servedLately = new long[PERIODS];
    private int period;
    private long lastBacklog;
    /** The most that a period has served, less an eighth for each period since. */
    private long mostServed;
    private int growingPeriods;
    private int overflowingPeriods;
    /** The tenants that alone cause the overload. Their neighbours' bursts are still absorbed. */
    private volatile Set<T> flooders = Set.of();
    private volatile boolean shedsAll;

    public boolean sheds(T tenant) {
        return shedsAll || flooders.contains(tenant);
    }

    public boolean shedsAny() {
        return shedsAll || !flooders.isEmpty();
    }

    /**
     * Takes one period's figures, in any one unit.
     *
     * @param shed what was refused because of {@link #sheds}
     * @param overflowed whether there was no room for some of the backlog
     */
    public void review(long served, long shed, long backlog, boolean overflowed,
            Supplier<Map<T, ? extends Number>> backlogByTenant) {
        if (begins(served, backlog, overflowed)) {
            widen(fewWithMost(backlogByTenant.get(), backlog));
        } else if (shedsAll && shed <= served / FEW_REFUSALS) {
            shedsAll = false;
        } else if (shed == 0) {
            flooders = Set.of();
        }
    }

    /** Goes on shedding only these of the flooders. */
    public void narrowTo(Predicate<T> stillShed) {
        shedsAll = false;
        flooders = flooders.stream().filter(stillShed).collect(Collectors.toUnmodifiableSet());
    }

    public void stopShedding() {
        shedsAll = false;
        flooders = Set.of();
    }

    private boolean begins(long served, long backlog, boolean overflowed) {
        period = (period + 1) % PERIODS;
        servedLately[period] = served;
        // A period in which little is served is a failover or a pause. It says nothing of capacity, unless it lasts.
        mostServed = Math.max(served, mostServed * 7 / 8);
        boolean serving = served > mostServed / 4;
        growingPeriods = serving && (overflowed || backlog > lastBacklog) ? growingPeriods + 1 : 0;
        overflowingPeriods = serving && overflowed ? overflowingPeriods + 1 : 0;
        lastBacklog = backlog;
        boolean begins = overflowingPeriods >= PERIODS
                || (growingPeriods >= PERIODS && backlog > Arrays.stream(servedLately).sum());
        if (begins) {
            growingPeriods = 0;
            overflowingPeriods = 0;
        }
        return begins;
    }

    /** If refusing the flooders has not been enough, the cause is wider. */
    private void widen(Set<T> heaviest) {
        if (flooders.containsAll(heaviest)) {
            shedsAll = true;
        } else {
            flooders = Stream.concat(flooders.stream(), heaviest.stream()).collect(Collectors.toUnmodifiableSet());
        }
    }

    /** The tenants that each hold an eighth of the backlog, if together they hold three quarters. */
    private Set<T> fewWithMost(Map<T, ? extends Number> byTenant, long backlog) {
        Map<T, Long> few = byTenant.entrySet().stream()
                .filter(each -> each.getValue().longValue() > backlog / MOST_FLOODERS)
                .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().longValue()));
        return few.values().stream().mapToLong(Long::longValue).sum() > backlog * 3 / 4 ? few.keySet() : Set.of();
    }
}
