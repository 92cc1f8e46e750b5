package dev.hawser.api;

/** How long a client goes on believing that a node is a member, after a majority of its shard said so. */
public final class Lease {
    /** By the client's clock, from when it asked. */
    public static final long MILLIS = 4000;
    /**
     * By the operator's clock, from when no majority can confirm a retired key any more until no client believes it.
     * The margin allows for a client's clock that runs a fifth slower than the operator's.
     */
    public static final long OUTLAST_MILLIS = MILLIS * 5 / 4;

    private Lease() {}
}
