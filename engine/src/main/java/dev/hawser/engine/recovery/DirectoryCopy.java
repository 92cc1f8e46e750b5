package dev.hawser.engine.recovery;

import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * What one node has applied of the directory, member or not.
 *
 * @param whole whether it has every delta up to {@code position}, and not only a base
 */
public record DirectoryCopy(LogPosition position, RecoveryRecord history, LogPosition pin, boolean whole) {
    public WireWriter write(WireWriter out) {
        return pin.write(history.writeOptional(position.write(out))).bool(whole);
    }

    public static DirectoryCopy read(WireReader in) {
        return new DirectoryCopy(LogPosition.read(in), RecoveryRecord.readOptional(in), LogPosition.read(in),
                in.bool());
    }
}
