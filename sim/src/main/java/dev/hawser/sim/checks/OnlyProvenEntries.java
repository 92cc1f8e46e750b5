package dev.hawser.sim.checks;

import dev.hawser.consensus.Replica;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.World;
import java.util.Arrays;

/**
 * P3, for the log: a replica stores only what the term's leader made for that shard, under a seal that it made. That a
 * rejected frame changes nothing else is checked where frames are forged.
 */
final class OnlyProvenEntries extends Check {
    OnlyProvenEntries(World world) {
        super(world, "P3 rejection");
    }

    @Override
    public void made(History.Fact fact) {
        Replica replica = fact.maker.engine().replica(fact.entry.shard());
        require(replica != null && replica.leads() && replica.term() == fact.entry.term(),
                () -> fact.maker + " stores " + fact + ", which no leader made");
    }

    @Override
    public void committed(Boot boot, History.Fact fact) {
        require(!history.isForged(fact), () -> boot + " commits the forged " + fact);
    }

    @Override
    public void storing(Boot boot, SealedBatch batch) {
        repaired(boot, batch);
    }

    /** A member makes the directory's lost log again under its own seals. Any node takes those of the terms that it led. */
    private boolean isSealedAgainByItsLeader(History.Fact known, SealedBatch batch) {
        return batch.shard() == Shards.DIRECTORY && batch.end().index() <= history.keptAtLoss(Shards.DIRECTORY)
                && known.seal.signer().equals(batch.seal().signer())
                && new Proofs(history.directory()).verifies(batch.seal(), batch.last().hash());
    }

    @Override
    public void repaired(Boot boot, SealedBatch batch) {
        History.Fact known = history.fact(batch.last().hash());
        require(known == null || isPutBack(boot, batch) || isSealedAgainByItsLeader(known, batch)
                || (known.seal.signer().equals(batch.seal().signer())
                        && Arrays.equals(known.seal.signature(), batch.seal().signature())
                        && known.seal.path().equals(batch.seal().path())),
                () -> boot + " stores " + known + " under a seal that its leader never made");
    }
}
