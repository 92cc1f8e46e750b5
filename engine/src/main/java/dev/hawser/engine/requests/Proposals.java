package dev.hawser.engine.requests;

import dev.hawser.engine.flow.Quotas;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EventBatch;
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
    private final Map<Id128, PendingWrite> newestOfStream = new HashMap<>();
    private final Map<Id128, PendingWrite> byEvent = new HashMap<>();

    void add(PendingWrite append) {
        for (EventBatch section : append.sections) {
            newestOfStream.put(section.unsequenced().streamKey(), append);
            for (Id128 key : section.unsequenced().eventKeys()) {
                byEvent.put(key, append);
            }
        }
    }

    void remove(PendingWrite append) {
        for (EventBatch section : append.sections) {
            newestOfStream.remove(section.unsequenced().streamKey(), append);
            section.unsequenced().eventKeys().forEach(byEvent::remove);
        }
    }

    @Nullable
    PendingWrite newest(Id128 streamKey) {
        return newestOfStream.get(streamKey);
    }

    @Nullable
    PendingWrite holding(Id128 eventKey) {
        return byEvent.get(eventKey);
    }
}
