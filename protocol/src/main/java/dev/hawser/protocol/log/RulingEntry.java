package dev.hawser.protocol.log;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * An entry with a {@link Ruling}. It is always alone in its batch.
 *
 * <p>Whether an order is good depends on a directory and a clock, and both move on. So members judge it once, before it is
 * proposed, and whoever takes the entry later checks only their seals.
 *
 * @param timeMillis the leader's clock when it was proposed
 * @param control the index of the newest control entry before it. The approvals are void after the next one.
 * @param approvals a majority's seals on its {@link #statement}
 */
public record RulingEntry(Ruling ruling, long timeMillis, long control, List<Seal> approvals) implements Body {
    public static Hash statement(Hash cluster, int shard, long term, long control, Ruling ruling) {
        return Sha256.of(
                ruling.write(Shards.write(shard, cluster.write(Domain.APPROVAL.begin())).number(term).number(control)));
    }

    @Override
    public Hash digest() {
        WireWriter out = Domain.RULING.begin();
        write(out);
        return Sha256.of(out);
    }

    @Override
    public Id128 owner() {
        return ruling.tenantId();
    }

    @Override
    public int weight() {
        return 2048;
    }

    @Override
    public void write(WireWriter out) {
        ruling.write(out).number(timeMillis).number(control).list(approvals, Seal::write);
    }

    static RulingEntry read(int kind, WireReader in) {
        return new RulingEntry(Ruling.read(kind, in), in.number(), in.number(),
                in.list(Shards.MAX_MEMBERS, Seal::read));
    }
}
