package dev.hawser.storage.maintenance;

import dev.hawser.storage.catalog.BatchCodec;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Says what is stored at some addresses without reading them, which is how damaged bytes get a name. */
record LiveRecords(Catalog catalog, Index index) {
    record Run(int shard, long firstIndex, long address) {}

    /** Whether a record's entries are in a replica's log. */
    boolean holds(LogRecord record) {
        StoredReplica replica = catalog.replica(record.shard());
        Location location = replica == null || replica.incarnation != record.incarnation()
                ? null
                : replica.locate(BatchCodec.firstIndex(record), index);
        return location != null && location.address() == record.address();
    }

    /** A replica's runs at those of the addresses that lie between {@code from} and {@code to}. */
    List<Run> runs(StoredReplica replica, AddressRanges addresses, long from, long to) {
        List<Run> runs = new ArrayList<>();
        long entry = replica.trimmedIndex() + 1;
        for (long at = addresses.next(from); at < to;) {
            entry = firstFrom(replica, entry, at);
            long address = addressOf(replica, entry);
            if (address < 0) {
                continue; // It has just been trimmed.
            }
            if (address >= to) {
                break;
            }
            if (addresses.contains(address)) {
                runs.add(new Run(replica.shard, entry, address));
            }
            at = addresses.next(address + 1);
        }
        return runs;
    }

    /** The numbers of the directory records there. */
    List<Integer> directoryRecords(AddressRanges addresses, long from, long to) {
        return IntStream.range(0, catalog.directoryRecordCount()).filter(number -> {
            long address = catalog.directoryRecordAddress(number);
            return address >= from && address < to && addresses.contains(address);
        }).boxed().toList();
    }

    /** A replica's addresses rise with its indexes. The steps double, since the entry is often the very next. */
    private long firstFrom(StoredReplica replica, long least, long address) {
        long low = least;
        long high = least;
        for (long step = 1; addressOf(replica, high) < address; step *= 2) {
            low = high + 1;
            high += step;
        }
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (addressOf(replica, middle) < address) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long addressOf(StoredReplica replica, long entry) {
        Location location = replica.locate(entry, index);
        return location != null ? location.address() : entry <= replica.trimmedIndex() ? -1 : Long.MAX_VALUE;
    }
}
