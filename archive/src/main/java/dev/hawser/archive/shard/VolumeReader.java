package dev.hawser.archive.shard;

import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Stretch;

/** Reads the entries of one layout of volumes. It remembers where it last read. */
sealed interface VolumeReader permits LogOrderReader, TenantReader {
    ArchivedLog.Slot slot(long index);

    /** The stretch that holds an entry. */
    Stretch stretch(long index);

    /** As {@link Entry#readWithStubs} reads it. */
    byte[] encoding(long index);
}
