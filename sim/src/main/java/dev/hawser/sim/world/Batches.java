package dev.hawser.sim.world;

import dev.hawser.api.Event;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Makes batches. Their new events are only ever sent in that batch, so the checks know what must come before each. */
public final class Batches {
    public static final String TYPE = "batched";

    private final World world;
    private final String idPrefix;
    private int events;

    public Batches(World world, String idPrefix) {
        this.world = world;
        this.idPrefix = idPrefix;
    }

    /** Some of its appends expect a version, and some repeat one of {@code earlier}, or one of its own. */
    public Request.Batch next(String key, String tenant, List<String> streams, List<Request.Append> earlier) {
        Dice dice = world.dice;
        List<StreamAppend> appends = new ArrayList<>();
        for (int left = dice.among(1, 3, 6, 12); left > 0; left--) {
            String stream = dice.pick(streams);
            long version = world.history.stream(tenant, stream).size()
                    + appends.stream().filter(append -> append.stream().equals(stream)).count();
            Event event = Event.json(idPrefix + ++events, TYPE, "1").withOccurredAt(
                    dice.oneIn(2) ? Instant.ofEpochSecond(dice.nextLong(-100, 100), dice.nextInt(3)) : null);
            if (earlier.isEmpty() || !dice.oneIn(5)) {
                appends.add(new StreamAppend(stream,
                        dice.oneIn(5) ? version + dice.among(0, 0, 1) : Request.Append.ANY_VERSION, List.of(event)));
            } else {
                appends.add(appends.isEmpty() || !dice.oneIn(4)
                        ? dice.pick(earlier).appends().getFirst()
                        : dice.pick(appends));
            }
        }
        return new Request.Batch(key, tenant, appends);
    }
}
