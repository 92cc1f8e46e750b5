package dev.hawser.protocol.log;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * All that an entry's hash is made of. It shows nothing of the entry's tenant or content.
 *
 * @param ownerTag lets whoever knows a tenant's secret id, and nobody else, tell which entries are that tenant's
 */
public record Header(int shard, long term, long index, Hash previous, Hash ownerTag, Hash bodyDigest) {
    public static Hash ownerTag(Id128 tenantId, long index) {
        return ownerTag(Sha256.local(), tenantId.high(), tenantId.low(), index).hash();
    }

    static Sha256 ownerTag(Sha256 sha, long tenantHigh, long tenantLow, long index) {
        return sha.finish(Domain.OWNER.begin(sha).i64(tenantHigh).i64(tenantLow).number(index));
    }

    public LogPosition position(Hash cluster) {
        return new LogPosition(term, index, hash(cluster));
    }

    Hash hash(Hash cluster) {
        return Sha256.of(write(cluster.write(Domain.ENTRY.begin())));
    }

    public WireWriter write(WireWriter out) {
        return bodyDigest.write(ownerTag.write(previous.write(Shards.write(shard, out).number(term).number(index))));
    }

    public static Header read(WireReader in) {
        return new Header(Shards.read(in), in.number(), in.number(), Hash.read(in), Hash.read(in), Hash.read(in));
    }
}
