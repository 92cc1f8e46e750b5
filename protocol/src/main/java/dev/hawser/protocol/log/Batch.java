package dev.hawser.protocol.log;

import dev.hawser.api.StoredEvent;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** One append: events of one stream, with consecutive versions from {@code firstVersion}. */
public record Batch(long firstVersion, long timeMillis, Draft draft) implements Body {
    public long lastVersion() {
        return firstVersion + draft.eventKeys().size() - 1;
    }

    /** The event with the given version, as a client sees it. */
    public StoredEvent stored(long version, long index) {
        return new StoredEvent(draft.tenant(), draft.stream(), version, index, timeMillis,
                draft.events().get((int) (version - firstVersion)));
    }

    @Override
    public Hash digest() {
        return Sha256.of(draft.writeNames(Domain.BODY.begin().number(firstVersion).number(timeMillis))
                .list(draft.eventDigests(), Hash::write));
    }

    @Override
    public Id128 owner() {
        return draft.tenantId();
    }

    @Override
    public int weight() {
        return draft.weight();
    }

    @Override
    public void write(WireWriter out) {
        draft.write(out.bool(false).number(firstVersion).number(timeMillis));
    }

    static Batch read(WireReader in) {
        Batch batch = new Batch(in.number(), in.number(), Draft.read(in));
        WireReader.require(batch.firstVersion >= 1 && batch.lastVersion() < WireReader.MAX_NUMBER, "bad version");
        return batch;
    }
}
