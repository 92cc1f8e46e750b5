package dev.hawser.storage;

/** Stored bytes that fail their check. The shard's other replicas can supply the entry: see {@link Store#repair}. */
public final class DamagedException extends RuntimeException {
    private final int shard;
    private final long index;

    public DamagedException(int shard, long index) {
        super("the stored copy of entry " + index + " of shard " + shard + " is damaged");
        this.shard = shard;
        this.index = index;
    }

    public int shard() {
        return shard;
    }

    public long index() {
        return index;
    }
}
