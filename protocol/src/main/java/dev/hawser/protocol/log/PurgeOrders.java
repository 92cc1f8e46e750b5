package dev.hawser.protocol.log;

import dev.hawser.api.EraseOrder;
import dev.hawser.api.Key;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** An admin's signature on a ruling that a purge needs: a {@link PurgeRecord}, or the deletion of a tenant that the directory has lost, or of its hold. */
public final class PurgeOrders {
    private static final String LOST = " (lost)";

    private PurgeOrders() {}

    /** Under another name, so that no reader takes it for the deletion of the one that has taken the lost one's. */
    public static Removal ofLostTenant(Id128 id, String name) {
        return Removal.ofTenant(id, name + LOST, "archive purge");
    }

    public static Hold releaseOfLost(Hold hold) {
        return new Hold(hold.tenantId(), hold.tenant() + LOST, hold.id(), hold.prefix(), false);
    }

    /** The name that the tenant had, or null if the ruling is neither of those. A tenant's own name may end likewise, so its id decides. */
    public static @Nullable String lostName(Ruling ruling) {
        String name = ruling.tenant();
        boolean isOfKind = (ruling instanceof Removal removal && removal.scope() == Removal.Scope.TENANT)
                || (ruling instanceof Hold hold && !hold.held());
        return isOfKind && name.endsWith(LOST) ? name.substring(0, name.length() - LOST.length()) : null;
    }

    public static Hash digest(Ruling ruling, EraseOrder order, Hash cluster, int shard) {
        return WireReader.whole(
                order.digestOfPurge(ruling.write(Shards.write(shard, cluster.write(new WireWriter()))).toBytes()),
                Hash::read);
    }

    public static EraseOrder sign(Ruling ruling, Key key, Hash cluster, int shard) {
        EraseOrder blank = EraseOrder.blank(key, 0);
        return new EraseOrder(blank.name(), blank.timeMillis(),
                SigningKey.fromSeed(key.seed()).sign(digest(ruling, blank, cluster, shard)));
    }
}
