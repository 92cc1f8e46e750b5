package dev.hawser.protocol;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** Shard numbers. Tenants' shards count from 0; the directory is one more shard, numbered below them. */
public final class Shards {
    public static final int DIRECTORY = -1;
    /** The most members of one generation. */
    public static final int MAX_MEMBERS = 9;

    private Shards() {}

    public static WireWriter write(int shard, WireWriter out) {
        return out.number(shard + 1L);
    }

    public static int read(WireReader in) {
        return in.smallNumber() - 1;
    }
}
