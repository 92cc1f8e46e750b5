package dev.hawser.engine.requests;

import dev.hawser.engine.flow.Quotas;
import dev.hawser.protocol.ids.Id128;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The streams and event ids of appends that this node has proposed and not yet seen committed, and what its shards share in proposing. */
public final class Proposals {
    /**
     * A group reads on only once it has saved, so saves do not compete with events. All of its saves go to one shard, so
     * their quota is not divided.
     */
    final Quotas saveQuotas = new Quotas();
    private final Map<Id128, PendingAppend> newestOfStream = new HashMap<>();
    private final Map<Id128, PendingAppend> byEvent = new HashMap<>();

    void add(PendingAppend append) {
        newestOfStream.put(append.unsequenced.streamKey(), append);
        for (Id128 key : append.unsequenced.eventKeys()) {
            byEvent.put(key, append);
        }
    }

    void remove(PendingAppend append) {
        newestOfStream.remove(append.unsequenced.streamKey(), append);
        for (Id128 key : append.unsequenced.eventKeys()) {
            byEvent.remove(key);
        }
    }

    @Nullable
    PendingAppend newest(Id128 streamKey) {
        return newestOfStream.get(streamKey);
    }

    @Nullable
    PendingAppend holding(Id128 eventKey) {
        return byEvent.get(eventKey);
    }
}
