package dev.hawser.sim.client;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.Retirements;
import dev.hawser.client.ClientOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.sim.world.Invocation;
import dev.hawser.sim.world.Keys;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import java.util.List;
import java.util.Objects;

/** A program with a real {@link HawserClient}. The checks see what it asks and what it is told. */
public final class Application {
    public final SimulatedIo io;
    final List<Integer> seeds;
    private final World world;
    private final Liars liars;
    private final HawserClient client;

    Application(SimulatedIo io, Liars liars, List<Integer> seeds, Retirements profile) {
        this.io = io;
        this.liars = liars;
        this.seeds = seeds;
        world = io.world;
        world.trace(() -> io + " starts, with seeds " + seeds + " and a profile of version " + profile.version());
        client = HawserClient.over(() -> io, world.cluster().toString(),
                seeds.stream().map(Keys::clientAddress).toList(), profile, ClientOptions.defaults());
    }

    public Invocation call(Request request) {
        Invocation call = new Invocation(world, io, request);
        world.trace(() -> "caller: " + call);
        world.tell(watcher -> watcher.invoked(call));
        List<Invocation> items = Invocation.itemsOf(request).stream().map(item -> new Invocation(world, io, item))
                .toList();
        items.forEach(item -> world.tell(watcher -> watcher.invoked(item)));
        client.send(request, reply -> world.scheduler.after(0, () -> told(call, items, reply)));
        return call;
    }

    private void told(Invocation call, List<Invocation> items, Reply reply) {
        world.trace(() -> "caller: " + call + " gives " + Words.of(reply));
        call.answer(reply);
        Invocation.answerItems(items, reply);
        if (!(reply instanceof Reply.Failure)) {
            world.reach(Landmark.CALLER_SERVED);
        }
        if (!liars.haveRegainedSeat()) {
            world.tell(watcher -> watcher.returned(call, reply));
            items.forEach(item -> world.tell(watcher -> watcher.returned(item, Objects.requireNonNull(item.reply()))));
        }
    }
}
