package dev.hawser.lab.bench.features;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.Limits;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.Json;
import dev.hawser.client.Events;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Group;
import dev.hawser.client.feed.Positions;
import dev.hawser.lab.bench.features.Timings.Row;
import java.io.IOException;
import java.util.List;

/** What a service that consumes a feed uses: groups, filters, the feed's end, and the upkeep of its positions. */
record Consumers(JavaUser java, HttpUser http, CommandUser command, Timings timings) {
    private interface Call {
        void run() throws IOException, InterruptedException;
    }

    /** One worker joins a group that is at {@code from}, handles all that follows, and leaves. */
    void group(Row row, FeedScope scope, String from, Written expected) throws IOException, InterruptedException {
        Group group = Group.of(expected.tenant(), Events.newId()).withScope(scope);
        Positions positions = Feeds.of(java.client()).positions(group.tenant());
        positions.reset(group.name(), from);
        for (User user : List.of(java, http, command)) {
            timings.time(row, user.name(), () -> {
                User.Delivery got = user.work(group, expected.events().size());
                return () -> {
                    String saved = positions.load(group.name()).cursor();
                    positions.reset(group.name(), from);
                    return expected.matches(got.decode()) && java.feed(scope, saved).decode().isEmpty();
                };
            });
        }
        positions.delete(group.name());
    }

    /** The row's bytes are those that the filter passes over. */
    void filter(Row row, Written tenant) throws IOException, InterruptedException {
        List<StoredEvent> rare = tenant.events().stream().filter(each -> each.event().type().equals(Written.RARE_TYPE))
                .toList();
        for (User user : List.of(java, http, command)) {
            timings.time(row, user.name(), () -> {
                User.Delivery got = user.feed(FeedScope.ofTenant(tenant.tenant()).withTypes(Written.RARE_TYPE), null);
                return () -> new Written(rare).matches(got.decode());
            });
        }
    }

    void end(Row row, FeedScope scope) throws IOException, InterruptedException {
        for (User user : List.of(java, http, command)) {
            timings.time(row, user.name(), () -> {
                String cursor = user.end(scope);
                return () -> java.feed(scope, cursor).decode().isEmpty();
            });
        }
    }

    /** For a tenant with no position yet. A lag is counted by reading, so its size matters. */
    void upkeep(String size, Written unread) throws IOException, InterruptedException {
        String tenant = unread.tenant();
        Feeds feeds = Feeds.of(java.client());
        Positions positions = feeds.positions(tenant);
        String beginning = feeds.beginning(FeedScope.ofTenant(tenant));
        String path = "/v1/tenants/" + tenant + "/positions";
        positions.reset("p", beginning);

        long lag = feeds.lag(FeedScope.ofTenant(tenant), null).events();
        Row list = new Row("List positions, with lag", size, 0);
        timings.time(list, java.name(), () -> {
            List<Positions.Status> all = positions.list(null, Limits.PAGE_EVENTS).positions();
            return () -> all.stream().map(each -> each.lag() == null ? -1 : each.lag().events()).toList()
                    .equals(List.of(lag));
        });
        timings.time(list, http.name(), () -> lags(http.get(path), lag));
        timings.time(list, command.name(), () -> lags(command.run("position list " + tenant), lag));

        Timings.Answer isAtEnd = () -> java.feed(FeedScope.ofTenant(tenant), positions.load("p").cursor()).decode()
                .isEmpty();
        Call rewind = () -> positions.reset("p", beginning);
        change(new Row("Reset a position to the end", size, 0), isAtEnd, rewind, () -> positions.reset("p", true),
                () -> http.send("POST", path + "/p/reset?start=end", ""),
                () -> command.run("position reset " + tenant + " p --start end"));
        change(new Row("Delete a position", size, 0), () -> positions.load("p").cursor() == null, rewind,
                () -> positions.delete("p"), () -> http.send("DELETE", path + "/p", ""),
                () -> command.run("position delete " + tenant + " p"));
        positions.delete("p");
    }

    /** Takes a call for Java, one for HTTP and one for the command. */
    private void change(Row row, Timings.Answer isDone, Call undo, Call... calls)
            throws IOException, InterruptedException {
        List<User> users = List.of(java, http, command);
        for (int i = 0; i < calls.length; i++) {
            Call call = calls[i];
            timings.time(row, users.get(i).name(), () -> {
                call.run();
                return () -> {
                    boolean done = isDone.isRight();
                    undo.run();
                    return done;
                };
            });
        }
    }

    private static Timings.Answer lags(byte[] listing, long expected) {
        return () -> Json.MAPPER.readTree(listing).findValues("lag").stream().map(JsonNode::asLong).toList()
                .equals(List.of(expected));
    }
}
