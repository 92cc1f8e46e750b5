package dev.hawser.sim.checks;

import dev.hawser.consensus.Replica;
import dev.hawser.protocol.log.Run;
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
    public void storing(Boot boot, Run run) {
        repaired(boot, run);
    }

    @Override
    public void repaired(Boot boot, Run run) {
        History.Fact known = history.fact(run.last().hash());
        require(known == null || (known.seal.signer().equals(run.seal().signer())
                && Arrays.equals(known.seal.signature(), run.seal().signature())
                && known.seal.path().equals(run.seal().path())),
                () -> boot + " stores " + known + " under a seal that its leader never made");
    }
}
