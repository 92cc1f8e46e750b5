package dev.hawser.sim.scenarios;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Gap;
import dev.hawser.api.Limits;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What one reader has had, and so what it may get next. It knows the committed logs, and nothing of pages, places or indexes. */
final class FeedModel {
    final FeedScope scope;
    private final World world;
    private final Set<StoredEvent> had = new HashSet<>();
    /** Those that it may get once more. */
    private final Set<StoredEvent> repeatable = new HashSet<>();
    /** Those that were removed when a gap stood for them. A recovery may lose an expiry. */
    private final Set<StoredEvent> passed = new HashSet<>();

    FeedModel(World world, FeedScope scope) {
        this.world = world;
        this.scope = scope;
    }

    /** The feed's events that are committed, removed ones too, shard by shard. */
    List<StoredEvent> committed() {
        return IntStream.range(0, world.shape.shards()).boxed().flatMap(shard -> world.history.log(shard).stream())
                .flatMap(fact -> fact.entry.events().stream()).filter(this::isOfFeed).toList();
    }

    private boolean isOfFeed(StoredEvent event) {
        return (scope.tenant() == null || scope.tenant().equals(event.tenant()))
                && (scope.stream() == null || scope.stream().equals(event.stream()))
                && !event.stream().startsWith(Limits.RESERVED_PREFIX)
                && event.stream().startsWith(scope.filter().prefix())
                && (scope.types().isEmpty() || scope.types().contains(event.event().type()))
                && (scope.filter().since() == null || !event.occurredAt().isBefore(scope.filter().since()))
                && (scope.filter().until() == null || event.occurredAt().isBefore(scope.filter().until()));
    }

    Set<StoredEvent> removed() {
        List<List<Removal>> removals = IntStream.range(0, world.shape.shards())
                .mapToObj(shard -> world.history.log(shard).stream()
                        .map(fact -> fact.entry.body() instanceof RulingEntry entry ? entry.ruling() : null)
                        .filter(Removal.class::isInstance).map(Removal.class::cast).toList())
                .toList();
        return committed().stream().filter(event -> {
            Id128 tenant = world.history.directory().tenant(event.tenant()).id();
            return removals.get(shardOf(event)).stream()
                    .anyMatch(removal -> removal.covers(tenant, event.stream(), event.index()));
        }).collect(Collectors.toSet());
    }

    /** The reader gets these, in this order. */
    void gets(List<StoredEvent> events, List<Gap> told) {
        gets(events, told, had);
    }

    /** @param handled by this one of a group's workers. It cannot know what else the group has lost. */
    void gets(List<StoredEvent> events, List<Gap> told, Set<StoredEvent> handled) {
        if (!told.isEmpty()) {
            removed().stream().filter(event -> told.stream().anyMatch(gap -> gap.tenant().equals(event.tenant())
                    && gap.index() >= event.index() && (gap.stream() == null || gap.stream().equals(event.stream()))))
                    .forEach(passed::add);
        }
        List<StoredEvent> log = committed();
        Set<StoredEvent> kept = new HashSet<>(log);
        List<StoredEvent> lost = handled.stream().filter(old -> !kept.contains(old)).toList();
        List<StoredEvent> due = missing(log);
        for (StoredEvent event : events) {
            assertTrue(kept.contains(event), () -> scope + " gives " + event + ", which is not one of its events");
            assertEquals(List.of(), lost.stream().filter(old -> shardOf(old) == shardOf(event)).toList(),
                    () -> scope + " does not say what it has lost, and gives " + event);
            if (!repeatable.remove(event)) {
                assertFalse(had.contains(event), () -> scope + " repeats " + event);
                assertEquals(event, due.stream().filter(next -> !had.contains(next) && shardOf(next) == shardOf(event))
                        .findFirst().filter(_ -> !passed.contains(event)).orElse(event), () -> scope + " skips");
            }
            had.add(event);
            handled.add(event);
        }
    }

    /** Those that it has neither had nor been told of. */
    List<StoredEvent> missing(List<StoredEvent> due) {
        return due.stream().filter(event -> !had.contains(event) && !passed.contains(event)).toList();
    }

    /** Shard 0 may have kept entries past its cut, which the chosen log did not know to be committed. */
    void acceptsLoss(long cut) {
        assertFalse(IntStream.range(0, world.shape.shards()).allMatch(shard -> world.history.keptAtLoss(shard) < 0),
                () -> scope + " is told of a loss, and nothing is lost");
        had.retainAll(new HashSet<>(committed()));
        repeatable.retainAll(had);
        mayRepeat(had.stream().filter(event -> shardOf(event) == 0 && event.index() > cut).toList());
    }

    void mayRepeatAll() {
        repeatable.addAll(had);
    }

    void mayRepeat(List<StoredEvent> events) {
        repeatable.addAll(events);
    }

    private int shardOf(StoredEvent event) {
        return world.history.directory().tenant(event.tenant()).shards().shardOf(event.stream());
    }
}
