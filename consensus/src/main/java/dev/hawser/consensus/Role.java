package dev.hawser.consensus;

/** What a replica does in its current term. A new term or role is a new object, so no field outlives its meaning. */
sealed interface Role permits Follower, Leader {
    /** Runs the timers, and returns whether they need to run again soon. */
    boolean tick();

    /** Whether this replica believes that the shard has a working leader, and so refuses pre-votes. */
    boolean isLed();

    /** Whether an entry of a block, an ack of one or a commit would change nothing in the role that is not in the {@link Row}. */
    boolean isSettled();

    /** For a role that is settled: whether it waits for no time to pass. */
    boolean isCalm();
}
