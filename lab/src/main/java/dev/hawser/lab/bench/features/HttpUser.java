package dev.hawser.lab.bench.features;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.cli.support.Json;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Group;
import dev.hawser.lab.bench.HttpForms;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Talks to one node, whichever shards it holds. The names that it is given need no escaping. */
record HttpUser(SSLSocketFactory sockets, String address, String key) implements User {
    private static final String FULL_PAGE = "?limit=" + Limits.PAGE_EVENTS;

    @Override
    public String name() {
        return "HTTP";
    }

    @Override
    public Reply.Appended append(String tenant, String stream, long expectedVersion, Event event)
            throws IOException {
        Request.Append append = new Request.Append(key, tenant, stream, expectedVersion, List.of(event));
        return Printed.appended(send("POST", HttpForms.target(append), HttpForms.body(append)));
    }

    @Override
    public Delivery newest(String tenant, String stream, String token) throws IOException {
        byte[] page = get(path(tenant, stream) + "/events?direction=backward&limit=1&token=" + token);
        return () -> Printed.events(List.of(page), tenant, stream);
    }

    @Override
    public Delivery scan(String tenant, String stream) throws IOException {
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
    public Delivery feed(FeedScope scope, @Nullable String cursor) throws IOException {
        List<byte[]> pages = new ArrayList<>();
        String from = Objects.requireNonNullElse(cursor, "");
        for (boolean more = true; more;) {
            pages.add(get(feedPath(scope) + FULL_PAGE + "&cursor=" + from
                    + scope.types().stream().map(type -> "&type=" + type).collect(Collectors.joining())));
            JsonNode end = Printed.afterEvents(pages.getLast());
            from = end.required("cursor").asText();
            more = end.required("more").asBoolean();
        }
        return () -> Printed.events(pages, "", "");
    }

    @Override
    public String end(FeedScope scope) throws IOException {
        return Printed.afterEvents(get(feedPath(scope) + "?start=end")).required("cursor").asText();
    }

    @Override
    public Delivery work(Group group, int count) throws IOException {
        String path = path(group.tenant(), null) + "/groups/" + group.name();
        String query = FULL_PAGE + "&all_tenants=" + (group.scope().tenant() == null);
        List<byte[]> pages = new ArrayList<>();
        String ticket = "{}";
        for (int handled = 0; handled < count;) {
            pages.add(send("POST", path + "/next" + query, ticket));
            Printed.Batch batch = Printed.batch(pages.getLast());
            if (batch.events() == 0) {
                throw new IOException("the group fell silent");
            }
            handled += batch.events();
            ticket = "{\"ticket\":\"" + batch.ticket() + "\"}";
        }
        send("POST", path + "/leave" + query, ticket);
        return () -> Printed.events(pages, "", "");
    }

    @Override
    public Subscription follow(String tenant) throws IOException {
        HttpsURLConnection request = to(feedPath(FeedScope.ofTenant(tenant)));
        request.setRequestProperty("Accept", "text/event-stream");
        return new FollowedLines(request.getInputStream(), "data: ", request::disconnect);
    }

    @Override
    public Delivery step(FeedScope scope, String tenant, String position) throws IOException {
        String saved = path(tenant, null) + "/positions/" + position;
        byte[] page = get(
                feedPath(scope) + "?limit=1&cursor=" + Json.MAPPER.readTree(get(saved)).required("cursor").asText(""));
        send("PUT", saved, "{\"cursor\":" + Printed.afterEvents(page).required("cursor") + "}");
        return () -> Printed.events(List.of(page), "", "");
    }

    @Override
    public byte[] receipt(String tenant, String stream, long version) throws IOException {
        return get(path(tenant, stream) + "/receipt?version=" + version);
    }

    byte[] get(String path) throws IOException {
        return body(to(path));
    }

    byte[] send(String method, String path, String json) throws IOException {
        return send(method, path, json.getBytes(StandardCharsets.UTF_8));
    }

    byte[] send(String method, String path, byte[] body) throws IOException {
        HttpsURLConnection request = to(path);
        request.setRequestMethod(method);
        request.setDoOutput(true);
        request.getOutputStream().write(body);
        return body(request);
    }

    private static byte[] body(HttpsURLConnection request) throws IOException {
        try (DataInputStream in = new DataInputStream(request.getInputStream())) {
            byte[] body = new byte[request.getContentLength()];
            in.readFully(body);
            return body;
        }
    }

    /** The JDK's newer client hands each 16 KB between threads, and would be what is measured. */
    private HttpsURLConnection to(String path) throws IOException {
        HttpsURLConnection request = (HttpsURLConnection) URI.create("https://" + address + path).toURL()
                .openConnection(Proxy.NO_PROXY);
        request.setSSLSocketFactory(sockets);
        request.setRequestProperty("Authorization", "Bearer " + key);
        return request;
    }

    private static String feedPath(FeedScope scope) {
        return path(scope.tenant(), scope.stream()) + "/feed";
    }

    private static String path(@Nullable String tenant, @Nullable String stream) {
        return "/v1" + (tenant == null ? "" : "/tenants/" + tenant) + (stream == null ? "" : "/streams/" + stream);
    }
}
