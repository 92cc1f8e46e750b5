package dev.hawser.sim.checks;

import dev.hawser.directory.Build;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.World;

/** A node of level 1 cannot live with a run. */
final class RunsNeedTheirLevel extends Check {
    RunsNeedTheirLevel(World world) {
        super(world, "runs need their level");
    }

    @Override
    public void sent(Boot from, int to, Message message) {
        if (message instanceof Message.Copy) {
            require(from.engine().directory().level() >= Build.SECOND_LEVEL, () -> from + " sends a run at level 1");
        }
    }
}
