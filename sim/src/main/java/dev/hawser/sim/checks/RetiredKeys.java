package dev.hawser.sim.checks;

import dev.hawser.api.KeyRank;
import dev.hawser.peer.gate.Peer;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.SealChecker;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** P9: nothing new from a retired key or a removed node is accepted or commits, and all that is committed verifies. */
final class RetiredKeys extends Check {
    /** Entries that a node made after every other node had synced its removal. */
    private final Set<History.Fact> posthumous = new HashSet<>();

    RetiredKeys(World world) {
        super(world, "P9 keys");
    }

    @Override
    public void received(Boot boot, Peer from, long refusedAsRetired) {
        if (from.keyRank() < boot.engine().directory().keyFloor(from.node())) {
            require(refusedAsRetired == 1, () -> boot + " takes a frame from " + from + ", which it knows is retired");
            world.reach(Landmark.RETIRED_KEY_REFUSED, boot);
        }
    }

    @Override
    public void made(History.Fact fact) {
        int maker = fact.maker.node();
        if (history.directory().keyFloor(maker) == KeyRank.NONE_VALID && world.machines().stream()
                .allMatch(machine -> machine.node == maker || knowsRemoved(machine.boot(), maker))) {
            posthumous.add(fact);
        }
    }

    private static boolean knowsRemoved(@Nullable Boot boot, int node) {
        return boot != null && boot.engine().directory().keyFloor(node) == KeyRank.NONE_VALID && boot.store().isIdle();
    }

    @Override
    public void storing(Boot boot, SealedBatch batch) {
        History.Fact before = history.fact(batch.first().header().previous());
        Configuration.Member seat = before == null ? null : before.configuration.member(batch.seal().node());
        require(before == null || history.directory().opensEra(batch.shard(), batch.end())
                || isPutBack(boot, batch)
                || (seat == null ? resumes(before, batch.first()) : batch.seal().signer().rank() >= seat.keyFloor()),
                () -> boot + " stores " + Words.of(batch.first()) + " under a key that the log has retired");
    }

    @Override
    public void committed(Boot boot, History.Fact fact) {
        require(!posthumous.contains(fact), () -> fact + " commits, though its maker had been removed");
        for (Configuration.Member seat : fact.configuration.members()) {
            Configuration.Member was = fact.before == null ? null : fact.before.configuration.member(seat.node());
            require(was == null || seat.keyFloor() >= was.keyFloor(), () -> fact + " brings a retired key back");
            if (was != null && seat.keyFloor() > Math.max(was.keyFloor(), KeyRank.of(0, 1))) {
                world.reach(Landmark.KEY_RETIRED_IN_LOG, boot);
            }
        }
    }

    @Override
    public void finished() {
        SealChecker seals = new SealChecker(world.cluster(), history.directory()::authority);
        history.directory().topology().shards().forEach(shard -> {
            Seal verified = null;
            // A run's seal is on its last entry, which is met first going backwards.
            for (History.Fact fact : history.log(shard).reversed()) {
                require(fact.seal.equals(verified) || seals.verifies(fact.seal, fact.entry.hash()),
                        () -> fact + " no longer verifies");
                verified = fact.seal;
            }
        });
    }
}
