package dev.hawser.storage.impl;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.storage.StoreReads;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.index.Index;
import java.util.function.Predicate;

/** Finds events and versions. The index has only short keys for them, so each of its candidates is read, and must itself say so. */
record Lookups(StoreReader reader, Index index, StoreReads entries, boolean mayWait) {
    private interface Candidates {
        long below(StoredReplica replica, long index);
    }

    long findVersion(int shard, Id128 stream, long version) {
        return confirmed(shard, entry -> entry.hasVersion(stream, version),
                (replica, below) -> index.versionCandidate(replica.incarnation, stream, version, replica.trimmedIndex(),
                        below, mayWait));
    }

    long findEvent(int shard, Id128 event) {
        return confirmed(shard, entry -> entry.hasEvent(event),
                (replica, below) -> index.eventCandidate(replica.incarnation, event.high(), event.low(),
                        replica.trimmedIndex(), below, mayWait));
    }

    private long confirmed(int shard, Predicate<EntryView> holds, Candidates candidates) {
        return reader.ask(shard, 0L, replica -> {
            long found = Long.MAX_VALUE;
            while ((found = replica.unlessTrimmed(candidates.below(replica, found))) != 0) {
                EntryView entry = entries.view(shard, found);
                if (entry != null && holds.test(entry)) {
                    StoreReader.keepForNextView(replica, entry);
                    break;
                }
            }
            return found;
        });
    }
}
