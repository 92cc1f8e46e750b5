package dev.hawser.sim.checks;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.sim.world.Batches;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Invocation;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A batch's append commits, or is said to, only after the earlier ones to its stream. None is skipped without a cause. */
final class BatchOrder extends Check {
    private final Map<Event, List<String>> earlierIds = new HashMap<>();

    BatchOrder(World world) {
        super(world, "batch order");
    }

    @Override
    public void asked(Call call) {
        invoked(call);
    }

    @Override
    public void invoked(Invocation call) {
        Map<String, List<String>> ids = new HashMap<>();
        for (Request.Append item : Invocation.itemsOf(call.request)) {
            List<String> before = ids.computeIfAbsent(item.stream(), _ -> new ArrayList<>());
            if (item.events().getFirst().type().equals(Batches.TYPE)) {
                earlierIds.putIfAbsent(item.events().getFirst(), List.copyOf(before));
            }
            item.events().forEach(event -> before.add(event.id()));
        }
    }

    @Override
    public void committed(Boot boot, History.Fact fact) {
        for (StoredEvent stored : fact.entry.events()) {
            List<String> needed = earlierIds.getOrDefault(stored.event(), List.of());
            require(needed.isEmpty()
                    || history.stream(stored.tenant(), stored.stream()).stream().limit(stored.version() - 1)
                            .map(earlier -> earlier.event().id()).toList().containsAll(needed),
                    () -> fact + " commits ahead of some of " + needed);
        }
    }

    @Override
    public void answered(Call call, Reply reply) {
        returned(call, reply);
    }

    @Override
    public void returned(Invocation call, Reply reply) {
        if (!(call.request instanceof Request.Batch batch && reply instanceof Reply.Batch(List<Reply> results))) {
            return;
        }
        Set<String> stopped = new HashSet<>();
        for (int i = 0; i < results.size(); i++) {
            String stream = batch.appends().get(i).stream();
            ErrorCode code = results.get(i) instanceof Reply.Failure failure ? failure.code() : null;
            require(stopped.contains(stream) ? code != null : code != ErrorCode.SKIPPED,
                    () -> call + " gives " + results.stream().map(Words::of).toList());
            if (code != null) {
                stopped.add(stream);
            }
        }
    }
}
