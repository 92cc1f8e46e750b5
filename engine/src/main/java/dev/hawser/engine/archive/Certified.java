package dev.hawser.engine.archive;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import org.jspecify.annotations.Nullable;

/**
 * A certificate in a replica's own log, from which older ones are found without the archive. A search may wait for the disk.
 *
 * @param at a committed index, at or after its entry
 */
record Certified(ArchiveCertificate certificate, long at) {
    /** That of the volume before, or null if there is none or its entries are trimmed. */
    @Nullable
    Certified before(Store store) {
        Hash previous = certificate.statement().previous();
        long trimmed = store.trims().trimmed(shard());
        for (long index = at; index > trimmed && !previous.equals(Hash.ZERO); index--) {
            ArchiveCertificate found = in(store, index);
            if (found != null && found.statement().base().equals(previous)) {
                return new Certified(found, index);
            }
        }
        return null;
    }

    /** That of the volume which holds an entry, or null if the entry is trimmed. */
    @Nullable
    Certified ofVolumeWith(Store store, long entry) {
        return entry > store.trims().trimmed(shard()) ? firstThrough(store, entry) : null;
    }

    /** The first that covers an entry after which nothing is trimmed, with the index of its own entry. */
    @Nullable
    Certified firstThrough(Store store, long entry) {
        for (long index = entry + 1; index <= at; index++) {
            ArchiveCertificate found = in(store, index);
            if (found != null && found.through() >= entry) {
                return new Certified(found, index);
            }
        }
        return null;
    }

    /**
     * The same from past an index, or else this one. It passes over damage: once every peer has trimmed a damaged entry, only a trim
     * gets rid of it.
     */
    Certified firstSoundThrough(Store store, long entry, long searched) {
        for (long index = Math.max(entry, searched) + 1; index <= at && entry < certificate.through(); index++) {
            try {
                ArchiveCertificate found = in(store, index);
                if (found != null && found.through() >= entry) {
                    return new Certified(found, index);
                }
            } catch (DamagedException _) {
                // The scrub of the log reports it.
            }
        }
        return this;
    }

    private @Nullable ArchiveCertificate in(Store store, long index) {
        Store.Slot slot = store.slot(shard(), index);
        Entry entry = slot == null || slot.owner() != 0 ? null : store.entry(shard(), index);
        return entry != null && entry.body() instanceof ControlEntry control ? control.archived() : null;
    }

    private int shard() {
        return certificate.statement().shard();
    }
}
