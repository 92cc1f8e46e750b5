package dev.hawser.sim.checks;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A node that knows a tenant to be frozen writes nothing new for it. No node calls a retry of stored events frozen. */
final class Freezes extends Check {
    /** The tenant as the node knew it when it was asked. */
    private final Map<Call, Tenant> frozen = new HashMap<>();

    Freezes(World world) {
        super(world, "freeze");
    }

    @Override
    public void asked(Call call) {
        Tenant known = call.request instanceof Request.Write append
                ? call.boot.engine().directory().tenant(append.tenant())
                : null;
        if (known != null && known.frozen()) {
            frozen.put(call, known);
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A tenant is replaced when it changes, even if it then changes back.
    public void answered(Call call, Reply reply) {
        Tenant before = frozen.remove(call);
        if ((reply instanceof Reply.Appended || reply instanceof Reply.Atomic) && !reply.duplicate()) {
            require(before == null || before != call.boot.engine().directory().tenant(before.name()),
                    () -> call + " is written for a frozen tenant");
        } else if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.FROZEN
                && call.request instanceof Request.Append append) {
            long committed = call.committedBefore(tenant(append.tenant()).shards().shardOf(append.stream()));
            Set<String> stored = history.stream(append.tenant(), append.stream()).stream()
                    .filter(event -> event.index() <= committed).map(event -> event.event().id())
                    .collect(Collectors.toSet());
            require(!append.events().stream().map(Event::id).allMatch(stored::contains),
                    () -> call + " repeats stored events, and is called frozen");
        }
    }
}
