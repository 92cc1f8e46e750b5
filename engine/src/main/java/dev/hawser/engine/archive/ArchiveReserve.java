package dev.hawser.engine.archive;

import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.storage.Store;
import java.util.concurrent.TimeUnit;

/**
 * A trim needs a committed certificate, and so an election and a few entries, on disks that orders may have filled during an outage.
 * The store keeps room for those, which this opens while the archive has the whole directory. On the loop.
 */
final class ArchiveReserve {
    private static final long GOOD_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Loop loop;
    private final Publisher publisher;
    private final Lane lane;
    private long openUntil;

    ArchiveReserve(Loop loop, Publisher publisher, Lane lane) {
        this.loop = loop;
        this.publisher = publisher;
        this.lane = lane;
        openUntil = loop.now();
    }

    void eachSecond() {
        loop.store.trims().openArchiveReserve(openUntil - loop.now() > 0);
        if (loop.store.health() == Store.Health.FULL && loop.store.spareBytes() <= 0 && lane.isIdle()
                && publisher.isReady()) {
            lane.run(Shards.DIRECTORY, Urgency.INDEX, publisher::publishDirectory,
                    published -> openUntil = loop.now() + (published == null ? 0 : GOOD_NANOS));
        }
    }
}
