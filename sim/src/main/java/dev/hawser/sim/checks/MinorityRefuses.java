package dev.hawser.sim.checks;

import static dev.hawser.protocol.Shards.DIRECTORY;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.consensus.Replica;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** P5: a node that is cut off from a majority saves nothing, and an append that is called a failure wrote nothing. */
final class MinorityRefuses extends Check {
    /**
     * For each process and list of events: the attempts that end with those and have not been refused, less the entries
     * that do. An attempt writes the end of its events, so every entry has an attempt while none of these is negative.
     */
    private final Map<List<Object>, Integer> mayWrite = new HashMap<>();

    MinorityRefuses(World world) {
        super(world, "P5 minority");
    }

    @Override
    public void asked(Call call) {
        count(call.boot, events(call.request), 1);
    }

    @Override
    public void made(History.Fact fact) {
        if (fact.entry.shard() != DIRECTORY && fact.entry.body() instanceof EventsBody body) {
            List<List<Event>> appends = body.atomic()
                    ? List.of(fact.entry.events().stream().map(StoredEvent::event).toList())
                    : body.sections().stream().map(section -> section.unsequenced().events()).toList();
            for (List<Event> events : appends) {
                require(count(fact.maker, events, -1), () -> fact + " is written after it was refused");
            }
        }
    }

    @Override
    public void answered(Call call, Reply reply) {
        List<Event> events = events(call.request);
        if (events.isEmpty()) {
            return;
        }
        if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
            world.reach(Landmark.OUTCOME_UNKNOWN, call.boot);
        } else if (reply instanceof Reply.Failure failure) {
            require(count(call.boot, events, -1), () -> call + " was written, and gives " + failure.code());
            if (isCutOff(call)) {
                world.reach(Landmark.MINORITY_REFUSED, call.boot);
            }
        } else if (!reply.duplicate()) {
            require(!isCutOff(call), () -> call + " succeeds on the minority side");
        }
    }

    /** Those of a request that makes at most one entry. */
    private static List<Event> events(Request request) {
        return request instanceof Request.Write write && !(write instanceof Request.Batch)
                ? write.appends().stream().flatMap(part -> part.events().stream()).toList()
                : List.of();
    }

    private boolean count(Boot boot, List<Event> events, int change) {
        boolean covered = true;
        for (int from = 0; from < events.size(); from++) {
            covered &= mayWrite.merge(List.of(boot, events.subList(from, events.size())), change, Integer::sum) >= 0;
        }
        return covered;
    }

    /** Whether nothing that the node sent during the call could reach a majority, directly or not. */
    private boolean isCutOff(Call call) {
        Integer shard = history.shardOf(call.request);
        if (shard == null || world.network.changedAt() >= call.startedAt) {
            return false;
        }
        List<Machine> side = new ArrayList<>(List.of(call.boot.machine));
        for (int i = 0; i < side.size(); i++) {
            for (Machine other : world.machines()) {
                if (world.network.carries(side.get(i), other) && !side.contains(other)) {
                    side.add(other);
                }
            }
        }
        Replica replica = call.boot.engine().replica(shard);
        IntPredicate reached = node -> side.stream().anyMatch(machine -> machine.node == node);
        return replica != null && !isMajority(replica.log().configuration(), reached)
                && !isMajority(replica.log().committedConfiguration(), reached);
    }
}
