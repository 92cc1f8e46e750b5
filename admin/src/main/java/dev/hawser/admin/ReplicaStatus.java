package dev.hawser.admin;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.Standing;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * One replica, as its node sees it.
 *
 * @param leader the node that it sees at work as leader, or 0
 * @param writable whether it leads and takes appends
 * @param roster the newest that it has committed
 */
public record ReplicaStatus(int shard, int leader, long term, Standing standing, boolean writable, Roster roster,
        long commit, long last) {
    /** Whether its voice counts towards a majority. */
    public boolean sure() {
        return standing == Standing.SURE || standing == Standing.VOUCHED;
    }

    void write(WireWriter out) {
        roster.write(Shards.write(shard, out).number(leader).number(term).u8(standing.ordinal()).bool(writable));
        out.number(commit).number(last);
    }

    static ReplicaStatus read(WireReader in) {
        return new ReplicaStatus(Shards.read(in), in.smallNumber(), in.number(), in.choice(List.of(Standing.values())),
                in.bool(), Roster.read(in), in.number(), in.number());
    }
}
