package dev.hawser.storage.recovery;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.wire.WireReader;

/**
 * Where a replay takes up a trimmed replica's log. Earlier records may hold the next entries too: ones that damage had
 * cut off, and that the replica fetched again in other runs.
 *
 * @param address of the record that followed the trimmed entries when the base was written
 */
record LogStart(LogPosition trimmed, long address) {
    /** A base's record ends with that address, or with 0 if no entry followed. */
    static LogStart of(Hash cluster, LogRecord base) {
        WireReader in = new WireReader(base.body());
        LogPosition trimmed = StoredBase.read(cluster, in).trimmed();
        long address = in.number();
        return new LogStart(trimmed, address == StoredReplica.NOWHERE ? base.address() : address);
    }
}
