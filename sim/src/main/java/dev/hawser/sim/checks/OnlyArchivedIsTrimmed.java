package dev.hawser.sim.checks;

import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.World;
import dev.hawser.storage.StoredBase;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A replica gives up an entry only under a committed certificate, and only if the archive really has that entry. A learner may start
 * without one that the archive lacks, as long as a majority of the voters keep it. Nobody deletes a log with such an event, member or not.
 */
final class OnlyArchivedIsTrimmed extends Check {
    /** By base, how far it has been found sound. That spares only the look at entries of which the node has no copy. */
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
        ArchivedLog archived = open(base);
        long from = Math.min(found.getOrDefault(base.digest(), 0L), boot.store().trims().trimmed(base.shard()));
        for (long index = from + 1; index <= stored.trimmed().index(); index++) {
            History.Fact fact = log.get((int) index - 1);
            if ((keeps(boot, fact) || index > found.getOrDefault(base.digest(), 0L)) && !holds(archived, fact)) {
                Configuration members = history.configuration(base.shard());
                // A newer base gives up no copy of what this node did without already.
                boolean asBefore = index <= boot.store().trims().trimmed(base.shard()) && !keepers(fact).isEmpty();
                require(asBefore
                        || (!members.isVoter(boot.node()) && !keeps(boot, fact) && mostKeep(members.voters(), fact)),
                        () -> boot + " trims " + fact + ", which the archive lacks");
            } else if (found.getOrDefault(base.digest(), 0L) == index - 1) {
                found.put(base.digest(), index);
            }
        }
    }

    @Override
    public void dropping(Boot boot, int shard) {
        List<History.Fact> log = history.log(shard);
        ArchiveCertificate newest = log.reversed().stream().map(fact -> fact.entry.body())
                .filter(ControlEntry.class::isInstance).findFirst().map(body -> ((ControlEntry) body).archived())
                .orElse(null);
        List<History.Fact> going = log.stream().limit(newest == null ? 0 : newest.through())
                .filter(fact -> (fact.entry.body().eventCount() > 0 || fact.entry.body() instanceof RulingEntry)
                        && keeps(boot, fact)
                        && world.machine(boot.node()).setAside.stream()
                                .noneMatch(kept -> kept.hash().equals(fact.entry.hash())))
                .toList();
        if (newest != null && !going.isEmpty()) {
            ArchivedLog archived = open(objects(shard).base(newest.statement().base()));
            going.forEach(fact -> require(holds(archived, fact),
                    () -> boot + " deletes " + fact + ", which the archive lacks"));
        }
    }

    private ShardObjects objects(int shard) {
        return new ShardObjects(world.archive.faultless(), world.cluster(), shard);
    }

    private ArchivedLog open(Base base) {
        PageReader pages = new PageReader(base.shard(), objects(base.shard()), new PageCache(1 << 20));
        return new ArchivedLog(world.cluster(), base, pages, pages);
    }

    private boolean mostKeep(List<Integer> voters, History.Fact fact) {
        return voters.stream().filter(keepers(fact)::contains).count() >= Shards.majority(voters.size());
    }

    /** Members and former members alike. */
    private List<Integer> keepers(History.Fact fact) {
        return world.network.running().stream().filter(boot -> keeps(boot, fact)).map(Boot::node).toList();
    }

    private static boolean keeps(Boot boot, History.Fact fact) {
        return boot.store().slot(fact.entry.shard(), fact.entry.index()) != null;
    }

    private static boolean holds(ArchivedLog archived, History.Fact fact) {
        try {
            return archived.entry(fact.entry.index()).hash().equals(fact.entry.hash());
        } catch (StoreException e) {
            return false;
        }
    }
}
