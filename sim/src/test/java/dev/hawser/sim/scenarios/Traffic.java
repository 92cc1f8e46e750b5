package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.sim.world.Machine;

/** Steady appends of 2 KB for one tenant, each sent once to whoever leads its shard. */
final class Traffic {
    final int shard;
    private final Stage stage;
    private final String tenant;
    private final String key;
    private long gap;
    private long ackedAt;
    private long longestStall;

    Traffic(Stage stage, String tenant, String key) {
        this.stage = stage;
        this.tenant = tenant;
        this.key = key;
        shard = stage.world.history.directory().tenant(tenant).shards().shardOf(Stage.STREAM);
    }

    /** Starts the stage's own tenant, on half-core machines with no idle time, which each start five moves a second. */
    static Traffic onBusyMachines(Stage stage, int perSecond) {
        stage.nodes.forEach(node -> node.reportLoad(() -> new MachineLoad(0.5, 0, 0)));
        Traffic traffic = new Traffic(stage, Stage.TENANT, stage.key).start(perSecond);
        stage.run(3 * SECOND);
        return traffic;
    }

    Traffic start(int perSecond) {
        gap = SECOND / perSecond;
        ackedAt = stage.world.scheduler.now();
        longestStall = 0;
        next();
        return this;
    }

    void stop() {
        gap = 0;
    }

    /** The longest time without an acknowledgement since the start. */
    long longestStall() {
        return Math.max(longestStall, stage.world.scheduler.now() - ackedAt);
    }

    private void next() {
        if (gap > 0) {
            stage.nodes.stream().filter(this::leads).findFirst().ifPresent(this::append);
            stage.world.scheduler.after(gap, this::next);
        }
    }

    private boolean leads(Machine node) {
        Replica replica = node.boot() == null ? null : node.boot().engine().replica(shard);
        return replica != null && replica.takesProposals();
    }

    private void append(Machine leader) {
        Request.Append append = new Request.Append(key, tenant, Stage.STREAM, Request.Append.ANY_VERSION,
                stage.newAppend(Request.Append.ANY_VERSION, 2000).events());
        stage.world.call(leader.boot(), append, reply -> {
            if (reply instanceof Reply.Appended) {
                longestStall = longestStall();
                ackedAt = stage.world.scheduler.now();
            }
        });
    }
}
