package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/** What an entry holds: a tenant's events, or a statement about the shard itself. */
public sealed interface Body permits EventsBody, TenantStub, RulingEntry, ControlEntry {
    Hash digest();

    /** The secret id of the tenant that owns the entry; zero for the cluster's own entries. */
    Id128 owner();

    /** About how many bytes it takes, encoded or in memory. */
    int weight();

    void write(WireWriter out);

    /** Its events, stream by stream: one section for a plain append, and none for a control entry. A stream may recur. */
    default List<EventBatch> sections() {
        return List.of();
    }

    default int eventCount() {
        int events = 0;
        for (EventBatch section : sections()) {
            events += section.unsequenced().eventKeys().size();
        }
        return events;
    }

    /** Whether it has several sections, a stub or an event with a time, which no release before format 4 can read. */
    default boolean hasFormat4Events() {
        return false;
    }

    /** Whether it lacks events that its digest covers. See {@link Stubs}. */
    default boolean hasStubs() {
        return false;
    }

    /** Refuses a stub. */
    static Body read(WireReader in) {
        Body body = readWithStubs(in);
        BodyLayout.requireWhole(body.hasStubs());
        return body;
    }

    /** The caller must find a committed removal for each stub. */
    static Body readWithStubs(WireReader in) {
        int kind = in.u8();
        if (ControlEntry.isKind(kind)) {
            return ControlEntry.read(kind, in);
        } else if (Ruling.isKind(kind)) {
            return RulingEntry.read(kind, in);
        }
        BodyLayout layout = new BodyLayout();
        layout.readWithStubs(kind, in);
        return layout.body(in);
    }
}
