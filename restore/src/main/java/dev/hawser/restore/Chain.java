package dev.hawser.restore;

import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import java.util.function.Predicate;

/** Picks the certificates of one history of a shard out of all that come, newest first. */
final class Chain {
    final ArchiveCertificate tip;
    private final Predicate<LogPosition> holds;
    private ArchiveStatement lowest;
    private boolean linked = true;

    /** {@code holds} says whether the tip's log has an entry. */
    Chain(ArchiveCertificate tip, Predicate<LogPosition> holds) {
        this.tip = tip;
        this.holds = holds;
        lowest = tip.statement();
    }

    boolean holds(LogPosition position) {
        return holds.test(position);
    }

    boolean takes(ArchiveCertificate certificate) {
        ArchiveStatement next = certificate.statement();
        if (!next.base().equals(lowest.base()) && !next.base().equals(lowest.previous())) {
            if (next.end().index() >= lowest.end().index() || !holds.test(next.end())) {
                return next.end().equals(lowest.end());
            }
            linked = false;
        }
        lowest = next;
        return true;
    }

    /** Whether the tip's signers have signed for this one's base too, through every base between them. */
    boolean isUnderTip(ArchiveCertificate lastTaken) {
        return linked && lastTaken.statement().base().equals(lowest.base());
    }
}
