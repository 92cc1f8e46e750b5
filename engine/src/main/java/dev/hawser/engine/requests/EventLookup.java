package dev.hawser.engine.requests;

import dev.hawser.api.Request;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.History;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.DamagedException;
import java.nio.charset.StandardCharsets;

/** Turns a read by id into a read of that event's version. It may wait for the disk or the archive. */
final class EventLookup {
    private EventLookup() {}

    /** Any other read is returned as it is. */
    static Request.Read resolve(History history, int shard, Request.Read read, Tenant tenant) {
        String id = read.id();
        return id == null
                ? read
                : new Request.Read(read.key(), read.tenant(), read.stream(),
                        version(history, shard, tenant, read.stream(), id), 1, false, read.token());
    }

    private static long version(History history, int shard, Tenant tenant, String stream, String id) {
        Id128 streamKey = UnsequencedAppend.streamKey(tenant.id(), stream);
        if (new Removed(history, shard, history.rulings(shard)).refusal(tenant.id(), stream) != null) {
            return Request.Read.PAST_THE_END;
        }
        Id128 eventKey = UnsequencedAppend.eventKey(streamKey, id);
        long index = history.findEvent(shard, streamKey, eventKey, id.getBytes(StandardCharsets.UTF_8));
        if (index == 0) {
            return Request.Read.PAST_THE_END;
        }
        for (EventBatch section : Pages.entry(history, shard, index).body().sections()) {
            int place = section.placeOf(streamKey, eventKey);
            if (place >= 0) {
                return section.firstVersion() + place;
            }
        }
        throw new DamagedException(shard, 0);
    }
}
