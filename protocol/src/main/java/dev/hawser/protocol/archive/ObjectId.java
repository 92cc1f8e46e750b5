package dev.hawser.protocol.archive;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.HexFormat;

/**
 * Names one of the objects that were written with a {@link Base}.
 *
 * @param attempt drawn by the leader. No object can be replaced, so after a bad upload it needs other names.
 * @param number 0 for the volume
 * @param edition 0, or the number of what a purge has put in its place. No base or table names such an object.
 */
public record ObjectId(long attempt, int number, long edition) {
    public ObjectId(long attempt, int number) {
        this(attempt, number, 0);
    }

    public ObjectId inEdition(long other) {
        return new ObjectId(attempt, number, other);
    }

    public ObjectId original() {
        return inEdition(0);
    }

    public WireWriter write(WireWriter out) {
        return out.i64(attempt).number(number);
    }

    public static ObjectId read(WireReader in) {
        return new ObjectId(in.i64(), in.smallNumber());
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(attempt) + "-" + number;
    }
}
