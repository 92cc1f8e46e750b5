package dev.hawser.client;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What a tenant has appended, and how much of that is still kept, on the nodes or in the archive. It includes every append that
 * was acknowledged before it was asked for. Bytes are those of the events' data and metadata, counted once however many
 * replicas there are. Retries and saved positions do not count.
 */
public record TenantUsage(long eventsAppended, long bytesAppended, long eventsStored, long bytesStored) {
    /** Asks all the tenant's shards. For a server, which has its own way to send a request. */
    public static CompletableFuture<TenantUsage> fetch(Function<Request, CompletableFuture<Reply>> send, String key,
            String tenant) {
        return send.apply(new Request.Locate(key, tenant)).thenCompose(located -> {
            CompletableFuture<TenantUsage> sum = CompletableFuture.completedFuture(new TenantUsage(0, 0, 0, 0));
            for (int shard : StreamList.expect(Reply.Located.class, located).shards().shards()) {
                sum = sum.thenCombine(send.apply(new Request.Usage(key, tenant, shard)),
                        (others, reply) -> others.plus(StreamList.expect(Reply.Usage.class, reply)));
            }
            return sum;
        });
    }

    private TenantUsage plus(Reply.Usage shard) {
        return new TenantUsage(eventsAppended + shard.events(), bytesAppended + shard.bytes(),
                eventsStored + shard.storedEvents(), bytesStored + shard.storedBytes());
    }
}
