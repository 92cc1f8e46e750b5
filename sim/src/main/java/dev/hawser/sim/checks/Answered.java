package dev.hawser.sim.checks;

import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.World;
import dev.hawser.storage.Store;
import java.util.ArrayList;
import java.util.List;

/** No request waits for ever at a process that goes on running. */
final class Answered extends Check {
    private static final long PATIENCE = 30 * SECOND;

    private final List<Call> calls = new ArrayList<>();

    Answered(World world) {
        super(world, "one reply");
    }

    @Override
    public void asked(Call call) {
        calls.add(call);
    }

    @Override
    public void finished() {
        for (Call call : List.copyOf(calls)) {
            require(world.scheduler.runUntil(() -> call.reply() != null || !call.boot.isAlive()
                    || call.boot.store().health() == Store.Health.FAILED, PATIENCE), () -> call + " is never answered");
        }
    }
}
