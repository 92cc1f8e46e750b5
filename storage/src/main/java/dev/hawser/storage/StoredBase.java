package dev.hawser.storage;

import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * Where a replica's log begins.
 *
 * @param trimmed the last entry that is no longer here. The base may cover more.
 */
public record StoredBase(ArchiveCertificate certificate, Base base, LogPosition trimmed) {
    public StoredBase trimmingAll() {
        return new StoredBase(certificate, base, base.end());
    }

    public void write(WireWriter out) {
        trimmed.write(base.write(certificate.write(out)));
    }

    public static StoredBase read(Hash cluster, WireReader in) {
        return new StoredBase(ArchiveCertificate.read(in), Base.read(cluster, in), LogPosition.read(in));
    }
}
