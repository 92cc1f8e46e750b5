package dev.hawser.engine.archive;

import dev.hawser.archive.catalog.LaterOrders;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares this node's copy of the directory with the archive, for all its restarted replicas. A shard that was put back may lack
 * nothing itself, and would serve a key that has since been revoked. On the loop.
 */
final class OutdatedDirectory {
    enum Finding {
        UNKNOWN, BEHIND, LEVEL
    }

    private record Copy(LogPosition position, RecoveryRecord history) {}

    private final ShardSet set;
    private final Loop loop;
    private final Publisher publisher;
    private final Lane lane;
    private final Supplier<Supplier<@Nullable List<Sequels.Sequel>>> searches;
    private final Runnable cleared;
    private Finding finding = Finding.UNKNOWN;
    private @Nullable Copy compared;
    private long foundAt;
    private boolean isSearching;
    private boolean isAsking;

    OutdatedDirectory(ShardSet set, Publisher publisher, Lane lane,
            Supplier<Supplier<@Nullable List<Sequels.Sequel>>> searches, Runnable cleared) {
        this.set = set;
        loop = set.loop;
        this.publisher = publisher;
        this.lane = lane;
        this.searches = searches;
        this.cleared = cleared;
    }

    Finding finding() {
        return finding;
    }

    /** Begins a search, unless the last still holds. */
    void want() {
        Copy copy = new Copy(loop.directory.position(), publisher.history());
        if (isSearching || finding == Finding.LEVEL || (finding == Finding.BEHIND && copy.equals(compared))) {
            return;
        }
        isSearching = true;
        Supplier<@Nullable List<Sequels.Sequel>> search = searches.get();
        lane.<Finding>run(Shards.DIRECTORY, Urgency.BLOCKING, () -> judge(search.get()), () -> finding != Finding.LEVEL,
                found -> {
                    isSearching = false;
                    if (found != null) {
                        compared = copy;
                        conclude(found);
                    }
                });
    }

    /** Off the loop. No shard waits for the directory's other entries, such as the report that this node was away. */
    private @Nullable Finding judge(@Nullable List<Sequels.Sequel> sequels) {
        if (sequels == null) {
            return null;
        }
        LaterOrders later = sequels.isEmpty() ? LaterOrders.NONE : LaterOrders.of(publisher.catalog(), loop.directory);
        return later.protections().isEmpty() && later.damage().isEmpty() ? Finding.LEVEL : Finding.BEHIND;
    }

    /** A directory that serves has the last word, as over the record of a recovery that never took effect. */
    void askDirectory() {
        if (finding != Finding.LEVEL && !isAsking) {
            isAsking = true;
            set.host.confirmDirectory(isCurrent -> {
                isAsking = false;
                if (isCurrent) {
                    conclude(Finding.LEVEL);
                }
            });
        }
    }

    private void conclude(Finding found) {
        finding = found;
        foundAt = loop.now();
        if (found == Finding.LEVEL) {
            cleared.run();
        }
    }

    void expire(long lastsNanos) {
        if (finding == Finding.LEVEL && loop.now() - foundAt > lastsNanos) {
            forget();
        }
    }

    void forget() {
        finding = Finding.UNKNOWN;
    }
}
