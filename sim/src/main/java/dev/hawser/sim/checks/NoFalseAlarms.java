package dev.hawser.sim.checks;

import dev.hawser.peer.gate.Rejection;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/** For runs in which nobody lies: faults alone never make an honest node look like a forger. */
public final class NoFalseAlarms extends Check {
    /** The reasons on which alerts.yml pages an operator. */
    private static final List<Rejection> FORGERIES = List.of(Rejection.MALFORMED, Rejection.WRONG_CLUSTER,
            Rejection.WRONG_SHARD, Rejection.BAD_SIGNATURE, Rejection.FALSE_ACK, Rejection.EQUIVOCATION);

    private final List<Boot> boots = new ArrayList<>();

    public NoFalseAlarms(World world) {
        super(world, "no false alarms");
    }

    @Override
    public void stepped(Boot boot) {
        if (!boots.contains(boot)) {
            boots.add(boot);
        }
    }

    @Override
    public void finished() {
        for (Boot boot : boots) {
            for (Rejection reason : FORGERIES) {
                require(boot.engine().counters().rejections().total(reason) == 0,
                        () -> boot + " rejected an honest frame as " + reason);
            }
        }
    }
}
