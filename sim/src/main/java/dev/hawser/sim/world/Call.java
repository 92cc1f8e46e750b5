package dev.hawser.sim.world;

import dev.hawser.api.Request;

/** One request to one node. */
public final class Call extends Invocation {
    public final Boot boot;
    public final boolean isInBatch;
    /** The node's, when the request was made. */
    public final int level;

    Call(World world, Boot boot, Request request, boolean isInBatch) {
        super(world, boot, request);
        this.boot = boot;
        this.isInBatch = isInBatch;
        level = boot.engine().directory().level();
    }
}
