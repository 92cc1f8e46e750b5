package dev.hawser.sim.checks;

import dev.hawser.directory.Build;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.WatchedStore;
import dev.hawser.sim.world.World;
import dev.hawser.storage.StoredBase;
import org.jspecify.annotations.Nullable;

/** Until the cluster's level has risen, a node sends and stores nothing that the release of that level cannot read. */
public final class WayBack extends Check {
    private static final Vocabulary THIRD = Vocabulary.load("level-3.txt");
    private static final Vocabulary FOURTH = Vocabulary.load("level-3.txt", "level-4.txt");
    /** States last for many turns, and a look at each turn would slow the simulator. */
    private static final int TURNS_PER_LOOK = 17;

    private long turns;

    WayBack(World world) {
        super(world, "way back");
    }

    @Override
    public void sent(Boot from, int to, Message message) {
        requireKnown(from, "sends", message);
    }

    @Override
    public void storing(Boot boot, SealedBatch batch) {
        requireKnown(boot, "stores", batch);
    }

    @Override
    public void rebasing(Boot boot, StoredBase base) {
        requireKnown(boot, "stores", base);
    }

    @Override
    public void stepped(Boot boot) {
        if (level(boot) < Build.FIFTH_LEVEL && ++turns % TURNS_PER_LOOK == 0) {
            for (WatchedStore.Shadow shadow : boot.store().shadows().values()) {
                requireKnown(boot, "stores", shadow.syncedHardState);
            }
            FailureDetector detector = boot.engine().failureDetector();
            detector.peers(_ -> true).forEach(peer -> requireKnown(boot, "is sent", detector.of(peer)));
        }
    }

    private void requireKnown(Boot boot, String verb, @Nullable Object value) {
        int level = level(boot);
        if (level < Build.FIFTH_LEVEL) {
            String unknown = (level == Build.FOURTH_LEVEL ? FOURTH : THIRD).firstUnknown(value);
            require(unknown == null, () -> boot + " " + verb + " " + unknown + " at level " + level);
        }
    }

    /** The history learns of the rise only when the turn in which a node applied it has ended. */
    private int level(Boot boot) {
        return Math.max(history.directory().level(), boot.engine().directory().level());
    }
}
