package dev.hawser.client.feed;

import java.util.function.LongSupplier;

/** The time of day in milliseconds, since a ticket goes from one machine to another. It does not go back on a machine that is behind. */
final class WorkerClock implements LongSupplier {
    /** Twice what clocks may differ by. A ticket from further in the future has its watches begun again. */
    private static final int MOST_SKEW_MILLIS = 600_000;

    private final LongSupplier timeOfDay;
    private long skewMillis;

    WorkerClock(LongSupplier timeOfDay) {
        this.timeOfDay = timeOfDay;
    }

    @Override
    public long getAsLong() {
        return timeOfDay.getAsLong() + skewMillis;
    }

    void resume(Ticket ticket) {
        long ahead = ticket.latestTime() - timeOfDay.getAsLong();
        skewMillis = ahead > 0 && ahead <= MOST_SKEW_MILLIS ? ahead : 0;
    }

    boolean hasPassed(long millis, long since) {
        return Math.abs(getAsLong() - since) >= millis;
    }
}
