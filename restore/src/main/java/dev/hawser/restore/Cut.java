package dev.hawser.restore;

import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one shard's archived history ends.
 *
 * @param certified null if the archive has nothing of the shard
 * @param damage why more that the archive names cannot be had, or null
 * @param signersRetired whether it rests only on keys or members that have since been retired
 * @param forks the other histories that were passed over, and why
 * @param hasNamesake whether no recovery tells one of those from this one, so that no cursor can either
 * @param listing what the era's catalog named
 * @param isEmptied whether it keeps nothing, since nothing from the shard's last purge on verifies
 */
public record Cut(int shard, LogPosition end, @Nullable Certified certified, @Nullable String damage,
        boolean signersRetired, List<String> forks, boolean hasNamesake, Listing listing, boolean isEmptied) {
    public record Certified(ArchiveCertificate certificate, Base base) {}

    public Base.Totals totals() {
        return certified == null ? Base.Totals.NONE : certified.base.totals();
    }
}
