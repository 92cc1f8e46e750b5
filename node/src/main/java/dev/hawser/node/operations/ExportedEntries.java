package dev.hawser.node.operations;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Gap;
import dev.hawser.engine.history.History;
import dev.hawser.engine.replicas.RequestRefusedException;
import dev.hawser.engine.requests.Removed;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Remains;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.Stubs;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes removed events out of one page of an export, whether or not they have been purged. */
final class ExportedEntries {
    private final History history;
    private final int shard;
    private final Id128 tenant;
    private final long end;
    private final Rulings rulings;
    private final Removed removed;
    private final @Nullable List<Rulings.Standing> atStart;

    /**
     * @param end the export's last index
     * @param atStart as {@link BegunExports} has them
     */
    ExportedEntries(History history, int shard, Id128 tenant, long end, @Nullable List<Rulings.Standing> atStart) {
        this.atStart = atStart;
        this.history = history;
        this.shard = shard;
        this.tenant = tenant;
        this.end = end;
        rulings = history.rulings(shard);
        removed = new Removed(history, shard, rulings);
        if (rulings.isDeleted(tenant)) {
            throw new RequestRefusedException(Removed.TENANT_DELETED);
        }
    }

    List<Entry> withoutRemoved(List<Entry> entries) {
        return rulings.lastRemoval() == 0 ? entries : entries.stream().map(this::withoutRemoved).toList();
    }

    private Entry withoutRemoved(Entry entry) {
        return entry.index() <= end && entry.body().owner().equals(tenant) ? Stubs.strip(entry, this::leaves) : entry;
    }

    /**
     * A stub verifies only if its removal is in the export. Expiry moves on all the time, so an export gets what is known to have
     * expired only since it began.
     */
    private Remains leaves(Id128 owner, String stream, long index) {
        Gap.Reason reason = removed.reason(owner, stream, index);
        if (reason == null) {
            return Remains.EVENTS;
        } else if (reason == Gap.Reason.EXPIRED) {
            return Objects.requireNonNull(rulings.covering(owner, stream, index)).index() > end
                    && wasKeptAtStart(stream, index) ? Remains.EVENTS : Remains.ID_KEYS;
        } else if (history.head(shard, UnsequencedAppend.streamKey(owner, stream)).index() > end) {
            throw ProofOperations.refusal(ErrorCode.ERASED,
                    "a stream has been erased since the export began; export again");
        }
        return Remains.DIGESTS;
    }

    private boolean wasKeptAtStart(String stream, long index) {
        return atStart != null && atStart.stream().noneMatch(
                standing -> standing.ruling() instanceof Removal removal && removal.covers(tenant, stream, index));
    }
}
