package dev.hawser.engine.archive;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.store.StoreException;
import dev.hawser.consensus.RaftLog;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.Ballot;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether an offered base goes on from what a replica has committed. Its certificate does not show that, since the same
 * members may have signed it in a history that a recovery has since given up.
 */
final class BaseDescent {
    private final RaftLog log;
    private final LogPosition committed;
    /** The base's entry at the index of the commit, once the archive has shown it. */
    private volatile @Nullable LogPosition archived;

    BaseDescent(RaftLog log) {
        this.log = log;
        committed = log.committed();
    }

    /** Off the loop: reads the base, and its entry at the commit. */
    Base read(Hash cluster, ShardObjects objects, Hash digest) {
        Base base = objects.base(digest);
        if (committed.index() > 0 && committed.index() <= base.end().index()) {
            PageReader pages = new PageReader(base.shard(), objects, PageReader.cacheForScans(1));
            try {
                archived = new ArchivedLog(cluster, base, pages, pages).slot(committed.index()).position();
            } catch (StoreException _) {
                // A majority can still confirm the base, and the scrub reports damage.
            }
        }
        return base;
    }

    /** Whether the replica has committed nothing since this began. */
    boolean isCurrent() {
        return log.committed().equals(committed);
    }

    boolean isRefuted() {
        return archived != null && !committed.equals(archived);
    }

    /** Without the archive, the election of the base's last leader is proof if the commit is that leader's, or came before it here. */
    boolean isProved(Base base) {
        if (committed.index() == 0 || archived != null) {
            return !isRefuted();
        }
        Ballot elected = ((ControlEntry) base.control().body()).proof().ballot();
        return elected.equals(log.committedBallot())
                || (elected.last().index() >= committed.index() && log.holds(elected.last()));
    }
}
