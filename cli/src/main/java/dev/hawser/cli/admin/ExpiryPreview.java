package dev.hawser.cli.admin;

import dev.hawser.admin.Deadline;
import dev.hawser.admin.RuleCalls;
import dev.hawser.api.Anchor;
import dev.hawser.api.FeedFilter;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserClient;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.Topology;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out whether a new retention would remove events at once, from the first that each of the tenant's shards keeps. */
record ExpiryPreview(HawserClient client, Topology topology, RuleCalls.Ordered ordered, String prefix, long seconds) {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final int EVENTS_PER_SHARD = 100;

    /** What would or might be lost, or null if nothing is. */
    @Nullable
    String loss(Instant now) {
        if (ordered.rules().maxAges().stream()
                .anyMatch(old -> prefix.equals(old.prefix()) && old.seconds() <= seconds)) {
            return null;
        }
        Deadline deadline = new Deadline(PATIENCE);
        return ordered.shards().shards().stream().flatMap(shard -> Stream.ofNullable(loss(shard, now, deadline)))
                .findFirst().orElse(null);
    }

    private @Nullable String loss(int shard, Instant now, Deadline deadline) {
        String unknown = "the age of the events in shard " + shard + " is not known";
        for (long after = 0; !deadline.hasPassed();) {
            Reply reply = client.send(new Request.Feed(client.key(), ordered.rules().tenant(), null, shard, after,
                    EVENTS_PER_SHARD, 0, Anchor.START, new FeedFilter(prefix, null, null), null)).join();
            if (reply instanceof Reply.Failure failure) {
                return unknown + " (" + failure.message() + ")";
            }
            Reply.FeedPage page = (Reply.FeedPage) reply;
            for (StoredEvent event : page.events()) {
                Instant appended = Instant.ofEpochMilli(event.timeMillis());
                if (appended.isBefore(now.minusSeconds(seconds))) {
                    return "the stream " + event.stream() + " has an event of " + appended;
                } else if (appended.isAfter(now.plus(SignedCommand.GOOD_FOR))) {
                    return unknown + " (a wrong clock dated one " + appended + ")";
                }
            }
            if (!page.events().isEmpty()) {
                return lossDespiteItsDate(shard, page.events().getFirst(), unknown);
            } else if (!page.more()) {
                return null;
            }
            after = page.through();
        }
        return unknown + " (the search took too long)";
    }

    /** A fast clock may have dated the event, and expiry does not go by that date. */
    private @Nullable String lossDespiteItsDate(int shard, StoredEvent first, String unknown) {
        OptionalLong through = new RuleCalls(client).olderThan(topology, shard, Duration.ofSeconds(seconds));
        if (through.isEmpty()) {
            return unknown + " (most of its members do not answer)";
        }
        return first.index() <= through.getAsLong()
                ? "the stream " + first.stream() + " has an event that is older than its date says"
                : null;
    }
}
