package dev.hawser.lab.bench;

import dev.hawser.api.StoredEvent;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The checks of {@link Audit}, in log order: an archive serves that a volume at a time, and a stream an event at a time. */
final class FeedAudit {
    private static final Duration WAIT = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Streams streams;
    private final Ledger ledger;
    private final Recorder recorder;
    private final Map<Integer, Ledger.Recount> recounts = new HashMap<>();
    private final int[] versions;
    private long events;

    private FeedAudit(Streams streams, Ledger ledger, Recorder recorder) {
        this.streams = streams;
        this.ledger = ledger;
        this.recorder = recorder;
        versions = new int[ledger.streamCount()];
    }

    static Audit.Method of(Feeds feeds) {
        return (streams, ledger, recorder, progress) -> {
            try (Follower follower = feeds.follow(FeedScope.ofAllTenants(), null)) {
                return new FeedAudit(streams, ledger, recorder).run(follower, progress);
            }
        };
    }

    private Audit.Outcome run(Follower follower, Consumer<String> progress) {
        int[] all = IntStream.range(0, ledger.streamCount()).filter(ledger::touched).toArray();
        for (Instant moved = Instant.now(); follower.currentAt() == null;) {
            List<StoredEvent> batch = follower.next(WAIT).events();
            batch.forEach(this::visit);
            progress.accept("auditing: " + events + " events");
            if (!batch.isEmpty()) {
                moved = Instant.now();
            } else if (moved.plus(PATIENCE).isBefore(Instant.now())) {
                return new Audit.Outcome(all.length, events, all.length);
            }
        }
        for (int stream : all) {
            judge(stream, recount(stream).finish());
        }
        return new Audit.Outcome(all.length, events, 0);
    }

    private void visit(StoredEvent stored) {
        int stream = streams.numberOf(stored);
        if (stream >= 0) {
            events++;
            int sequence = streams.payloads().sequenceOf(stream, stored.event());
            judge(stream, stored.version() != ++versions[stream] || sequence == 0
                    ? "version " + versions[stream] + " is missing, or is not an event that was written"
                    : recount(stream).add(sequence, stored.version()));
        }
    }

    private Ledger.Recount recount(int stream) {
        return recounts.computeIfAbsent(stream, _ -> ledger.new Recount(stream));
    }

    private void judge(int stream, @Nullable String problem) {
        if (problem != null) {
            recorder.wrong(streams.describe(stream) + ": audit: " + problem);
        }
    }
}
