package dev.hawser.admin;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * One replica, as its node sees it.
 *
 * @param leader the node that it sees at work as leader, or 0
 * @param writable whether it leads and takes appends
 * @param configuration the newest that it has committed, but joint if it has no leader and must elect one in that way
 */
public record ReplicaStatus(int shard, int leader, long term, RecoveryStatus recoveryStatus, boolean writable,
        Configuration configuration,
        long commit, long last) {
    /** Whether it counts towards a majority. */
    public boolean isRecovered() {
        return recoveryStatus == RecoveryStatus.RECOVERED || recoveryStatus == RecoveryStatus.VOUCHED;
    }

    /** Whether it takes its empty disk for a new shard's, as does a machine that is rebuilt from its first bundle. */
    public boolean isBlank() {
        return recoveryStatus == RecoveryStatus.UNVERIFIED && term == 0;
    }

    /** Whether a shard could go on from its log. */
    public boolean isCopy() {
        return recoveryStatus != RecoveryStatus.EMPTY && last > 0;
    }

    void write(WireWriter out) {
        configuration.write(
                Shards.write(shard, out).number(leader).number(term).u8(recoveryStatus.ordinal()).bool(writable));
        out.number(commit).number(last);
    }

    static ReplicaStatus read(WireReader in) {
        return new ReplicaStatus(Shards.read(in), in.smallNumber(), in.number(),
                in.choice(List.of(RecoveryStatus.values())),
                in.bool(), Configuration.read(in), in.number(), in.number());
    }
}
