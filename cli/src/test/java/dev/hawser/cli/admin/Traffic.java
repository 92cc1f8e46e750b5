package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.client.ReadOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** Appends to every shard in the background, and at the end checks that nothing failed, doubled or went missing. */
final class Traffic implements AutoCloseable {
    private static final int STREAMS = 32;

    private record Written(String stream, Event event, Reply.Appended result) {}

    private final HawserClient client;
    private final AtomicBoolean stopping = new AtomicBoolean();
    private final CompletableFuture<List<Written>> written;

    Traffic(OperatedCluster cluster) throws IOException {
        String key = cluster.ok("tenant create traffic --json --shards " + cluster.status().get("shards").size()).json()
                .get("key").asText();
        client = HawserClient.connect(Profile.load(cluster.profile).withKey(key)).withTimeout(Duration.ofSeconds(60));
        written = CompletableFuture.supplyAsync(this::write, task -> Thread.ofPlatform().daemon().start(task));
    }

    private List<Written> write() {
        List<Written> all = new ArrayList<>();
        for (int i = 0; i < STREAMS || !stopping.get(); i++) {
            String stream = "s" + i % STREAMS;
            Event event = Event.json("e" + i, "Counted", Integer.toString(i));
            all.add(new Written(stream, event, client.append("traffic", stream, i / STREAMS, List.of(event))));
            LockSupport.parkNanos(5_000_000);
        }
        return all;
    }

    @Override
    public void close() {
        stopping.set(true);
        try (client) {
            for (Written each : written.join()) {
                ReadOptions byToken = ReadOptions.forward().withFrom(each.result().version()).withLimit(1)
                        .withToken(each.result().token());
                assertEquals(each.event(), client.read("traffic", each.stream(), byToken).events().getFirst().event());
            }
            Written first = written.join().getFirst();
            assertEquals(new Reply.Appended(1, first.result().token(), 0),
                    client.append("traffic", first.stream(), List.of(first.event())));
        }
    }
}
