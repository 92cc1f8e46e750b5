package dev.hawser.sim.checks;

import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.World;
import dev.hawser.storage.StoredBase;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A replica gives up an entry only under a committed certificate, and only if the archive really has that entry. */
final class OnlyArchivedIsTrimmed extends Check {
    /** By base, how far it has been read back. */
    private final Map<Hash, Long> found = new HashMap<>();

    OnlyArchivedIsTrimmed(World world) {
        super(world, "only what is archived is trimmed");
    }

    @Override
    public void rebasing(Boot boot, StoredBase stored) {
        Base base = stored.base();
        List<History.Fact> log = history.log(base.shard());
        require(log.stream().anyMatch(fact -> fact.entry.body() instanceof ControlEntry control
                && control.archived() != null && control.archived().statement().base().equals(base.digest())
                && control.archived().through() >= stored.trimmed().index()),
                () -> boot + " trims shard " + base.shard() + " with no committed certificate");
        PageReader pages = new PageReader(base.shard(),
                new ShardObjects(world.archive.faultless(), world.cluster(), base.shard()), new PageCache(1 << 20));
        ArchivedLog archived = new ArchivedLog(world.cluster(), base, pages, pages);
        long from = found.getOrDefault(base.digest(), 0L);
        for (long index = from + 1; index <= stored.trimmed().index(); index++) {
            History.Fact fact = log.get((int) index - 1);
            require(holds(archived, fact), () -> boot + " trims " + fact + ", which the archive lacks");
            found.put(base.digest(), index);
        }
    }

    private static boolean holds(ArchivedLog archived, History.Fact fact) {
        try {
            return archived.entry(fact.entry.index()).hash().equals(fact.entry.hash());
        } catch (StoreException e) {
            return false;
        }
    }
}
