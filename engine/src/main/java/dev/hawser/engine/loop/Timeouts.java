package dev.hawser.engine.loop;

import dev.hawser.consensus.Timing;

/** The engine's timers, in nanoseconds, all derived from the failure timeout. A replica's own are in {@link Timing}. */
public record Timeouts(long failure) {
    /** Between two ticks. They come faster while an election or a peer's silence is about to be due. */
    public long tick(boolean urgent) {
        return failure / (urgent ? 60 : 12);
    }

    /** Between two looks at some idle replicas. It is just under a tick, so that no tick misses its look. */
    public long idleTurn() {
        return failure / 13;
    }

    /** Before a message that got no answer is sent again. */
    public long retry() {
        return new Timing(failure).retry();
    }

    /** Before an append or a fresh read that has no majority is refused. */
    public long request() {
        return failure * 3;
    }

    /**
     * How long the slowest are waited for, where going on without them costs work for every shard. Any shorter, and a busy
     * cluster would add that work just when it is late.
     */
    public long stragglers() {
        return failure * 5;
    }

    /** Before a request that waits for the archive is refused. It leaves a client the time to ask another replica. */
    public long archiveRead() {
        return failure * 8;
    }

    /** After this long, a page of archived events ends with what it has. */
    public long archivePage() {
        return failure;
    }

    /** How long a replica has to reach the entry that a read's token names, and a node to show that its directory is current. */
    public long tokenWait() {
        return failure * 2;
    }

    /** How long a request with an unknown key or tenant waits for news from the directory, before it asks again or gives up. */
    public long directoryWait() {
        return failure / 3;
    }

    /** A wait for the disk or for the loop that is longer than this means that work is queueing. */
    public long queueing() {
        return failure / 6;
    }

    /** How long a peer whose heartbeats have been regular is waited for, once they stop. It is four of them. */
    public long silence() {
        return failure * 2 / 3;
    }

    /** For how long one late heartbeat makes a peer irregular. */
    public long irregularFor() {
        return failure * 50;
    }

    /** How long it takes to hear that a trouble which this node has just met has struck its peers too. */
    public long news() {
        return failure / 2;
    }

    /** How long a disk that has stopped is waited for, if the peers' disks have stopped as well. */
    public long sharedStall() {
        return failure * 5;
    }

    /** After a long pause, how long the heartbeats that arrive may be ones that it held up. */
    public long staleAfterPause() {
        return failure * 3 / 2;
    }

    /** Between two samples of this node's delay. It is just under a heartbeat. */
    public long delaySample() {
        return failure / 7;
    }

    /** A full core whose work waits longer than this is falling behind. */
    public long overrun() {
        return failure / 15;
    }

    /** The least time for which a node that gave up its shards takes none back. */
    public long shortestBackoff() {
        return failure * 2;
    }
}
