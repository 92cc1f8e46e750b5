package dev.hawser.cli.bench.features;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.cli.CliException;
import dev.hawser.cli.Json;
import dev.hawser.client.feed.FeedScope;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Talks to one node, whichever shards it holds. The names that it is given need no escaping. */
record HttpUser(HttpClient http, String address, String key) implements User {
    private static final String FULL_PAGE = "?limit=" + Limits.PAGE_EVENTS;

    @Override
    public String name() {
        return "HTTP";
    }

    @Override
    public Reply.Appended append(String tenant, String stream, long expectedVersion, Event event)
            throws IOException, InterruptedException {
        String body = "{\"expected_version\":"
                + (expectedVersion == Request.Append.ANY_VERSION ? null : expectedVersion)
                + ",\"events\":[{\"id\":\"" + event.id() + "\",\"type\":\"" + event.type() + "\",\"data\":"
                + event.text()
                + "}]}";
        return Printed.appended(send(to(path(tenant, stream) + "/events").POST(BodyPublishers.ofString(body))));
    }

    @Override
    public Delivery newest(String tenant, String stream, String token) throws IOException, InterruptedException {
        byte[] page = get(path(tenant, stream) + "/events?direction=backward&limit=1&token=" + token);
        return () -> Printed.events(List.of(page), tenant, stream);
    }

    @Override
    public Delivery scan(String tenant, String stream) throws IOException, InterruptedException {
        List<byte[]> pages = new ArrayList<>();
        for (String from = ""; from != null;) {
            pages.add(get(path(tenant, stream) + "/events" + FULL_PAGE + from));
            JsonNode end = Printed.afterEvents(pages.getLast());
            from = end.required("next").isNull()
                    ? null
                    : "&from=" + end.required("next") + "&token=" + end.required("token").asText();
        }
        return () -> Printed.events(pages, tenant, stream);
    }

    @Override
    public Delivery feed(FeedScope scope, @Nullable String cursor) throws IOException, InterruptedException {
        List<byte[]> pages = new ArrayList<>();
        String from = Objects.requireNonNullElse(cursor, "");
        for (boolean more = true; more;) {
            pages.add(get(feedPath(scope) + FULL_PAGE + "&cursor=" + from));
            JsonNode end = Printed.afterEvents(pages.getLast());
            from = end.required("cursor").asText();
            more = end.required("more").asBoolean();
        }
        return () -> Printed.events(pages, "", "");
    }

    @Override
    public Subscription follow(String tenant) throws IOException, InterruptedException {
        InputStream body = http
                .send(to(feedPath(FeedScope.ofTenant(tenant))).header("Accept", "text/event-stream").build(),
                        BodyHandlers.ofInputStream())
                .body();
        return new EventLines(body, "data: ", body);
    }

    @Override
    public Delivery step(FeedScope scope, String tenant, String position) throws IOException, InterruptedException {
        String saved = path(tenant, null) + "/positions/" + position;
        byte[] page = get(
                feedPath(scope) + "?limit=1&cursor=" + Json.MAPPER.readTree(get(saved)).required("cursor").asText(""));
        send(to(saved)
                .PUT(BodyPublishers.ofString("{\"cursor\":" + Printed.afterEvents(page).required("cursor") + "}")));
        return () -> Printed.events(List.of(page), "", "");
    }

    @Override
    public byte[] receipt(String tenant, String stream, long version) throws IOException, InterruptedException {
        return get(path(tenant, stream) + "/receipt?version=" + version);
    }

    byte[] get(String path) throws IOException, InterruptedException {
        return send(to(path));
    }

    private byte[] send(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<byte[]> response = http.send(request.build(), BodyHandlers.ofByteArray());
        if (response.statusCode() >= 300) {
            throw CliException.failed("HTTP refused a request: " + new String(response.body(), StandardCharsets.UTF_8));
        }
        return response.body();
    }

    private HttpRequest.Builder to(String path) {
        return HttpRequest.newBuilder(URI.create("https://" + address + path)).header("Authorization", "Bearer " + key);
    }

    private static String feedPath(FeedScope scope) {
        return path(scope.tenant(), scope.stream()) + "/feed";
    }

    private static String path(@Nullable String tenant, @Nullable String stream) {
        return "/v1" + (tenant == null ? "" : "/tenants/" + tenant) + (stream == null ? "" : "/streams/" + stream);
    }
}
