package dev.hawser.sim.checks;

import dev.hawser.directory.Build;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.WatchedStore;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import java.util.Set;

/** Until the cluster's level has risen, a node sends and stores nothing that the release before cannot take. */
final class WayBack extends Check {
    /** What that release knows. A new kind of message is refused here until it waits for the level. */
    private static final Set<Class<? extends Message>> KNOWN = Set.of(Message.Append.class, Message.Entries.class,
            Message.BlockAck.class, Message.AnnounceTerm.class, Message.Ack.class, Message.Probe.class,
            Message.VoteRequest.class, Message.VoteResponse.class, Message.Resign.class, Message.CosignRequest.class,
            Message.Cosignature.class, Message.CheckpointMessage.class, Message.RepairRequest.class,
            Message.RepairResponse.class, Message.Pull.class, Message.Deltas.class, Message.Vouched.class,
            Message.Report.class);

    WayBack(World world) {
        super(world, "way back");
    }

    @Override
    public void sent(Boot from, int to, Message message) {
        require(KNOWN.contains(message.getClass()) || hasRisen(from),
                () -> from + " sends, before the level has risen, " + Words.of(message));
    }

    @Override
    public void stepped(Boot boot) {
        if (!hasRisen(boot)) {
            LogPosition pin = boot.machine.pin();
            require(pin == null || pin.index() == 0, () -> boot + " pins the directory before the level has risen");
            for (WatchedStore.Shadow shadow : boot.store().shadows().values()) {
                require(shadow.syncedHardState.fence() == 0, () -> boot + " saves a fence before the level has risen");
            }
        }
    }

    /** The history learns of the rise only when the turn in which a node applied it has ended. */
    private boolean hasRisen(Boot boot) {
        return Math.max(history.directory().level(), boot.engine().directory().level()) >= Build.SECOND_LEVEL;
    }
}
