package dev.hawser.lab.bench.features;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.support.Json;
import dev.hawser.client.Events;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.directory.records.Change;
import dev.hawser.lab.bench.features.Timings.Answer;
import dev.hawser.lab.bench.features.Timings.Row;
import dev.hawser.proof.Receipt;
import dev.hawser.proof.ReceiptJson;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Each feature, small and large: how it is used, and what its answer must be. */
final class Features {

    private static final int SMALL_BYTES = 200;
    private static final int FEW = 10;
    private static final int FEW_BYTES = 2048;
    private static final int WIDE_SHARDS = 64;
    private static final int WIDE_STREAMS = 1000;
    private static final String FIRST = Written.stream(0);

    private final Admin admin;
    private final JavaUser java;
    private final HttpUser http;
    private final CommandUser command;
    private final Timings timings;
    private final TrustRoot root;
    private final int shards;

    Features(Admin admin, HttpUser http, CommandUser command, Timings timings) {
        this.admin = admin;
        this.java = new JavaUser(admin.client());
        this.http = http;
        this.command = command;
        this.timings = timings;
        root = TrustRoot.of(Hash.parse(admin.client().cluster()));
        shards = admin.client().routes().shards().size();
    }

    /** A large read is of {@code many} events, each of {@code eventBytes}. */
    void timeAll(int many, int eventBytes, Path scratch) throws IOException, InterruptedException {
        String start = endOfAllTenants(null);
        Written deep = Written.fill(admin.client(), newTenant(1), 1, many, eventBytes);
        Written wide = Written.fill(admin.client(), newTenant(WIDE_SHARDS), WIDE_STREAMS, many, eventBytes);
        String beforeFew = endOfAllTenants(start);
        Written few = Written.fill(admin.client(), newTenant(1), 1, FEW, FEW_BYTES);

        for (Written stream : List.of(few, deep)) {
            deliver("Scan", stream, user -> user.scan(stream.tenant(), FIRST));
        }
        for (Written stream : List.of(few, deep)) {
            String origin = Feeds.of(admin.client()).cursorAtAppend(new StoredEvent(stream.tenant(), FIRST, 1, 1, 0,
                    stream.events().getFirst().event()));
            deliver("Stream feed", stream, user -> user.feed(FeedScope.ofStream(stream.tenant(), FIRST), origin));
        }
        for (Written tenant : List.of(few, wide)) {
            deliver("Tenant feed", tenant, user -> user.feed(FeedScope.ofTenant(tenant.tenant()), null));
        }
        deliver("All-tenant feed", few, user -> user.feed(FeedScope.ofAllTenants(), beforeFew));
        deliver("All-tenant feed", deep.and(wide).and(few), user -> user.feed(FeedScope.ofAllTenants(), start));
        deliver("Follow", wide, user -> user.catchUp(wide.tenant(), many));
        // An export holds saved positions too, so it comes before those.
        for (Written tenant : List.of(few, wide)) {
            export(tenant, scratch.resolve(tenant.tenant()));
        }
        Consumers consumers = new Consumers(java, http, command, timings);
        for (Written tenant : List.of(few, wide)) {
            FeedScope scope = FeedScope.ofTenant(tenant.tenant());
            consumers.group(row("Group", tenant), scope, Feeds.of(admin.client()).beginning(scope), tenant);
            consumers.filter(row("One type in 100", tenant), tenant);
            consumers.upkeep("%,d events behind".formatted(tenant.events().size()), tenant);
        }
        consumers.group(row("All-tenant group", few), FeedScope.ofAllTenants(), beforeFew, few);
        Written all = deep.and(wide).and(few);
        consumers.group(row("All-tenant group", all), FeedScope.ofAllTenants(), start, all);
        consumers.end(new Row("Start at the end", "1 shard", 0), FeedScope.ofTenant(deep.tenant()));
        consumers.end(new Row("Start at the end", "%,d shards".formatted(shards), 0), FeedScope.ofAllTenants());
        // What follows writes, so it comes after the feeds of all tenants.
        followLive();
        positions(deep);
        for (int bytes : List.of(SMALL_BYTES, Limits.APPEND_BYTES)) {
            oneEvent(bytes, scratch.resolve("receipt"));
        }
        new Onboarding(admin.client(), http, command, timings, scratch).timeAll(many, eventBytes,
                Math.min(WIDE_SHARDS, shards));
        status();
    }

    private interface Fetch {
        User.Delivery through(User user) throws IOException, InterruptedException;
    }

    private void deliver(String feature, Written expected, Fetch fetch) throws IOException, InterruptedException {
        for (User user : users()) {
            timings.time(row(feature, expected), user.name(), () -> holds(fetch.through(user), expected));
        }
    }

    /** From the start of a Java client's append until a follower has the event. */
    private void followLive() throws IOException, InterruptedException {
        for (User user : users()) {
            String tenant = newTenant(1);
            try (User.Subscription feed = user.follow(tenant)) {
                Timings.Use appendAndTake = () -> {
                    Event event = Written.invoice(SMALL_BYTES);
                    long version = java.append(tenant, FIRST, Request.Append.ANY_VERSION, event).version();
                    return holds(feed.take(1), Written.of(tenant, FIRST, version, event));
                };
                // The first event also waits for the follower to start.
                appendAndTake.run();
                timings.time(new Row("Follow", "append to delivery", 0), user.name(), appendAndTake);
            }
        }
    }

    private void positions(Written stream) throws IOException, InterruptedException {
        String tenant = stream.tenant();
        for (User user : users()) {
            AtomicInteger next = new AtomicInteger();
            timings.time(new Row("Named position", "1 shard", 0), user.name(), () -> holds(
                    user.step(FeedScope.ofTenant(tenant), tenant, user.name()), stream.only(next.getAndIncrement())));
        }
        for (User user : users()) {
            Feeds feeds = Feeds.of(admin.client());
            String name = user.name() + "-all";
            // The page that the last saved cursor leads to is the one that the step must return.
            timings.time(new Row("Named position", "%,d shards".formatted(shards), 0), user.name(), new Timings.Use() {
                private @Nullable String cursor;

                @Override
                public Answer run() throws IOException, InterruptedException {
                    User.Delivery got = user.step(FeedScope.ofAllTenants(), tenant, name);
                    return () -> {
                        FeedBatch page = feeds.page(FeedScope.ofAllTenants(), cursor, 1);
                        cursor = feeds.positions(tenant).load(name).cursor();
                        return page.cursor().equals(cursor) && got.decode().size() == 1 && got.decode().getFirst()
                                .event().id().equals(page.events().getFirst().event().id());
                    };
                }
            });
        }
    }

    private void oneEvent(int bytes, Path file) throws IOException, InterruptedException {
        String size = bytes == SMALL_BYTES ? bytes + " B" : "1 MiB";
        String tenant = newTenant(1);
        Event sample = Written.invoice(bytes);
        for (String feature : List.of("Append", "Conditional append")) {
            for (User user : users()) {
                String stream = Events.newId();
                AtomicLong version = new AtomicLong();
                timings.time(new Row(feature, size, 0), user.name(), () -> {
                    Event event = new Event(Events.newId(), sample.type(), sample.data(), true);
                    Reply.Appended done = user.append(tenant, stream,
                            feature.equals("Append") ? Request.Append.ANY_VERSION : version.get(), event);
                    return () -> done.version() == version.incrementAndGet() && holds(
                            java.newest(tenant, stream, done.token()),
                            Written.of(tenant, stream, done.version(), event))
                            .isRight();
                });
            }
        }
        String token = java.append(tenant, FIRST, 0, sample).token();
        Written one = Written.of(tenant, FIRST, 1, sample);
        for (User user : users()) {
            timings.time(new Row("Read", size, 0), user.name(), () -> holds(user.newest(tenant, FIRST, token), one));
            timings.time(new Row("Receipt", size, 0), user.name(), () -> proves(user.receipt(tenant, FIRST, 1), one));
        }
        Files.write(file, java.receipt(tenant, FIRST, 1));
        timings.time(new Row("Verify a receipt", size, 0), command.name(),
                () -> says(command.run("verify", file), fields -> fields.path("id").asText().equals(sample.id())));
    }

    private void export(Written tenant, Path file) throws IOException, InterruptedException {
        Predicate<JsonNode> whole = fields -> fields.path("events").asInt() == tenant.events().size();
        timings.time(row("Export", tenant), command.name(), () -> {
            Files.deleteIfExists(file);
            return says(command.run("export " + tenant.tenant() + " --out", file), whole);
        });
        if (!Files.exists(file)) {
            command.run("export " + tenant.tenant() + " --out", file);
        }
        timings.time(row("Verify an export", tenant), command.name(), () -> says(command.run("verify", file), whole));
    }

    private void status() throws IOException, InterruptedException {
        int nodes = admin.directory().topology().members().size();
        String size = "%,d nodes, %,d shards".formatted(nodes, shards);
        timings.time(new Row("Find the nodes", size, 0), http.name(),
                () -> says(http.get("/v1/nodes"), fields -> fields.path("nodes").size() == nodes));
        timings.time(new Row("Status", size, 0), http.name(), () -> mentions(http.get("/status"), "Healthy"));
        timings.time(new Row("Status", size, 0), command.name(), () -> says(command.run("status"),
                fields -> fields.path("shards").size() == shards && fields.path("health").asText().equals("healthy")));
    }

    private static Answer holds(User.Delivery delivery, Written expected) {
        return () -> expected.matches(delivery.decode());
    }

    private Answer proves(byte[] json, Written expected) {
        return () -> {
            Receipt receipt = ReceiptJson.decode(json);
            receipt.verify(root);
            return expected.equals(Written.of(receipt.tenant(), receipt.stream(), receipt.version(), receipt.event()));
        };
    }

    private static Answer says(byte[] json, Predicate<JsonNode> test) {
        return () -> test.test(Json.MAPPER.readTree(json));
    }

    private static Answer mentions(byte[] page, String text) {
        return () -> new String(page, StandardCharsets.UTF_8).contains(text);
    }

    private static Row row(String feature, Written data) {
        return data.events().size() == FEW
                ? new Row(feature, FEW + " events", 0)
                : new Row(feature, "%,d MB".formatted(Math.round(data.bytes() / 1e6)), data.bytes());
    }

    private List<User> users() {
        return List.of(java, http, command);
    }

    private String endOfAllTenants(@Nullable String from) {
        return java.readToEnd(FeedScope.ofAllTenants(), from, _ -> {});
    }

    private String newTenant(int width) throws InterruptedException {
        String name = "features-" + Events.newId();
        admin.awaitSpread(admin.order(List.of(
                new Change.CreateTenant(name, Id128.random(new SecureRandom()), Math.min(width, shards), 0))));
        return name;
    }
}
