import java.io.File;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.Append;
import org.openapitools.client.model.Appends;
import org.openapitools.client.model.NewCredential;
import org.openapitools.client.model.NewEvent;
import org.openapitools.client.model.NewTenant;
import org.openapitools.client.model.Problem;
import org.openapitools.client.model.Quota;
import org.openapitools.client.model.SavePosition;
import org.openapitools.client.model.StreamAppend;
import org.openapitools.client.model.Ticket;

/** Makes every call through OpenAPI Generator's Java client. */
final class Service {
    private static final String T = "java";
    private static final String S = "請求/7 +";
    private static final Map<String, Object> DATA = Map.of("cents", 9_007_199_254_740_993L);

    private Service() {}

    public static void main(String[] args) throws Exception {
        DefaultApi signup = api(System.getenv("PROVISIONER"));
        var made = signup.createTenant(new NewTenant().name(T));
        DefaultApi api = api(made.getKey());
        streams(api);
        feeds(api);
        several(api);

        same(9_000_000L, signup.setQuota(T, new Quota().quota(9_000_000L)).getQuota());
        same(List.of(), signup.freeze(T).getUnconfirmed());
        same(List.of(), signup.unfreeze(T).getUnconfirmed());
        String second = signup.createCredential(T, new NewCredential()).getCredential();
        same(List.of(), signup.revokeCredential(second).getUnconfirmed());
        same(System.getenv("URL"), api.listNodes().getNodes().getFirst().getHttp());
        same("alive\nready\n", api.health() + api.readiness());
        same(true, api.metrics().contains("hawser_"));
    }

    private static void streams(DefaultApi api) throws Exception {
        Append first = new Append().addEventsItem(new NewEvent().id("a").type("Paid").data(DATA).metadata(DATA));
        same(false, api.append(T, S, first).getDuplicate());
        same(true, api.append(T, S, first).getDuplicate());
        Append binary = new Append().expectedVersion(1L).addEventsItem(new NewEvent().dataBase64("AP8="));
        String token = api.append(T, S, binary).getToken();
        try {
            throw new AssertionError(api.append(T, S, binary));
        } catch (ApiException conflict) {
            same(2L, new ApiClient().getObjectMapper().readValue(conflict.getResponseBody(), Problem.class)
                    .getCurrentVersion());
        }
        var page = api.read(T, S, null, null, null, token);
        same(DATA, page.getEvents().getFirst().getData());
        same(DATA, page.getEvents().getFirst().getMetadata());
        same("AP8=", page.getEvents().getLast().getDataBase64());
        same(null, page.getNext());
        same(1, api.importEvents("{\"tenant\": \"java\", \"stream\": \"z\", \"id\": \"é\", \"data\": 1}\n", null, null)
                .getWritten());
        same(S, api.listStreams(T, S, null, null).getStreams().getFirst().getName());
        new ApiClient().getObjectMapper().writeValue(new File(T + ".receipt"), api.receipt(T, "z", null, "é"));
    }

    private static void several(DefaultApi api) throws ApiException {
        OffsetDateTime time = OffsetDateTime.parse("2026-03-01T09:30:00Z");
        Appends body = new Appends().addAppendsItem(
                new StreamAppend().stream("m").addEventsItem(new NewEvent().id("u/1").data(1).occurredAt(time)));
        same(List.of(1L), api.appendAtomic(T, body).getVersions());
        same(200, api.appendBatch(T, body).getResults().getFirst().getStatus());
        same(time, api.findEvent(T, "m", "u/1", null).getOccurredAt());
    }

    private static void feeds(DefaultApi api) throws ApiException {
        var feed = api.tenantFeed(T, null, null, null, null, null, null, null, null, null, null, null);
        same(3, feed.getEvents().size());
        same(true, feed.getEvents().get(2).getEndsAppend());
        var later = java.time.OffsetDateTime.parse("9000-01-01T00:00:00+01:00");
        same(List.of(), api.tenantFeed(T, null, null, null, null, null, null, null, later, null, null, true).getEvents());
        same(3L, api.tenantUsage(T).getEventsAppended());
        same(1, api.streamFeed(T, S, null, null, null, List.of("Paid", "Void"), null, null, null, null, null, null, null).getEvents().size());
        same(1, api(System.getenv("ADMIN")).allTenantsFeed(null, null, null, null, 1, null, null, null, null, null, null).getEvents().size());
        same(null, api.loadPosition(T, "p").getCursor());
        same(1L, api.savePosition(T, "p", new SavePosition().cursor(feed.getCursor())).getVersion());
        same(2L, api.resetPosition(T, "p", null, "beginning", null).getVersion());
        same(3L, api.listPositions(T, null, null).getPositions().getFirst().getLag());
        same(true, api.deletePosition(T, "p").getDeleted());
        var batch = api.nextBatch(T, "g", new Ticket(), null, null, null, null, null, null, null, null, null, null, null, null);
        same(3, batch.getEvents().size());
        api.leaveGroup(T, "g", new Ticket().ticket(batch.getTicket()), null, null, null, null, null);
        same(List.of(), api.nextBatch(T, "g", new Ticket(), null, 0, null, null, null, null, null, null, null, null, null, null).getEvents());
    }

    private static DefaultApi api(String key) {
        ApiClient client = new ApiClient()
                .setRequestInterceptor(request -> request.header("Authorization", "Bearer " + key));
        client.updateBaseUri(System.getenv("URL"));
        return new DefaultApi(client);
    }

    private static void same(Object expected, Object got) {
        if (!Objects.equals(expected, got)) {
            throw new AssertionError("expected " + expected + ", not " + got);
        }
    }
}
