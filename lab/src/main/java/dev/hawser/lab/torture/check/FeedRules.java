package dev.hawser.lab.torture.check;

import dev.hawser.api.ShardRange;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Seen;
import dev.hawser.lab.torture.history.StreamName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Follows one reader through a feed. */
final class FeedRules {
    private final Map<StreamName, Long> versions = new HashMap<>();
    private final Map<Integer, Long> indexes = new HashMap<>();
    private final Map<String, ShardRange> tenants;
    private final List<StreamLog> streams;
    private final Violations violations;

    FeedRules(Map<String, ShardRange> tenants, List<StreamLog> streams, Violations violations) {
        this.tenants = tenants;
        this.streams = streams;
        this.violations = violations;
    }

    void next(Line.Feed page) {
        if (!page.call().ok() && !page.call().inconclusive()) {
            violations.add(Rule.WRONG_REFUSAL, page);
        }
        for (Seen event : page.events()) {
            StreamName stream = Objects.requireNonNull(event.stream());
            long before = Objects.requireNonNullElse(versions.put(stream, event.version()), 0L);
            if (event.version() != before + 1) {
                violations.add(Rule.BAD_FEED, page.reader(), "got", event, "after version", before, page.call());
            }
            ShardRange shards = tenants.get(stream.tenant());
            if (shards != null && event.index() != 0) {
                Long previous = indexes.put(shards.shardOf(stream.name()), event.index());
                if (previous != null && previous > event.index()) {
                    violations.add(Rule.BAD_FEED, page.reader(), "got", event, "after index", previous, page.call());
                }
            }
        }
        if (page.complete()) {
            for (StreamLog log : streams) {
                long reached = versions.getOrDefault(log.name, 0L);
                Timeline.Sighting earlier = log.timeline.beyond(reached, page.call());
                if (earlier != null) {
                    violations.add(Rule.STALE, page.reader(), "was told that", log.name, "ends at", reached,
                            page.call(), "after", earlier);
                }
            }
        }
    }
}
