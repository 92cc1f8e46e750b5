package dev.hawser.node.http;

import dev.hawser.client.TenantUsage;
import dev.hawser.pools.Resource;
import java.util.concurrent.CompletableFuture;

/** A tenant's events and bytes. */
record UsageEndpoint(Backend backend) implements Endpoints.Endpoint {
    @Override
    public CompletableFuture<Response> serve(HttpCall call) {
        String key = call.key();
        call.target().allow();
        call.reserve(Resource.BULK_READS, 1);
        return TenantUsage.fetch(backend::send, key, call.tenant())
                .thenApply(usage -> Response.json(200, JsonWriting.object(128, json -> {
                    json.writeNumberField("events_appended", usage.eventsAppended());
                    json.writeNumberField("bytes_appended", usage.bytesAppended());
                    json.writeNumberField("events_stored", usage.eventsStored());
                    json.writeNumberField("bytes_stored", usage.bytesStored());
                })));
    }
}
