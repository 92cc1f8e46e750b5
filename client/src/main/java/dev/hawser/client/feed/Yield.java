package dev.hawser.client.feed;

/** How many events a reader has lately found in each shard that it came to, which tells how many to ask at once. */
final class Yield {
    private double eventsAShard = Double.POSITIVE_INFINITY;

    synchronized void found(int events, int shards) {
        eventsAShard = (events + 1.0) / shards;
    }

    /** How many shards would give about so many events; 0 until it knows. */
    synchronized int shardsFor(int events) {
        return (int) (events / eventsAShard);
    }
}
