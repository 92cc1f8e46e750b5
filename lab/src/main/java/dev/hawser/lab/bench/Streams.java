package dev.hawser.lab.bench;

import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names a run's streams and makes the requests for them. A workload's stream {@code n} is warmed up as stream
 * {@code n + streamCount} where its operations look back, so that the measured ones meet the history that they expect.
 *
 * @param prefix new for every run, so that runs and parts can share tenants and each knows its streams' whole history
 */
record Streams(Workload workload, List<String> tenants, List<ShardRange> shards, String key, String prefix,
        Payloads payloads) {
    int count() {
        return workload.streamCount() * (workload.looksBack() ? 2 : 1);
    }

    int forWarmUp(int stream) {
        return workload.looksBack() ? stream + workload.streamCount() : stream;
    }

    int shard(int stream, String name) {
        return shards.get(tenant(stream)).shardOf(name);
    }

    Request.Append append(Ledger.Write write) {
        return new Request.Append(key, tenants.get(tenant(write.stream)), prefix + write.stream,
                write.conditional ? write.floor : Request.Append.ANY_VERSION,
                List.of(payloads.event(write.stream, write.sequence, write.bytes)));
    }

    Request.Batch batch(List<Ledger.Write> writes, boolean usage) {
        return new Request.Batch(key, tenants.get(tenant(writes.getFirst().stream)), items(writes, usage));
    }

    Request.Atomic atomic(List<Ledger.Write> writes) {
        return new Request.Atomic(key, tenants.get(tenant(writes.getFirst().stream)), items(writes, false));
    }

    private List<StreamAppend> items(List<Ledger.Write> writes, boolean usage) {
        return writes.stream().map(write -> new StreamAppend(prefix + write.stream, List.of(usage
                ? payloads.usage(write.stream, write.sequence, write.bytes)
                : payloads.event(write.stream, write.sequence, write.bytes)))).toList();
    }

    Request.Read read(int stream, long from, int limit, boolean backward, @Nullable String token) {
        return new Request.Read(key, tenants.get(tenant(stream)), prefix + stream, from, limit, backward, token);
    }

    /** A cheap request that is no part of the load. */
    Request.Read greeting() {
        return new Request.Read(key, tenants.getFirst(), prefix + "greeting", 0, 1, false, null);
    }

    /** The stream that an event is of, or -1 if it is not of this run. */
    int numberOf(StoredEvent event) {
        return event.stream().startsWith(prefix) ? Integer.parseInt(event.stream().substring(prefix.length())) : -1;
    }

    String describe(int stream) {
        return tenants.get(tenant(stream)) + "/" + prefix + stream;
    }

    private int tenant(int stream) {
        return workload.tenantOf(stream % workload.streamCount());
    }
}
