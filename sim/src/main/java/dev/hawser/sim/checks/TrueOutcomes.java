package dev.hawser.sim.checks;

import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Invocation;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Every call to a real client ends. An append that it acknowledges is in its shard's log, and one that it calls a failure
 * never is. Its callers use each event once.
 */
final class TrueOutcomes extends Check {
    private static final long PATIENCE = 30 * SECOND;

    private final List<Invocation> calls = new ArrayList<>();
    private final Map<Event, Invocation> failed = new HashMap<>();

    TrueOutcomes(World world) {
        super(world, "client outcome");
    }

    @Override
    public void invoked(Invocation call) {
        calls.add(call);
    }

    @Override
    public void returned(Invocation call, Reply reply) {
        if (!(call.request instanceof Request.Append append)) {
            return;
        }
        Event last = append.events().getLast();
        StoredEvent stored = history.stream(append.tenant(), append.stream()).stream()
                .filter(each -> each.event().equals(last)).findFirst().orElse(null);
        if (reply instanceof Reply.Failure failure && failure.code() != ErrorCode.OUTCOME_UNKNOWN) {
            require(stored == null, () -> call + " was written, and gives " + Words.of(reply));
            failed.put(last, call);
        } else if (!(reply instanceof Reply.Failure)) {
            History.Fact named = reply instanceof Reply.Appended ack ? entryOf(ack.token(), append.tenant()) : null;
            require(reply instanceof Reply.Appended ack && stored != null && stored.version() == ack.version()
                    && named != null && named.entry.index() == stored.index()
                    && named.entry.shard() == tenant(append.tenant()).shards().shardOf(append.stream()),
                    () -> call + " gives " + Words.of(reply) + ", and the log has " + stored);
        }
    }

    @Override
    public void committed(Boot boot, History.Fact fact) {
        for (EventBatch eventBatch : failed.isEmpty() ? List.<EventBatch>of() : fact.entry.body().sections()) {
            Invocation call = failed.get(eventBatch.unsequenced().events().getLast());
            require(call == null, () -> call + " was called a failure, and commits as " + fact);
        }
    }

    @Override
    public void finished() {
        for (Invocation call : List.copyOf(calls)) {
            require(world.scheduler.runUntil(() -> call.reply() != null, PATIENCE), () -> call + " never ends");
        }
    }
}
