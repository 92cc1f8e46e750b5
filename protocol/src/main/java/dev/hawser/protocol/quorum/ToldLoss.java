package dev.hawser.protocol.quorum;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** A statement as one replica was handed it. It is about the member's seat, and the generation, that the replica knew of then. */
public record ToldLoss(LostDisk statement, long seatedId, int settledGeneration) {
    public int node() {
        return statement.node();
    }

    public void write(WireWriter out) {
        statement.write(out);
        out.i64(seatedId).number(settledGeneration);
    }

    public static ToldLoss read(WireReader in) {
        return new ToldLoss(LostDisk.read(in), in.i64(), in.smallNumber());
    }
}
