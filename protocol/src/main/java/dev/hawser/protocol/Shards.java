package dev.hawser.protocol;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/** Shard numbers. Tenants' shards count from 0; the directory is one more shard, numbered below them. */
public final class Shards {
    public static final int DIRECTORY = -1;
    /** The most members of one generation. */
    public static final int MAX_MEMBERS = 9;

    private Shards() {}

    /** A shard's place among all shards, the directory first. Tables and bit sets are indexed by it. */
    public static int ordinal(int shard) {
        return shard - DIRECTORY;
    }

    public static int ofOrdinal(int ordinal) {
        return ordinal + DIRECTORY;
    }

    /** The fewest of so many voters that are more than half. */
    public static int majority(int voters) {
        return voters / 2 + 1;
    }

    /** The least figure that a majority of so many voters keep within. It is empty if too few of them have one. */
    public static OptionalLong ofMajority(int voters, LongStream figures) {
        return figures.sorted().skip(majority(voters) - 1).findFirst();
    }

    public static WireWriter write(int shard, WireWriter out) {
        return out.number(ordinal(shard));
    }

    public static int read(WireReader in) {
        return ofOrdinal(in.smallNumber());
    }
}
