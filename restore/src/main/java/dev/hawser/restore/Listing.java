package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Iterator;

/**
 * What the names of one shard's certificates in one era say.
 *
 * @param count without copies
 * @param newest the greatest index that one covers, or 0
 * @param oldest likewise the least
 */
public record Listing(long count, long newest, long oldest) {
    static Listing of(Catalog catalog, int shard) {
        return Fetch.patiently(() -> {
            Listing listing = new Listing(0, 0, 0);
            String last = "";
            for (Iterator<ObjectStore.Item> items = catalog.certificates(shard).iterator(); items.hasNext();) {
                ObjectStore.Item item = items.next();
                long through = Catalog.through(item);
                if (!Catalog.mark(item).equals(last)) {
                    listing = new Listing(listing.count + 1, Math.max(listing.newest, through), through);
                }
                last = Catalog.mark(item);
            }
            return listing;
        });
    }

    boolean hasMoreThan(Listing earlier) {
        return count > earlier.count || newest > earlier.newest;
    }

    void write(WireWriter out) {
        out.number(count).number(newest).number(oldest);
    }

    static Listing read(WireReader in) {
        return new Listing(in.number(), in.number(), in.number());
    }
}
