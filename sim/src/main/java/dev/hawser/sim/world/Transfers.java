package dev.hawser.sim.world;

import dev.hawser.api.Event;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StreamAppend;
import dev.hawser.protocol.log.Entry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes atomic appends that move money between streams. The amounts in each add up to nothing. */
public final class Transfers {
    private static final String TYPE = "moved";
    private static final List<String> STREAMS = List.of("cart", "ledger", "audit", "cart/1", "cart/2", "ledger/1");

    private final World world;
    private final Dice dice;
    private final String idPrefix;
    private int made;

    public Transfers(World world, String idPrefix) {
        this.world = world;
        this.idPrefix = idPrefix;
        dice = world.dice;
    }

    public static boolean isTransfer(Entry entry) {
        return entry.events().stream().anyMatch(stored -> stored.event().type().equals(TYPE));
    }

    public static long amount(Event event) {
        return event.type().equals(TYPE) ? Long.parseLong(event.text()) : 0;
    }

    /** On one shard. Most expect the committed versions, so those that are made together race. */
    public Request.Atomic next(String key, String tenant) {
        ShardRange range = Objects.requireNonNull(world.history.directory().tenant(tenant)).shards();
        int shard = range.shardOf(dice.pick(STREAMS));
        List<String> streams = dice.shuffled(STREAMS).stream().filter(name -> range.shardOf(name) == shard)
                .limit(dice.among(2, 3, 4)).toList();
        String id = idPrefix + ++made;
        List<StreamAppend> parts = new ArrayList<>();
        int total = 0;
        for (String stream : streams.subList(1, streams.size())) {
            int amount = dice.among(0, 1, 20, 300);
            total += amount;
            parts.add(part(tenant, stream, amount == 0 ? List.of() : List.of(moved(id, amount))));
        }
        parts.add(dice.nextInt(streams.size()),
                part(tenant, streams.getFirst(), List.of(moved(id, -total - 5), moved(id + "-fee", 5))));
        return new Request.Atomic(key, tenant, parts);
    }

    /** The same money, with other events in one stream: those of {@code plain}, or its own under other ids or in another order. */
    public Request.Atomic overlapping(Request.Atomic earlier, Request.@Nullable Append plain) {
        List<StreamAppend> parts = new ArrayList<>(earlier.appends());
        int place = dice.nextInt(parts.size());
        String stream = parts.get(place).stream();
        List<Event> events = new ArrayList<>(parts.get(place).events());
        if (plain != null && plain.stream().equals(stream)
                && events.stream().allMatch(event -> event.type().equals(TYPE))) {
            events.addAll(0, plain.events());
        } else if (dice.oneIn(4)) {
            Collections.reverse(events);
        } else {
            events.replaceAll(event -> dice.oneIn(3) ? event : moved(idPrefix + ++made, amount(event)));
        }
        parts.set(place, new StreamAppend(stream, events));
        parts.replaceAll(part -> part(earlier.tenant(), part.stream(), part.events()));
        return new Request.Atomic(earlier.key(), earlier.tenant(), parts);
    }

    private StreamAppend part(String tenant, String stream, List<Event> events) {
        return events.isEmpty() || !dice.oneIn(3)
                ? new StreamAppend(stream, world.history.stream(tenant, stream).size(), events)
                : new StreamAppend(stream, events);
    }

    private Event moved(String id, long amount) {
        return Event.json(id, TYPE, Long.toString(amount)).withOccurredAt(
                dice.oneIn(3) ? Instant.ofEpochSecond(dice.nextInt(), dice.nextInt(1_000_000_000)) : null);
    }
}
