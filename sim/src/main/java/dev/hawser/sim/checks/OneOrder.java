package dev.hawser.sim.checks;

import static dev.hawser.protocol.Shards.DIRECTORY;

import dev.hawser.api.StoredEvent;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.WatchedStore;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import java.util.List;

/** P2: all replicas commit one chain, in which each stream's versions count up without gaps. */
final class OneOrder extends Check {
    OneOrder(World world) {
        super(world, "P2 one order");
    }

    @Override
    public void committing(Boot boot, History.Fact fact) {
        agree(boot, boot.store().shadow(fact.entry.shard()).log, (int) fact.entry.index(), fact.entry.shard());
    }

    @Override
    public void opened(Boot boot, WatchedStore store) {
        store.shadows().forEach((shard, shadow) -> {
            if (shadow.committed > 0
                    && history.isExcused(boot, shadow.log.get(shadow.committed - 1).entry.position())) {
                return;
            }
            require(shadow.committed <= history.log(shard).size(),
                    () -> boot + " recovers a commit of shard " + shard + " that never was");
            agree(boot, shadow.log, shadow.committed, shard);
        });
    }

    /** Each hash covers the one before, so comparing the last shared entry compares them all. */
    private void agree(Boot boot, List<History.Fact> log, int committed, int shard) {
        int shared = Math.min(committed, history.log(shard).size());
        require(shared == 0 || history.isCommitted(log.get(shared - 1)), () -> boot + " commits " + log.get(shared - 1)
                + " in the place of " + history.log(shard).get(shared - 1));
    }

    @Override
    public void storing(Boot boot, SealedBatch batch) {
        WatchedStore.Shadow shadow = boot.store().shadow(batch.shard());
        int before = (int) batch.first().index() - 1;
        require(before >= shadow.committed, () -> boot + " overwrites its commit with " + Words.of(batch.first()));
        require(before <= shadow.log.size() && batch.first().header().previous().equals(before == 0
                ? LogPosition.origin(world.cluster(), batch.shard()).hash()
                : shadow.log.get(before - 1).entry.hash()),
                () -> boot + " stores " + Words.of(batch.first()) + ", which does not link to its log");
    }

    @Override
    public void committed(Boot boot, History.Fact fact) {
        for (StoredEvent event : fact.entry.events()) {
            require(history.stream(event.tenant(), event.stream()).lastIndexOf(event) + 1 == event.version(),
                    () -> fact + " leaves a gap in its stream, or repeats a version");
        }
    }

    @Override
    public void stepped(Boot boot) {
        LogPosition applied = boot.engine().directory().position();
        List<History.Fact> log = history.log(DIRECTORY);
        require(applied.index() == 0 || history.isExcused(boot, applied)
                || (applied.index() <= log.size()
                        && log.get((int) applied.index() - 1).entry.position().equals(applied)),
                () -> boot + " has applied " + Words.of(applied) + ", which the directory never committed");
    }
}
