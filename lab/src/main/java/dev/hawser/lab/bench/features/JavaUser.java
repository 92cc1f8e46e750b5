package dev.hawser.lab.bench.features;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserClient;
import dev.hawser.client.ReadOptions;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import dev.hawser.client.feed.Group;
import dev.hawser.client.feed.Positions;
import dev.hawser.client.feed.Worker;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

record JavaUser(HawserClient client) implements User {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Override
    public String name() {
        return "Java";
    }

    @Override
    public Reply.Appended append(String tenant, String stream, long expectedVersion, Event event) {
        return client.append(tenant, stream, expectedVersion, List.of(event));
    }

    @Override
    public Delivery newest(String tenant, String stream, String token) {
        return client.read(tenant, stream, ReadOptions.backward().withLimit(1).withToken(token))::events;
    }

    @Override
    public Delivery scan(String tenant, String stream) {
        List<StoredEvent> events = new ArrayList<>();
        client.scan(tenant, stream, ReadOptions.forward().withLimit(Limits.PAGE_EVENTS), Long.MAX_VALUE)
                .forEach(page -> events.addAll(page.events()));
        return () -> events;
    }

    @Override
    public Delivery feed(FeedScope scope, @Nullable String cursor) {
        List<StoredEvent> events = new ArrayList<>();
        readToEnd(scope, cursor, events::addAll);
        return () -> events;
    }

    /** Returns the cursor at the end. */
    String readToEnd(FeedScope scope, @Nullable String cursor, Consumer<List<StoredEvent>> pages) {
        Feeds feeds = Feeds.of(client);
        FeedBatch page = null;
        do {
            page = feeds.page(scope, page == null ? cursor : page.cursor(), Limits.PAGE_EVENTS);
            pages.accept(page.events());
        } while (page.more());
        return page.cursor();
    }

    @Override
    public String end(FeedScope scope) {
        return Feeds.of(client).end(scope);
    }

    @Override
    public Delivery work(Group group, int count) throws IOException {
        List<StoredEvent> events = new ArrayList<>();
        try (Worker worker = Feeds.of(client).join(group)) {
            while (events.size() < count) {
                if (!events.addAll(worker.next(PATIENCE).events())) {
                    throw new IOException("the group fell silent");
                }
            }
            worker.save();
        }
        return () -> events;
    }

    @Override
    public Subscription follow(String tenant) {
        Follower follower = Feeds.of(client).follow(FeedScope.ofTenant(tenant), null);
        return new Subscription() {
            @Override
            public Delivery take(int count) throws IOException {
                List<StoredEvent> events = new ArrayList<>();
                while (events.size() < count) {
                    if (!events.addAll(follower.next(PATIENCE).events())) {
                        throw new IOException("the feed fell silent");
                    }
                }
                return () -> events;
            }

            @Override
            public void close() {
                follower.close();
            }
        };
    }

    @Override
    public Delivery step(FeedScope scope, String tenant, String position) {
        Feeds feeds = Feeds.of(client);
        Positions positions = feeds.positions(tenant);
        FeedBatch page = feeds.page(scope, positions.load(position).cursor(), 1);
        positions.save(position, page.cursor());
        return page::events;
    }

    @Override
    public byte[] receipt(String tenant, String stream, long version) {
        return client.receipt(tenant, stream, version).getBytes(StandardCharsets.UTF_8);
    }
}
