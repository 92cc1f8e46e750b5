package dev.hawser.sim.world;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.Shards;
import org.jspecify.annotations.Nullable;

/** One request to one node. */
public final class Call {
    public final Boot boot;
    public final Request request;
    public final long startedAt;
    /** How far each shard was committed, anywhere, when the request was made. */
    private final int[] commits;
    private @Nullable Reply reply;

    Call(World world, Boot boot, Request request) {
        this.boot = boot;
        this.request = request;
        startedAt = world.scheduler.now();
        commits = world.history.commits();
    }

    public long committedBefore(int shard) {
        return commits[Shards.ordinal(shard)];
    }

    /** Null until there is one. */
    public @Nullable Reply reply() {
        return reply;
    }

    void answer(Reply answer) {
        if (reply != null) {
            throw new Violation("one reply", this + " was answered twice");
        }
        reply = answer;
    }

    @Override
    public String toString() {
        return Words.of(request) + " at " + boot;
    }
}
