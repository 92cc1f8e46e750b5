package dev.hawser.consensus;

/** A replica's timers, in nanoseconds, all derived from how long a silent node is waited for. */
public record Timing(long failure) {
    /** Between one successor's campaign and the next one's. */
    long stagger() {
        return failure / 12;
    }

    /** The same, once it is known that those before may not win. */
    long shortStagger() {
        return failure / 60;
    }

    /** Before a message that got no answer is sent again. */
    public long retry() {
        return failure / 2;
    }

    /** Before a wait for a majority is given up. */
    public long patience() {
        return failure * 5;
    }
}
