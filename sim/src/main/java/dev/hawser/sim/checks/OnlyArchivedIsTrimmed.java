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
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.World;
import dev.hawser.storage.StoredBase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A replica gives up an entry only under a committed certificate, and only if the archive really has that entry. A learner may start
 * without one that the archive lacks, as long as a majority of the voters keep it. Nobody who has such an entry deletes it, even after a move.
 */
final class OnlyArchivedIsTrimmed extends Check {
    /** By base, how far it has been read back. */
    private final Map<Hash, Long> found = new HashMap<>();

    private record Lacking(List<Integer> keepers, ArchivedLog archived, History.Fact fact) {}

    private final List<Lacking> lacking = new ArrayList<>();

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
            if (!holds(archived, fact)) {
                Configuration members = history.configuration(base.shard());
                // A newer base gives up no copy of what this node did without already.
                boolean asBefore = index <= boot.store().trims().trimmed(base.shard()) && !keepers(fact).isEmpty();
                require(asBefore
                        || (!members.isVoter(boot.node()) && !keeps(boot, fact) && mostKeep(members.voters(), fact)),
                        () -> boot + " trims " + fact + ", which the archive lacks");
                lacking.add(new Lacking(keepers(fact), archived, fact));
            } else if (found.getOrDefault(base.digest(), 0L) == index - 1) {
                found.put(base.digest(), index);
            }
        }
    }

    @Override
    public void dropped(Boot boot, int shard) {
        lacking.removeIf(each -> holds(each.archived, each.fact));
        for (Lacking each : lacking) {
            require(each.fact.entry.shard() != shard || !each.keepers.contains(boot.node()),
                    () -> boot + " deletes " + each.fact + ", which the archive lacks");
        }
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
