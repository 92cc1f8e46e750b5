package dev.hawser.engine.replicas;

import dev.hawser.api.Reply;
import dev.hawser.engine.history.Histories;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.storage.DamagedException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of the {@link ShardSet} that any thread may use. Code that runs on other threads is given only this. */
public sealed interface ShardsView permits ShardSet {
    LoopView loop();

    Histories histories();

    @Nullable
    HostedShard get(int id);

    /** The refusal for a shard that this node does not serve. */
    Reply.Failure misrouted(int id);

    /** Has what a request found damaged repaired. */
    void found(DamagedException damage);

    /** Runs a task on the loop, where it may use the whole set. */
    void post(Consumer<ShardSet> task);
}
