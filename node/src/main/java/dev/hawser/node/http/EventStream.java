package dev.hawser.node.http;

import dev.hawser.api.StoredEvent;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Follower;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A feed as server-sent events. Each message's id is the cursor after it. */
final class EventStream implements Response.Chunks {
    static final String TYPE = "text/event-stream";

    private final Follower follower;
    private final FeedLease lease;
    /** A cursor over every shard is larger than most events, so that feed sends one message for a whole page. */
    private final boolean inPages;
    private final Duration heartbeat;
    private final Executor encoder;
    private final Runnable closed;
    private boolean ended;

    EventStream(Follower follower, FeedLease lease, FeedScope scope, Duration heartbeat, Executor encoder,
            Runnable closed) {
        this.follower = follower;
        this.lease = lease;
        this.inPages = scope.tenant() == null;
        this.heartbeat = heartbeat;
        this.encoder = encoder;
        this.closed = closed;
    }

    Response response() {
        return new Response(200, TYPE, ascii(": following\n\n"), Map.of("x-accel-buffering", "no"), this);
    }

    @Override
    public CompletableFuture<byte[]> next() {
        lease.sent();
        if (ended) {
            return CompletableFuture.completedFuture(new byte[0]);
        }
        return follower.nextAsync(heartbeat).thenApplyAsync(this::messages, encoder).exceptionally(error -> {
            ended = true;
            return message("event: problem", Problem.from(error, false).response().body());
        });
    }

    @Override
    public void close() {
        follower.close();
        lease.close();
        closed.run();
    }

    private byte[] messages(FeedBatch batch) {
        lease.handedOver();
        List<StoredEvent> events = batch.events();
        if (events.isEmpty()) {
            return ascii(follower.trouble() == null ? ": idle\n\n" : ": retrying a shard\n\n");
        }
        if (inPages) {
            return message("id: " + batch.cursor(), FeedEndpoints.page(batch));
        }
        List<byte[]> messages = EventJson.each(events.size(),
                i -> message("id: " + batch.cursorAfter(i), EventJson.of(events.get(i), true)));
        ByteBuffer all = ByteBuffer.allocate(messages.stream().mapToInt(message -> message.length).sum());
        messages.forEach(all::put);
        return all.array();
    }

    /** A payload may hold line breaks between its tokens. Each starts a new data line, so none can start a field. */
    private static byte[] message(String firstLine, byte[] json) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(firstLine.length() + json.length + 16);
        out.writeBytes(ascii(firstLine + "\ndata: "));
        int start = 0;
        for (int i = 0; i < json.length; i++) {
            if (json[i] == '\n' || json[i] == '\r') {
                out.write(json, start, i - start);
                out.writeBytes(ascii("\ndata: "));
                i += json[i] == '\r' && json[i + 1] == '\n' ? 1 : 0;
                start = i + 1;
            }
        }
        out.write(json, start, json.length - start);
        out.writeBytes(ascii("\n\n"));
        return out.toByteArray();
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
