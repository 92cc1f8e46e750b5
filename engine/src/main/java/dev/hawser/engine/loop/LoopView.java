package dev.hawser.engine.loop;

import dev.hawser.api.Reply;
import dev.hawser.directory.Directory;
import dev.hawser.protocol.crypto.Hash;

/** The part of the {@link Loop} that any thread may use. Code that runs on other threads is given only this. */
public abstract sealed class LoopView permits Loop {
    public final Settings settings;
    public final Timeouts timeouts;
    public final Platform platform;
    public final Directory directory;
    public final Counters counters = new Counters();

    LoopView(Settings settings, Platform platform, Directory directory) {
        this.settings = settings;
        timeouts = new Timeouts(settings.failureNanos());
        this.platform = platform;
        this.directory = directory;
    }

    public final int self() {
        return settings.node();
    }

    public final Hash cluster() {
        return directory.cluster();
    }

    /** Hands a task to the loop. */
    public abstract void post(Runnable task);

    /**
     * Returns the refusal. The node hands its shards over for a while, but goes on following: the same request may reach
     * every member in turn, and must not stop them all.
     */
    public abstract Reply.Failure requestFailed(Throwable cause);
}
