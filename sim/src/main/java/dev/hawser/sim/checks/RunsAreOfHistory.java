package dev.hawser.sim.checks;

import dev.hawser.directory.Build;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.World;

/** A run can never be cut, so it holds only committed entries. Nor can a node of level 1 live with one. */
final class RunsAreOfHistory extends Check {
    RunsAreOfHistory(World world) {
        super(world, "runs are of history");
    }

    @Override
    public void sent(Boot from, int to, Message message) {
        if (message instanceof Message.Copy copy) {
            History.Fact last = history.fact(copy.run().end().hash());
            require(last != null && (history.isCommitted(last) || history.isForged(last)),
                    () -> from + " joins entries through " + last + ", which is not committed");
            require(from.engine().directory().level() >= Build.SECOND_LEVEL, () -> from + " sends a run at level 1");
        }
    }
}
