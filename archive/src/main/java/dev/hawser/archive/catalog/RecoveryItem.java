package dev.hawser.archive.catalog;

import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import java.util.stream.Stream;

/**
 * A recovery record in a catalog, as its name describes it.
 *
 * @param history the {@linkplain RecoveryRecord#name name} of the history that it begins
 */
public record RecoveryItem(ObjectStore.Item item, int shard, String history) {
    /** Whether this is the record of a history, or one that this history has replaced. */
    public boolean isKnownTo(RecoveryRecord other) {
        return Stream.concat(other.forks().stream().map(RecoveryRecord.Fork::id), other.abandoned().stream())
                .map(RecoveryRecord::name).anyMatch(history::equals);
    }

    /** Throws {@link StoreException} unless it is what its name says. {@link StoreGate} checks the signature. */
    RecoveryRecord read(Catalog catalog) {
        return Fetch.checked(catalog, item, bytes -> {
            RecoveryRecord record = WireReader.whole(bytes, RecoveryRecord::read);
            WireReader.require(record.shard() == shard && RecoveryRecord.name(record.id()).equals(history)
                    && Catalog.mark(bytes).equals(Catalog.mark(item)), "it is not the recovery that its name says");
            return record;
        });
    }
}
