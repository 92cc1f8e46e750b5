package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.table.Tables;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.TenantLayout;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.Coverage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Checks a volume that a purge may have been over. Its tables cannot be made again, since the ids and the earlier heads are gone, so they
 * are only compared with their certified hashes.
 */
final class PurgedVolume {
    private PurgedVolume() {}

    /** Each must be run, in order, and may throw {@link StoreException}. */
    static List<Runnable> checks(ShardObjects objects, Base base, long first, Base newest,
            BiPredicate<Seal, Hash> verifies) {
        PageReader pages = new PageReader(objects.shard(), objects, PageReader.cacheForScans(4));
        Coverage removals = new ArchivedRemovals(newest, pages);
        VolumeContents contents = new VolumeContents(objects, base.indexedBeside(newest), first, base.end().index(),
                verifies);
        List<Runnable> checks = new ArrayList<>();
        contents.originals().forEach(object -> checks.add(() -> contents.require(object, removals)));
        TenantLayout layout = base.layout();
        if (layout == null) {
            checks.add(() -> Tables.scan(pages, base.index().getLast(), new byte[0]).forEachRemaining(_ -> {}));
        } else {
            List<PageRef> deleted = base.outdatedBy(newest);
            layout.tables().stream().filter(object -> !deleted.contains(object))
                    .forEach(object -> checks.add(() -> objects.page(object)));
        }
        return checks;
    }
}
