package dev.hawser.sim.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Draft;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** P6: an event id commits once in its stream, and every success names that one entry. */
final class ExactlyOnce extends Check {
    private final Map<List<String>, History.Fact> committed = new HashMap<>();
    private final Map<List<Event>, Long> expectedVersions = new HashMap<>();

    ExactlyOnce(World world) {
        super(world, "P6 exactly once");
    }

    @Override
    public void asked(Call call) {
        if (call.request instanceof Request.Append append) {
            expectedVersions.put(append.events(), append.expectedVersion());
        }
    }

    @Override
    public void committed(Boot boot, History.Fact fact) {
        if (fact.entry.body() instanceof Batch batch) {
            Draft draft = batch.draft();
            for (Event event : draft.events()) {
                History.Fact first = committed.put(List.of(draft.tenant(), draft.stream(), event.id()), fact);
                require(first == null, () -> fact + " repeats " + first);
            }
            long expected = expectedVersions.getOrDefault(draft.events(), Request.Append.ANY_VERSION);
            require(expected == Request.Append.ANY_VERSION || expected == batch.firstVersion() - 1,
                    () -> fact + " expected version " + expected);
        }
    }

    @Override
    public void answered(Call call, Reply reply) {
        if (!(call.request instanceof Request.Append append)) {
            return;
        }
        History.Fact first = append.events().stream()
                .map(event -> committed.get(List.of(append.tenant(), append.stream(), event.id())))
                .filter(Objects::nonNull).findFirst().orElse(null);
        Batch same = first != null && first.entry.body() instanceof Batch batch
                && batch.draft().events().equals(append.events()) ? batch : null;
        if (reply instanceof Reply.Appended appended) {
            require(same != null && same.lastVersion() == appended.version()
                    && Objects.equals(first, entryOf(appended.token(), append.tenant())),
                    () -> call + " gives " + Words.of(reply) + ", and the log has " + first);
            world.reach(appended.duplicate() ? Landmark.DUPLICATE : Landmark.APPENDED, call.boot);
        } else if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.ID_CONFLICT) {
            require(first != null && same == null, () -> call + " is told that its id has other content");
            world.reach(Landmark.ID_CONFLICT, call.boot);
        } else if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.VERSION_CONFLICT) {
            require(same == null || same.firstVersion() > failure.version(), () -> call + " conflicts with itself");
        }
    }
}
