package dev.hawser.protocol.log;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** A decision about which events one shard keeps. */
public sealed interface Ruling permits Removal, Hold, TimeMark, Lapse, PurgeRecord {
    Id128 tenantId();

    String tenant();

    /** The first byte is the kind of its entry. */
    WireWriter write(WireWriter out);

    static boolean isKind(int kind) {
        return kind == Removal.KIND || kind == Hold.KIND || kind == TimeMark.KIND || kind == Lapse.KIND
                || kind == PurgeRecord.KIND;
    }

    static Ruling read(WireReader in) {
        return read(in.u8(), in);
    }

    static Ruling read(int kind, WireReader in) {
        return switch (kind) {
            case Removal.KIND -> Removal.readFields(in);
            case Hold.KIND -> Hold.readFields(in);
            case TimeMark.KIND -> TimeMark.readFields(in);
            case Lapse.KIND -> Lapse.readFields(in);
            case PurgeRecord.KIND -> PurgeRecord.readFields(in);
            default -> throw new MalformedException("not a ruling");
        };
    }
}
