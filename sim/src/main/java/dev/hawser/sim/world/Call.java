package dev.hawser.sim.world;

import dev.hawser.api.Request;

/** One request to one node. */
public final class Call extends Invocation {
    public final Boot boot;

    Call(World world, Boot boot, Request request) {
        super(world, boot, request);
        this.boot = boot;
    }
}
