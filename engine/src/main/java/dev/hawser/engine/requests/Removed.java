package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Gap;
import dev.hawser.api.Reply;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.StoreReads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one replica's committed removals hide, whether or not the bytes have gone yet. It serves one reader, for one page. */
public final class Removed {
    public static final Reply.Failure TENANT_DELETED = Reply.Failure.TENANT_DELETED;

    private final StoreReads store;
    private final int shard;
    private final Rulings rulings;
    private final Map<Id128, Boolean> erased = new HashMap<>();

    public Removed(StoreReads store, int shard, Rulings rulings) {
        this.store = store;
        this.shard = shard;
        this.rulings = rulings;
    }

    /** Why a stream's events in the entry at an index are removed, or null if they are kept. */
    public Gap.@Nullable Reason reason(Id128 tenant, String stream, long index) {
        if (rulings.isDeleted(tenant)) {
            return Gap.Reason.DELETED;
        } else if (index >= rulings.lastRemoval()) {
            return null;
        } else if (isErased(tenant, stream)) {
            return Gap.Reason.ERASED;
        }
        return rulings.covering(tenant, stream, index) == null ? null : Gap.Reason.EXPIRED;
    }

    /** Null unless the tenant is deleted or the stream, if one is named, is erased. */
    public Reply.@Nullable Failure refusal(Id128 tenant, @Nullable String stream) {
        if (rulings.isDeleted(tenant)) {
            return TENANT_DELETED;
        }
        return stream != null && isErased(tenant, stream) ? erased(stream) : null;
    }

    private boolean isErased(Id128 tenant, String stream) {
        return rulings.lastRemoval() != 0 && erased.computeIfAbsent(UnsequencedAppend.streamKey(tenant, stream),
                key -> store.head(shard, key).version() == Removal.ERASED_VERSION);
    }

    /** The index through which every stream whose name begins so has expired, or 0. */
    static long expiredThrough(Rulings rulings, Id128 tenant, String prefix) {
        long through = 0;
        List<Rulings.Standing> standings = rulings.of(tenant);
        for (int i = 0; i < standings.size(); i++) {
            if (standings.get(i).ruling() instanceof Removal removal && removal.scope() == Removal.Scope.PREFIX
                    && removal.covers(tenant, prefix, 0)) {
                through = Math.max(through, removal.through());
            }
        }
        return through;
    }

    static Reply.Failure erased(String stream) {
        return Reply.Failure.of(ErrorCode.ERASED, "the stream '" + stream + "' has been erased");
    }

    static Reply.Failure expired(long version, long firstKept) {
        return new Reply.Failure(ErrorCode.ERASED,
                "version " + version + " has expired; the stream is kept from version " + firstKept, 0, firstKept);
    }
}
