package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.ArchiveStatement;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Samples an archive that may be the only copy, so that a store which loses objects is found out before a reader
 * needs them. A place that fails is sampled again until it reads. Not thread-safe.
 */
public final class Scrub {
    private static final int SAMPLE_BYTES = 256 << 10;

    private record Place(ArchiveStatement certified, long index) {}

    private final Hash cluster;
    private final RandomGenerator random;
    private @Nullable Place failing;

    public Scrub(Hash cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
    }

    /**
     * Reads at one place, as a reader with nothing cached would. Throws {@link StoreException} if that fails.
     *
     * @param certified the newest statement of each shard that it may choose
     */
    public void sample(ObjectStore store, List<ArchiveStatement> certified) {
        Place place = failing == null ? draw(certified) : failing;
        if (place != null) {
            failing = place;
            read(new ShardObjects(store, cluster, place.certified.shard()), place);
            failing = null;
        }
    }

    /** Every entry is as likely as any other. */
    private @Nullable Place draw(List<ArchiveStatement> certified) {
        long entries = certified.stream().mapToLong(each -> each.end().index()).sum();
        long drawn = entries == 0 ? 0 : random.nextLong(entries);
        for (ArchiveStatement shard : certified) {
            if (drawn < shard.end().index()) {
                return new Place(shard, drawn + 1);
            }
            drawn -= shard.end().index();
        }
        return null;
    }

    private void read(ShardObjects objects, Place place) {
        PageReader pages = new PageReader(objects.shard(), objects, PageReader.cacheForScans(1));
        ArchivedLog log = new ArchivedLog(cluster, objects.base(place.certified.base()), pages, pages);
        log.slot(place.index);
        long index = place.index;
        for (int bytes = 0; bytes < SAMPLE_BYTES && index <= place.certified.end().index();) {
            SealedBatch run = log.run(index);
            bytes += run.weight();
            index = run.end().index() + 1;
        }
    }
}
